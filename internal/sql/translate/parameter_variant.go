package translate

import "quorate/internal/sql/types"

// typeVariant distinguishes the types of PostgreSQL that share a kind. The first use of a parameter determines
// its variant, which applies to its later comparisons. A column of another type stores the value that was sent.
type typeVariant uint8

const (
	variantFloat4 typeVariant = iota + 1
	variantPadded
	variantText
)

// variantTracker maps the indexes of parameters to variants.
type variantTracker struct {
	inferredVariants map[int]typeVariant
	// appliedVariants is inferredVariants of an earlier pass in PostgreSQL's order of the clauses.
	appliedVariants map[int]typeVariant
	// comparesPaddedText is set if the statement compares a CHAR(n).
	comparesPaddedText bool
}

// getRelevantVariants returns inferredVariants, or nil if applying them would change nothing.
func (v *variantTracker) getRelevantVariants() map[int]typeVariant {
	for _, variant := range v.inferredVariants {
		if variant != variantText || v.comparesPaddedText {
			return v.inferredVariants
		}
	}
	return nil
}

// inferVariant does nothing unless value is the first use of a parameter without a declared type.
func (t *translator) inferVariant(value operand, variant typeVariant) {
	if t.inferredVariants != nil && isUntypedPlaceholder(value) && t.parameters[value.parameters[0]].Kind == types.Any {
		t.inferredVariants[value.parameters[0]] = variant
	}
}

func isUntypedPlaceholder(value operand) bool {
	return value.form == formUntyped && len(value.parameters) == 1 && value.sql != "" && value.isPlaceholder()
}

// adaptsToFloat4 reports whether value has single precision next to a types.Float4.
func adaptsToFloat4(value operand) bool { return value.form == formUntyped || value.isFloat4Parameter }

// applyTextVariants converts, in place, the parameters among the values of a comparison of text. It leaves
// the other operands unchanged, so that their indexes apply.
func (t *translator) applyTextVariants(values []operand) {
	other := findFirstTyped(values)
	if other.Kind != types.Text || len(values) > 2 && values[0].form == formUntyped {
		return
	}
	t.comparesPaddedText = t.comparesPaddedText || other.isPadded
	for index, value := range values {
		if !isUntypedPlaceholder(value) {
			continue
		}
		switch applied := t.appliedVariants[value.parameters[0]]; {
		case applied == variantText && other.isPadded:
			values[index] = t.convertKind(value, types.Text)
		case applied == variantPadded && !ignoresPadding(other):
			values[index] = removePadding(value)
		case other.isPadded:
			t.inferVariant(value, variantPadded)
		default:
			t.inferVariant(value, variantText)
		}
	}
}
