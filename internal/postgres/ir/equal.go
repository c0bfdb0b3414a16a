package ir

import (
	"bytes"
	"reflect"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/types"
)

// Equal reports whether two expressions compute the same value in the same way. If so, it pins their literals, since
// other values could make them differ.
func Equal(left, right Expr) bool {
	if column, isColumn := left.(*ColumnRef); isColumn {
		other, isOtherColumn := right.(*ColumnRef)
		return isOtherColumn && column.Source == other.Source && column.Index == other.Index
	}
	if call, isCall := left.(*Call); isCall {
		if other, isOtherCall := right.(*Call); !isOtherCall || call.Function.OID != other.Function.OID {
			return false
		}
	}
	var c comparison
	return c.compareAndPin(left, right)
}

// PinIfSimilar pins the literals of expression if it differs from pattern only in the values of constants.
func PinIfSimilar(expression, pattern Expr) {
	c := comparison{ignoresValues: true}
	c.compareAndPin(expression, pattern)
}

type comparison struct {
	ignoresValues bool
	constants     []*Const
	// counterparts maps the sources and common tables that the left tree defines to those of the right one.
	counterparts map[any]any
}

func (c *comparison) compareAndPin(left, right Expr) bool {
	if left == right && !c.ignoresValues {
		return true
	}
	if reflect.TypeOf(left) != reflect.TypeOf(right) || !c.compareValues(reflect.ValueOf(left), reflect.ValueOf(right)) {
		return false
	}
	for _, constant := range c.constants {
		constant.Pin()
	}
	return true
}

// compareValues uses reflection, so that a new field of a node cannot be forgotten.
func (c *comparison) compareValues(left, right reflect.Value) bool {
	switch left.Kind() {
	case reflect.Interface, reflect.Pointer:
		switch {
		case left.IsNil() || right.IsNil():
			return left.IsNil() == right.IsNil()
		case left.Kind() == reflect.Interface:
			return left.Elem().Type() == right.Elem().Type() && c.compareValues(left.Elem(), right.Elem())
		}
		if isEqual, isDecided := c.comparePointers(left.Interface(), right.Interface()); isDecided {
			return isEqual
		}
		return c.compareValues(left.Elem(), right.Elem())
	case reflect.Struct:
		for index := range left.NumField() {
			if !c.compareValues(left.Field(index), right.Field(index)) {
				return false
			}
		}
		return true
	case reflect.Slice:
		for index := range min(left.Len(), right.Len()) {
			if !c.compareValues(left.Index(index), right.Index(index)) {
				return false
			}
		}
		return left.Len() == right.Len()
	}
	return left.Equal(right)
}

// comparePointers decides the nodes that are not compared field by field. left and right have the same type.
func (c *comparison) comparePointers(left, right any) (isEqual, isDecided bool) {
	switch node := left.(type) {
	case *types.Type:
		return node.OID == right.(*types.Type).OID, true
	case *builtin.Function:
		return node.OID == right.(*builtin.Function).OID, true
	case *builtin.Operator, *catalog.Relation:
		return left == right, true
	case *Const:
		other := right.(*Const)
		c.constants = append(c.constants, node, other)
		return node.Type.OID == other.Type.OID && (c.ignoresValues || node.Value.Kind() == other.Value.Kind() &&
			node.Value.Integer() == other.Value.Integer() && bytes.Equal(node.Value.Bytes(), other.Value.Bytes())), true
	case *ColumnRef:
		other := right.(*ColumnRef)
		return node.Index == other.Index && (node.Source == other.Source || c.counterparts[node.Source] == other.Source), true
	case *Cast:
		other := right.(*Cast)
		return node.Type.OID == other.Type.OID && node.Modifier == other.Modifier && node.Method == other.Method &&
			(node.Method != CastModifier || node.IsExplicit == other.IsExplicit) &&
			c.compareValues(reflect.ValueOf(&node.Operand).Elem(), reflect.ValueOf(&other.Operand).Elem()), true
	case *Quantified:
		// The printed form of an IN list has the cast of the array on each element.
		other := right.(*Quantified)
		if elements, others := listRelabeledElements(node.Array), listRelabeledElements(other.Array); elements != nil && others != nil {
			return node.IsAll == other.IsAll && c.compareValues(reflect.ValueOf(node.Comparison), reflect.ValueOf(other.Comparison)) &&
				c.compareValues(reflect.ValueOf(elements), reflect.ValueOf(others)), true
		}
	case *Source, *CommonTable:
		if counterpart, found := c.counterparts[left]; found || left == right {
			return left == right || counterpart == right, true
		}
		if c.counterparts == nil {
			c.counterparts = map[any]any{}
		}
		c.counterparts[left] = right
	}
	return false, false
}

// listRelabeledElements returns the elements of an ARRAY constructor, without the casts that keep their stored form.
func listRelabeledElements(expression Expr) (elements []Expr) {
	if cast, isCast := expression.(*Cast); isCast && cast.Type == types.Text.Array && cast.Operand.GetType().Type == types.Varchar.Array {
		expression = cast.Operand
	}
	if array, isArray := expression.(*Array); isArray {
		for _, element := range array.Elements {
			elements = append(elements, StripRelabeling(element))
		}
	}
	return elements
}
