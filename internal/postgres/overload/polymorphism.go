package overload

import (
	"strings"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// Binding holds the actual types of the two families of polymorphic types in one call.
type Binding struct {
	// element is nil if every argument of the family of anyelement is unknown.
	element, array *types.Type
	compatible     *types.Type
	// rangeType is nil unless an argument is a range or multirange. No built-in function has anycompatiblerange.
	rangeType *types.Type
}

func isCompatibleFamily(t *types.Type) bool { return strings.HasPrefix(t.Name, "anycompatible") }

// Bind derives the Binding for parameters from the types of the arguments, and reports whether they are consistent.
func Bind(arguments, parameters []*types.Type) (b Binding, isConsistent bool) {
	var compatibleTypes []*types.Type
	needsScalar, needsEnum, needsCompatibleScalar := false, false, false
	for index, parameter := range parameters {
		if !parameter.IsPolymorphic() {
			continue
		}
		needsScalar, needsEnum = needsScalar || parameter == types.AnyNonArray, needsEnum || parameter == types.AnyEnum
		needsCompatibleScalar = needsCompatibleScalar || parameter == types.AnyCompatibleNonArray
		element := arguments[index]
		switch base := element.GetBase(); {
		case element == types.Unknown:
		case parameter == types.AnyArray || parameter == types.AnyCompatibleArray:
			if element = base.Element; element == nil || parameter == types.AnyArray && b.array != nil && b.array.OID != base.OID {
				return b, false
			}
			if parameter == types.AnyArray {
				b.array = base
			}
		case strings.HasSuffix(parameter.Name, "range"):
			rangeType := base
			if strings.HasSuffix(parameter.Name, "multirange") {
				rangeType = base.Range
			}
			if rangeType == nil || rangeType.Subtype == nil || isCompatibleFamily(parameter) {
				return b, false
			}
			b.rangeType, element = rangeType, rangeType.Subtype
		}
		switch {
		case isCompatibleFamily(parameter):
			compatibleTypes = append(compatibleTypes, element)
		case element == types.Unknown:
		case b.element != nil && b.element.OID != element.OID:
			return b, false
		default:
			b.element = element
		}
	}
	if compatibleTypes != nil {
		if b.compatible = FindCoercibleType(compatibleTypes); b.compatible == nil || needsCompatibleScalar && b.compatible.GetBase().Element != nil {
			return b, false
		}
	}
	if b.element == nil {
		return b, !needsEnum
	}
	return b, (!needsScalar || b.element.GetBase().Element == nil) && (!needsEnum || b.element.Kind == types.KindEnum)
}

// ResolveType returns the actual type of a parameter or a result that is declared as t.
func (b Binding) ResolveType(t *types.Type) (*types.Type, error) {
	if !t.IsPolymorphic() {
		return t, nil
	}
	element := b.element
	if isCompatibleFamily(t) {
		element = b.compatible
	}
	switch {
	case t == types.AnyRange && b.rangeType != nil:
		return b.rangeType, nil
	case t == types.AnyMultirange && b.rangeType != nil:
		return b.rangeType.Multirange, nil
	case element == nil || strings.HasSuffix(t.Name, "range"):
		return nil, query.NewSQLError(sqlstate.DatatypeMismatch, "could not determine polymorphic type because input has type unknown")
	case t == types.AnyArray && b.array != nil:
		return b.array, nil
	case t == types.AnyArray || t == types.AnyCompatibleArray:
		return GetArrayType(element)
	}
	return element, nil
}

// GetArrayType returns the type of an array of element.
func GetArrayType(element *types.Type) (*types.Type, error) {
	if element.Array == nil {
		return nil, query.NewSQLError(sqlstate.UndefinedObject, "could not find array type for data type %s", element)
	}
	return element.Array, nil
}
