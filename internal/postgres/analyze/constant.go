package analyze

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/scan"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

func newNull(valueType ir.Typed) *ir.Const { return &ir.Const{Typed: valueType} }

func newInteger(integerType *types.Type, number int64) *ir.Const {
	return &ir.Const{Typed: ir.NewTyped(integerType), Value: query.NewInteger(number), Text: strconv.FormatInt(number, 10)}
}

func newUntypedLiteral(text string) *ir.Const {
	return &ir.Const{Typed: ir.NewTyped(types.Unknown), Value: query.NewText(text), Text: text}
}

func analyzeConstant(s *scope, node *ast.A_Const) (constant *ir.Const) {
	s.location = node.Location
	switch value := node.Val.(type) {
	case *ast.A_Const_Ival:
		constant = newInteger(types.Int4, int64(value.Ival.GetIval()))
	case *ast.A_Const_Fval:
		constant = parseNumber(s, value.Fval.Fval)
	case *ast.A_Const_Sval:
		constant = newUntypedLiteral(value.Sval.GetSval())
	case *ast.A_Const_Boolval:
		return ir.NewBoolean(value.Boolval.GetBoolval())
	case *ast.A_Const_Bsval:
		text := value.Bsval.GetBsval()
		return &ir.Const{Typed: ir.NewTyped(types.Bit), Value: requireValue(types.Bit.ParseText(s.Types, []byte(text))), Text: text}
	default:
		return newNull(ir.NewTyped(types.Unknown))
	}
	attachLiteral(s, constant, int(node.Location))
	return constant
}

// parseNumber types a constant that is not an unsigned 32-bit integer.
func parseNumber(s *scope, text string) *ir.Const {
	for _, numberType := range [...]*types.Type{types.Int4, types.Int8} {
		if value, err := numberType.ParseText(s.Types, []byte(text)); err == nil {
			return &ir.Const{Typed: ir.NewTyped(numberType), Value: value, Text: text}
		}
	}
	return &ir.Const{Typed: ir.NewTyped(types.Numeric), Value: requireValue(types.Numeric.ParseText(s.Types, []byte(text))), Text: text}
}

// attachLiteral links constant to the literal at location. The parser folds a minus sign into a number, and gives
// the result the location of the sign.
func attachLiteral(s *scope, constant *ir.Const, location int) {
	index, isAtLocation := slices.BinarySearchFunc(s.Literals, location, func(literal scan.Literal, location int) int {
		return cmp.Compare(literal.Offset, location)
	})
	if index == len(s.Literals) || location < 0 {
		return
	}
	literal := s.Literals[index]
	if isAtLocation && literal.Text == constant.Text {
		constant.Literal = &s.slots[index]
	} else if !isAtLocation && literal.Offset <= len(s.SQL) && strings.TrimSpace(s.SQL[location:literal.Offset]) == "-" && "-"+literal.Text == constant.Text {
		constant.Literal, constant.IsNegated = &s.slots[index], true
	}
}

// dependsOnSession reports whether the text format of t depends on the settings or on the time.
func dependsOnSession(t *types.Type) bool {
	if t = t.GetBase(); t.Element != nil {
		return dependsOnSession(t.Element)
	}
	return t.Category == types.CategoryDateTime || t.Category == types.CategoryTimespan || t.Kind == types.KindComposite
}

// convertLiteral gives an untyped constant the type target. Only an interval reads its text by the modifier.
func convertLiteral(s *scope, constant *ir.Const, target ir.Typed) {
	constant.Typed = ir.NewTyped(target.Type)
	switch {
	case constant.IsNull():
		if !target.Type.IsSupported() {
			failWith(target.Type.NewUnsupportedError())
		}
	case target.Type == types.Regclass && strings.Trim(constant.Text, "0123456789") != "" && constant.Text != "-":
		constant.Pin()
		constant.Value = query.NewInteger(int64(resolveRelationText(s, constant.Text).OID))
	default:
		if target.Type == types.Interval {
			constant.Modifier = target.Modifier
		}
		constant.Value = requireValue(constant.ParseText(s.Types, constant.Text))
		constant.IsDeferred = s.parameters != nil && dependsOnSession(target.Type)
	}
}

// maxParameterCount is the limit of PostgreSQL's protocol.
const maxParameterCount = 65535

// parameterList infers the types of the parameters of a statement.
type parameterList struct {
	// types holds types.Unknown for a parameter that no coercion has reached.
	types []*types.Type
	// untypedUses holds the references that were made while the type was unknown.
	untypedUses []*ir.Parameter
}

func newParameterList(s *scope) *parameterList {
	list := &parameterList{}
	for _, oid := range s.ParameterTypes {
		list.types = append(list.types, getType(s, cmp.Or(oid, types.Unknown.OID)))
	}
	return list
}

func analyzeParameter(s *scope, node *ast.ParamRef) ir.Expr {
	list, number := s.parameters, int(node.Number)
	if s.location = node.Location; s.Variables != nil {
		if argument := s.Variables.FindArgument(number); argument != nil {
			return argument
		}
	}
	if list == nil || s.Variables != nil || number < 1 || number > maxParameterCount {
		fail(sqlstate.UndefinedParameter, "there is no parameter $%d", number)
	}
	for len(list.types) < number {
		list.types = append(list.types, types.Unknown)
	}
	parameter := &ir.Parameter{Typed: ir.NewTyped(list.types[number-1]), Number: number}
	if parameter.Type == types.Unknown {
		list.untypedUses = append(list.untypedUses, parameter)
	}
	return parameter
}

func (list *parameterList) assignType(parameter *ir.Parameter, target *types.Type) {
	if previous := list.types[parameter.Number-1]; previous != types.Unknown && previous.OID != target.OID {
		failWith(query.NewSQLError(sqlstate.AmbiguousParameter, "inconsistent types deduced for parameter $%d", parameter.Number).
			WithDetail("%s versus %s", previous, target))
	}
	list.types[parameter.Number-1], parameter.Type = target, target
}

func (list *parameterList) listTypes() []*types.Type {
	for _, use := range list.untypedUses {
		if use.Type == types.Unknown && list.types[use.Number-1] != types.Unknown {
			fail(sqlstate.AmbiguousParameter, "could not determine data type of parameter $%d", use.Number)
		}
	}
	for index, parameterType := range list.types {
		if parameterType == types.Unknown {
			fail(sqlstate.IndeterminateDatatype, "could not determine data type of parameter $%d", index+1)
		}
		if !parameterType.IsSupported() {
			failWith(parameterType.NewUnsupportedError())
		}
	}
	return list.types
}
