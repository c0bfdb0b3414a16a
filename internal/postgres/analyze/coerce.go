package analyze

import (
	"strconv"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/overload"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

func getType(s *scope, oid types.OID) *types.Type {
	found := s.Scope.GetType(oid)
	if found == nil {
		fail(sqlstate.UndefinedObject, "type with OID %d does not exist", oid)
	}
	return found
}

func getColumnType(s *scope, column *catalog.Column) ir.Typed {
	return ir.Typed{Type: getType(s, column.Type), Modifier: column.Modifier}
}

func resolveType(s *scope, node *ast.TypeName) ir.Typed {
	if s.location = node.Location; node.Setof || node.PctType {
		refuseFeature("SETOF or %%TYPE in this position")
	}
	names := listStrings(node.Names)
	schemaName, name := splitName(s, names)
	findSchemaOID(s, schemaName)
	resolved := s.Scope.ResolveDataType(schemaName, name)
	if resolved != nil && len(node.ArrayBounds) > 0 {
		resolved = resolved.Array
	}
	if resolved == nil {
		fail(sqlstate.UndefinedObject, `type "%s%s" does not exist`, strings.Join(names, "."), strings.Repeat("[]", min(1, len(node.ArrayBounds))))
	}
	parameters := make([]int32, len(node.Typmods))
	for index, parameter := range node.Typmods {
		constant := parameter.GetAConst()
		if constant.GetIval() != nil {
			parameters[index] = constant.GetIval().Ival
		} else if number, err := strconv.ParseInt(constant.GetSval().GetSval(), 10, 32); err == nil {
			parameters[index] = int32(number)
		} else {
			fail(sqlstate.SyntaxError, "type modifiers must be integer constants")
		}
	}
	return ir.Typed{Type: resolved, Modifier: requireValue(resolved.EncodeModifier(parameters))}
}

func requireSupported(function *builtin.Function) *builtin.Function {
	if !function.IsSupported() && !function.IsRoutine() && !ir.IsJSONRecordFunction(function) {
		failWith(function.NewUnsupportedError())
	}
	return function
}

// tryCoerce converts expression to target, or returns nil if context permits no such cast. An untyped constant or
// parameter is changed in place.
func tryCoerce(s *scope, expression ir.Expr, target ir.Typed, context builtin.CastContext) ir.Expr {
	if target.Type.Base != nil {
		return coerceToDomain(s, expression, target.Type, context)
	}
	if source := expression.GetType().Type.GetBase(); target.Type == types.Bit && context == builtin.CastExplicit && (source == types.Int4 || source == types.Int8) {
		// The conversion itself needs the length.
		expression = buildCall(s, "bit", expression, newInteger(types.Int4, int64(target.Modifier)))
	}
	converted := convertType(s, expression, target, context)
	if converted == nil || target.Modifier < 0 || converted.GetType().Modifier == target.Modifier {
		return converted
	}
	return &ir.Cast{Typed: target, Operand: converted, Method: ir.CastModifier, IsExplicit: context == builtin.CastExplicit}
}

// coerceToDomain also checks an assigned value that has the type already, because a client or a record may have supplied it.
func coerceToDomain(s *scope, expression ir.Expr, domain *types.Type, context builtin.CastContext) ir.Expr {
	if expression.GetType().Type.OID == domain.OID && (context == builtin.CastImplicit || ir.IsDomainCast(expression)) {
		return expression
	}
	if parameter, isParameter := expression.(*ir.Parameter); isParameter && parameter.Type == types.Unknown {
		s.parameters.assignType(parameter, domain)
	}
	converted := tryCoerce(s, expression, ir.Typed{Type: domain.Base, Modifier: domain.BaseModifier}, context)
	if converted == nil {
		return nil
	}
	if cast, isCast := converted.(*ir.Cast); isCast && converted != expression && cast.Method == ir.CastRelabel {
		converted = cast.Operand
	}
	return &ir.Cast{Typed: ir.NewTyped(domain), Operand: converted, Method: ir.CastDomain, IsExplicit: context == builtin.CastExplicit}
}

func convertType(s *scope, expression ir.Expr, target ir.Typed, context builtin.CastContext) ir.Expr {
	source := expression.GetType().Type
	if source.OID == target.Type.OID || overload.AcceptsUnchanged(source, target.Type) {
		return expression
	}
	if element := target.Type.Element; element != nil && element.Base != nil {
		refuseFeature("a conversion to an array of the domain %s", element)
	}
	cast := &ir.Cast{Typed: ir.NewTyped(target.Type), Operand: expression, Method: ir.CastText, IsExplicit: context == builtin.CastExplicit}
	switch operand := expression.(type) {
	case *ir.Const:
		if source == types.Unknown {
			convertLiteral(s, operand, target)
			return operand
		}
	case *ir.Parameter:
		if source == types.Unknown {
			s.parameters.assignType(operand, target.Type)
			return operand
		}
	case *ir.Row:
		if source == types.Record && overload.IsRecord(target.Type) {
			return convertRow(s, operand, target.Type, context)
		}
	}
	if source == types.Unknown {
		return cast
	}
	pathway, found := overload.FindPathway(source, target.Type, context)
	switch {
	case !found:
		return nil
	case !target.Type.IsSupported():
		failWith(target.Type.NewUnsupportedError())
	case pathway.Method == ir.CastElements && target.Type.Element == types.Bit && source.GetBase().Element.Category == types.CategoryNumeric:
		refuseFeature("a cast from an array of integers to an array of bit strings")
	case pathway.Function != nil:
		requireSupported(pathway.Function)
	}
	cast.Method, cast.Function = pathway.Method, pathway.Function
	return cast
}

func convertRow(s *scope, row *ir.Row, target *types.Type, context builtin.CastContext) ir.Expr {
	converted := &ir.Row{Typed: ir.NewTyped(target), Source: row.Source}
	fields := converted.ListFields()
	for index := range min(len(fields), len(row.Values)) {
		if value := tryCoerce(s, row.Values[index], fields[index].Typed, context); value != nil {
			converted.Values = append(converted.Values, value)
		}
	}
	if len(converted.Values) != max(len(fields), len(row.Values)) {
		fail(sqlstate.CannotCoerce, "cannot cast type record to %s", target)
	}
	return converted
}

func castExplicitly(s *scope, expression ir.Expr, target ir.Typed) ir.Expr {
	converted := tryCoerce(s, expression, target, builtin.CastExplicit)
	switch {
	case converted == nil:
		fail(sqlstate.CannotCoerce, "cannot cast type %s to %s", expression.GetType().Type, target.Type)
	case converted.GetType().Modifier != target.Modifier:
		return &ir.Cast{Typed: target, Operand: converted, Method: ir.CastRelabel, IsExplicit: true}
	}
	return converted
}

func analyzeCast(s *scope, node *ast.TypeCast) ir.Expr {
	target := resolveType(s, node.TypeName)
	var operand ir.Expr
	if array := node.Arg.GetAArrayExpr(); array != nil && target.Type.GetBase().Element != nil {
		if operand = analyzeArray(s, array, target.Type.GetBase()); !overload.IsArray(target.Type.GetBase()) {
			operand = convertToVectorText(s, operand.(*ir.Array))
		}
	} else if operand = analyzeExpr(s, node.Arg); operand.GetType().Type != types.Unknown {
		s.location = node.Location
	}
	if target.Type.IsPolymorphic() || target.Type == types.Any {
		refuseFeature("a cast to type %s", target.Type)
	}
	return castExplicitly(s, operand, target)
}

// convertToVectorText returns the text format of the int2vector or oidvector with the elements of array.
func convertToVectorText(s *scope, array *ir.Array) ir.Expr {
	if array.IsNested || len(array.Elements) == 0 {
		fail(sqlstate.DatatypeMismatch, "array is not a valid vector")
	}
	return buildCall(s, "array_to_string", array, newUntypedLiteral(" "), newUntypedLiteral("null"))
}

func coerceImplicitly(s *scope, expression ir.Expr, target *types.Type, construct string) ir.Expr {
	converted := tryCoerce(s, expression, ir.NewTyped(target), builtin.CastImplicit)
	if converted == nil {
		fail(sqlstate.CannotCoerce, "%s could not convert type %s to %s", construct, expression.GetType().Type, target)
	}
	return converted
}

// coerceArgument converts the argument of a construct that needs one type, such as WHERE or LIMIT.
func coerceArgument(s *scope, expression ir.Expr, target *types.Type, construct string) ir.Expr {
	converted := tryCoerce(s, expression, ir.NewTyped(target), builtin.CastAssignment)
	if converted == nil {
		fail(sqlstate.DatatypeMismatch, "argument of %s must be type %s, not type %s", construct, target, expression.GetType().Type)
	}
	if s.selection != nil && s.selection.HasSetFunctions && ir.Contains(converted, ir.IsSetFunction) {
		fail(sqlstate.DatatypeMismatch, "argument of %s must not return a set", construct)
	}
	return converted
}

func coerceToColumn(s *scope, expression ir.Expr, target ir.Typed, columnName string) ir.Expr {
	converted := tryCoerce(s, expression, target, builtin.CastAssignment)
	if converted == nil {
		failWith(query.NewSQLError(sqlstate.DatatypeMismatch, `column "%s" is of type %s but expression is of type %s`,
			columnName, target.Type, expression.GetType().Type).WithHint("You will need to rewrite or cast the expression."))
	}
	return converted
}

// resolveUnknown makes an untyped literal or parameter a text.
func resolveUnknown(s *scope, expression ir.Expr) ir.Expr {
	if expression.GetType().Type == types.Unknown {
		return convertType(s, expression, ir.NewTyped(types.Text), builtin.CastImplicit)
	}
	return expression
}

func listTypes(expressions []ir.Expr) []*types.Type {
	list := make([]*types.Type, len(expressions))
	for index, expression := range expressions {
		list[index] = expression.GetType().Type
	}
	return list
}

func findCommonType(inputs []*types.Type, construct string) *types.Type {
	common, conflict := overload.FindCommonType(inputs)
	if conflict != nil {
		fail(sqlstate.DatatypeMismatch, "%s types %s and %s cannot be matched", construct, common, conflict)
	}
	return common
}

// mergeTypes keeps what two descriptions of one type have in common.
func mergeTypes(left, right ir.Typed) ir.Typed {
	if left.Modifier != right.Modifier {
		left.Modifier = ir.NoModifier
	}
	for index := range max(len(left.Fields), len(right.Fields)) {
		if len(left.Fields) != len(right.Fields) || left.Fields[index].Type.OID != right.Fields[index].Type.OID {
			left.Fields = nil
			break
		}
	}
	return left
}

// unifyTypes converts the elements of expressions to their common type, which it returns.
func unifyTypes(s *scope, expressions []ir.Expr, construct string) (common ir.Typed) {
	commonType := findCommonType(listTypes(expressions), construct)
	for index, expression := range expressions {
		if expressions[index] = coerceImplicitly(s, expression, commonType, construct); index == 0 {
			common = expressions[0].GetType()
		}
		common = mergeTypes(common, expressions[index].GetType())
	}
	common.Type = commonType
	return common
}

// requireComparable fails unless values of t can be sorted and grouped. kind is "ordering" or "equality".
func requireComparable(t *types.Type, kind string) {
	element := t.GetBase()
	if element.Element != nil {
		element = element.Element.GetBase()
	}
	if element == types.JSON || element == types.XML || element == types.Lquery || element == types.Void || kind == "ordering" && (element == types.XID || element == types.CID) {
		fail(sqlstate.UndefinedFunction, "could not identify an %s operator for type %s", kind, t)
	}
}
