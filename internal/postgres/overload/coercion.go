// Package overload holds PostgreSQL's rules for converting types and for choosing among overloads, as described in
// the chapter "Type Conversion" of its manual. They depend only on types, never on expressions.
package overload

import (
	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
)

// Pathway is the way in which one type converts to another.
type Pathway struct {
	Method   ir.CastMethod
	Function *builtin.Function
}

func permitsCast(context, required builtin.CastContext) bool {
	return context == builtin.CastExplicit || context == required || required == builtin.CastImplicit
}

// IsArray reports whether t is an array type other than the vectors of the catalog.
func IsArray(t *types.Type) bool {
	return t.Element != nil && t != types.Int2Vector && t != types.OIDVector
}

// FindPathway returns the conversion from source to target that context permits. Neither type may be unknown.
func FindPathway(source, target *types.Type, context builtin.CastContext) (pathway Pathway, found bool) {
	source, target = source.GetBase(), target.GetBase()
	if source.OID == target.OID {
		return Pathway{Method: ir.CastRelabel}, true
	}
	if cast := builtin.FindCast(source, target); cast != nil {
		switch {
		case cast.UsesText:
			pathway.Method = ir.CastText
		case cast.Function != nil:
			pathway = Pathway{Method: ir.CastFunction, Function: cast.Function}
		}
		return pathway, permitsCast(context, cast.Context)
	}
	if source.Element != nil && IsArray(target) {
		if _, found := FindPathway(source.Element, target.Element, context); found {
			return Pathway{Method: ir.CastElements}, true
		}
	}
	return Pathway{Method: ir.CastText}, target.Category == types.CategoryString && context != builtin.CastImplicit ||
		source.Category == types.CategoryString && context == builtin.CastExplicit
}

// IsRecord reports whether t is record or a composite type.
func IsRecord(t *types.Type) bool {
	return t == types.Record || t.GetBase().Kind == types.KindComposite
}

// AcceptsUnchanged reports whether a parameter of the pseudo-type target takes a value of source as it is.
func AcceptsUnchanged(source, target *types.Type) bool {
	return target == types.Any || target == types.Record && IsRecord(source) ||
		target == types.Record.Array && source.Element != nil && IsRecord(source.Element)
}

// CanCoerce reports whether source converts implicitly to target, which is not polymorphic.
func CanCoerce(source, target *types.Type) bool {
	if source == target || source == types.Unknown || AcceptsUnchanged(source, target) || source == types.Record && IsRecord(target) {
		return true
	}
	_, found := FindPathway(source, target, builtin.CastImplicit)
	return found
}

// FindCommonType returns the type of a UNION, a CASE or a similar construct with the given inputs. If their categories
// differ, conflict is the first input that does not fit common. The inputs may still fail to convert to common.
func FindCommonType(inputs []*types.Type) (common, conflict *types.Type) {
	common = inputs[0]
	for _, input := range inputs[1:] {
		if input.OID == common.OID {
			continue
		}
		switch common, input = common.GetBase(), input.GetBase(); {
		case input == types.Unknown:
		case common == types.Unknown:
			common = input
		case input.Category != common.Category:
			return common, input
		case !common.IsPreferred && CanCoerce(common, input) && !CanCoerce(input, common):
			common = input
		}
	}
	if common == types.Unknown {
		return types.Text, nil
	}
	return common, nil
}

// FindCoercibleType returns the common type of inputs if all of them convert to it implicitly, or else nil.
func FindCoercibleType(inputs []*types.Type) *types.Type {
	common, conflict := FindCommonType(inputs)
	for _, input := range inputs {
		if conflict != nil || !CanCoerce(input, common) {
			return nil
		}
	}
	return common
}
