package optimize

import (
	"slices"

	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
)

// listProvenPredicates returns the terms of the partial indexes of source that terms lacks and implies.
func listProvenPredicates(source *ir.Source, terms []ir.Expr, oracle Oracle) (proven []ir.Expr) {
	var seen []ir.Expr
	for _, index := range source.Indexes {
		for _, required := range ir.SplitConjunction(index.Predicate) {
			isEqual := func(term ir.Expr) bool { return ir.Equal(term, required) }
			if slices.ContainsFunc(terms, isEqual) || slices.ContainsFunc(seen, isEqual) {
				continue
			}
			seen = append(seen, required)
			isProven := ir.IsImplied(required, terms)
			for _, term := range terms {
				if guard := buildProof(required, term); guard != nil {
					value, isKnown := oracle(guard)
					isProven = isProven || isKnown && value.Integer() != 0
				}
			}
			if isProven {
				proven = append(proven, required)
			}
		}
	}
	return proven
}

// maxProofLength bounds the lists that a guard compares.
const maxProofLength = 16

// listAllowedValues returns the column that term restricts to a few constants, and those.
func listAllowedValues(term ir.Expr) (*ir.ColumnRef, []ir.Expr) {
	column, index := findRestrictedColumn(term)
	if column == nil {
		return nil, nil
	}
	if list, isList := term.(*ir.Quantified); isList {
		return column, listElements(list.Array)
	}
	if call := term.(*ir.Call); call.Function.Native == "=" {
		return column, call.Arguments[1-index : 2-index]
	}
	return nil, nil
}

// listElements returns nil unless array is a short list.
func listElements(array ir.Expr) (elements []ir.Expr) {
	switch node := array.(type) {
	case *ir.Array:
		if !node.IsNested {
			elements = node.Elements
		}
	case *ir.Cast:
		if node.Type == types.Text.Array && node.Operand.GetType().Type == types.Varchar.Array {
			elements = listElements(node.Operand)
		}
	case *ir.Const:
		if decoded := types.DecodeArray(node.Value); node.Literal == nil && !node.IsDeferred {
			for _, value := range decoded.IterateElements() {
				elements = append(elements, &ir.Const{Typed: ir.NewTyped(node.Type.GetBase().Element), Value: value})
			}
		}
	}
	if len(elements) > maxProofLength {
		return nil
	}
	return elements
}

// buildProof returns a guard under which term implies required, or nil.
func buildProof(required, term ir.Expr) ir.Expr {
	column, values := listAllowedValues(term)
	var proofs []ir.Expr
	for _, value := range values {
		if value.GetType().Type.Collation != column.Type.Collation || value.GetType().Type.Storage != column.Type.Storage {
			return nil
		}
		proof := substituteValue(required, column, value)
		if proof == nil {
			return nil
		}
		proofs = append(proofs, proof)
	}
	if proofs == nil {
		return nil
	}
	return ir.NewLogical(ir.And, proofs...)
}

// substituteValue returns required with value in the position of column, or nil unless it only compares that column.
func substituteValue(required ir.Expr, column *ir.ColumnRef, value ir.Expr) ir.Expr {
	if isSameColumn(ir.AsColumn(required), column) {
		return value
	}
	var operands []ir.Expr
	if logical, isLogical := required.(*ir.Logical); isLogical {
		for _, operand := range logical.Operands {
			if operands = append(operands, substituteValue(operand, column, value)); slices.Contains(operands, nil) {
				return nil
			}
		}
		return ir.NewLogical(logical.Operator, operands...)
	}
	restricted, index := findRestrictedColumn(required)
	list, isList := required.(*ir.Quantified)
	switch {
	case !isSameColumn(restricted, column):
		return nil
	case !isList:
		return replaceOperand(required, index, value)
	}
	for _, element := range listElements(list.Array) {
		operands = append(operands, replaceOperand(replaceOperand(list.Comparison, 0, value), 1, element))
	}
	return ir.NewLogical(ir.Or, operands...)
}

func removeUnusableIndexes(source *ir.Source, terms []ir.Expr, _ *ir.Expr) {
	source.Indexes = slices.DeleteFunc(source.Indexes, func(index ir.IndexDefinition) bool {
		return slices.ContainsFunc(ir.SplitConjunction(index.Predicate), func(required ir.Expr) bool { return !ir.IsImplied(required, terms) })
	})
}
