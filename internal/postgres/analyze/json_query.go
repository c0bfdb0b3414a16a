package analyze

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/sql/sqlstate"
)

// jsonQuery is a JSON_VALUE, JSON_QUERY or JSON_EXISTS whose operands are analyzed.
type jsonQuery struct {
	document, path, variables ir.Expr
	flags                     builtin.JSONQueryFlags
	result                    ir.Typed
	onEmpty, onError          *ast.JsonBehavior
}

func analyzeJSONDocument(s *scope, node *ast.JsonValueExpr) ir.Expr {
	return castExplicitly(s, analyzeJSONValue(s, node), ir.NewTyped(types.JSONB))
}

func analyzeJSONPath(s *scope, node *ast.Node) ir.Expr {
	return castExplicitly(s, analyzeExpr(s, node), ir.NewTyped(types.JSONPath))
}

func analyzeJSONVariables(s *scope, nodes []*ast.Node) ir.Expr {
	var members []ir.Expr
	for _, node := range slices.Backward(nodes) { // The first of two equal names wins.
		value := analyzeJSONValue(s, node.GetJsonArgument().Val)
		if value.GetType().Type.GetBase().Category == types.CategoryDateTime {
			refuseFeature("a date or a time in PASSING")
		}
		members = append(members, resolveUnknown(s, newUntypedLiteral(node.GetJsonArgument().Name)), value)
	}
	return buildCall(s, "jsonb_build_object", members...)
}

func getJSONQueryFlags(wrapper ast.JsonWrapper, quotes ast.JsonQuotes) builtin.JSONQueryFlags {
	flags := map[ast.JsonWrapper]builtin.JSONQueryFlags{ast.JsonWrapper_JSW_CONDITIONAL: builtin.JSONWrapsSeveral, ast.JsonWrapper_JSW_UNCONDITIONAL: builtin.JSONWrapsAlways}[wrapper]
	if quotes != ast.JsonQuotes_JS_QUOTES_OMIT {
		return flags
	}
	if flags != 0 {
		fail(sqlstate.SyntaxError, "SQL/JSON QUOTES behavior must not be specified when WITH WRAPPER is used")
	}
	return builtin.JSONOmitsQuotes
}

func analyzeJSONQuery(s *scope, node *ast.JsonFuncExpr) ir.Expr {
	q := jsonQuery{document: analyzeJSONDocument(s, node.ContextItem), path: analyzeJSONPath(s, node.Pathspec), variables: analyzeJSONVariables(s, node.Passing),
		flags: getJSONQueryFlags(node.Wrapper, node.Quotes), result: ir.NewTyped(types.JSONB), onEmpty: node.OnEmpty, onError: node.OnError}
	switch node.Op {
	case ast.JsonExprOp_JSON_EXISTS_OP:
		q.flags, q.result = builtin.JSONExists, ir.NewTyped(types.Bool)
	case ast.JsonExprOp_JSON_VALUE_OP:
		q.flags, q.result = builtin.JSONScalar, ir.NewTyped(types.Text)
	}
	if node.Output != nil {
		if q.result = resolveType(s, node.Output.TypeName); hasJSONFormat(node.Output.Returning.GetFormat()) && q.flags == builtin.JSONScalar {
			fail(sqlstate.SyntaxError, "cannot specify FORMAT JSON in RETURNING clause of JSON_VALUE()")
		}
	}
	return q.buildCall(s)
}

func (q jsonQuery) buildCall(s *scope) ir.Expr {
	if resultType := q.result.Type; resultType.Base != nil || resultType == types.Bytea || resultType == types.Record || !resultType.IsSupported() {
		refuseFeature("a SQL/JSON query that returns type %s", resultType)
	}
	if q.onEmpty.GetBtype() == ast.JsonBehaviorType_JSON_BEHAVIOR_ERROR {
		q.flags |= builtin.JSONFailsIfEmpty
	}
	if q.onError.GetBtype() == ast.JsonBehaviorType_JSON_BEHAVIOR_ERROR {
		q.flags |= builtin.JSONFailsOnError
	}
	return newHelperCall(builtin.QueryJSON, q.result, q.document, q.path, q.variables, newInteger(types.Int8, int64(q.flags)),
		newInteger(types.Int4, int64(q.result.Modifier)), q.analyzeBehavior(s, q.onEmpty), q.analyzeBehavior(s, q.onError))
}

// analyzeBehavior returns the value of ON EMPTY or ON ERROR. node may be nil.
func (q jsonQuery) analyzeBehavior(s *scope, node *ast.JsonBehavior) ir.Expr {
	isExists, isQuery := q.flags&builtin.JSONExists != 0, q.flags&(builtin.JSONExists|builtin.JSONScalar) == 0
	value, isValid := ir.Expr(newNull(q.result)), true
	switch kind := node.GetBtype(); kind {
	case ast.JsonBehaviorType_JSON_BEHAVIOR_NULL, ast.JsonBehaviorType_JSON_BEHAVIOR_UNKNOWN:
		isValid = isExists == (kind == ast.JsonBehaviorType_JSON_BEHAVIOR_UNKNOWN)
	case ast.JsonBehaviorType_JSON_BEHAVIOR_TRUE, ast.JsonBehaviorType_JSON_BEHAVIOR_FALSE:
		value, isValid = ir.NewBoolean(kind == ast.JsonBehaviorType_JSON_BEHAVIOR_TRUE), isExists
	case ast.JsonBehaviorType_JSON_BEHAVIOR_EMPTY, ast.JsonBehaviorType_JSON_BEHAVIOR_EMPTY_ARRAY:
		if value, isValid = newUntypedLiteral("[]"), isQuery; q.result.Type.Element != nil {
			value = newUntypedLiteral("{}")
		}
	case ast.JsonBehaviorType_JSON_BEHAVIOR_EMPTY_OBJECT:
		value, isValid = newUntypedLiteral("{}"), isQuery
	case ast.JsonBehaviorType_JSON_BEHAVIOR_DEFAULT:
		value, isValid = analyzeExpr(s, node.Expr), !isExists
		if usage := ir.GetUsage(value); usage.FreeSources != nil || usage.Sources != nil {
			fail(sqlstate.DatatypeMismatch, "DEFAULT expression must not contain column references or subqueries")
		} else if usage.IsVolatile {
			refuseFeature("a volatile DEFAULT of a SQL/JSON query")
		}
	default:
		if isExists {
			value = ir.NewBoolean(false)
		}
	}
	if !isValid {
		fail(sqlstate.SyntaxError, "invalid ON EMPTY or ON ERROR behavior")
	}
	converted := tryCoerce(s, value, q.result, builtin.CastAssignment)
	if converted == nil {
		fail(sqlstate.CannotCoerce, "cannot cast behavior expression of type %s to %s", value.GetType().Type, q.result.Type)
	}
	return converted
}
