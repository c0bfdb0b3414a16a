package analyze

import (
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// analyzeJSONSyntax returns nil unless node has the syntax of SQL/JSON. Most forms become calls of ordinary functions.
func analyzeJSONSyntax(s *scope, node *ast.Node) ir.Expr {
	switch content := node.Node.(type) {
	case *ast.Node_JsonObjectConstructor:
		object := content.JsonObjectConstructor
		var arguments []ir.Expr
		for _, member := range object.Exprs {
			arguments = append(arguments, analyzeExpr(s, member.GetJsonKeyValue().Key), analyzeJSONValue(s, member.GetJsonKeyValue().Value))
		}
		return buildJSONConstructor(s, "_build_object", arguments, object.Output, object.AbsentOnNull, object.Unique)
	case *ast.Node_JsonArrayConstructor:
		array := content.JsonArrayConstructor
		var arguments []ir.Expr
		for _, element := range array.Exprs {
			arguments = append(arguments, analyzeJSONValue(s, element.GetJsonValueExpr()))
		}
		return buildJSONConstructor(s, "_build_array", arguments, array.Output, array.AbsentOnNull, false)
	case *ast.Node_JsonArrayAgg:
		aggregate := content.JsonArrayAgg
		return analyzeJSONAggregate(s, "_agg", aggregate.Constructor, aggregate.AbsentOnNull, analyzeJSONValue(s, aggregate.Arg))
	case *ast.Node_JsonObjectAgg:
		aggregate := content.JsonObjectAgg
		if aggregate.Unique {
			refuseFeature("JSON_OBJECTAGG with WITH UNIQUE KEYS")
		}
		return analyzeJSONAggregate(s, "_object_agg", aggregate.Constructor, aggregate.AbsentOnNull, analyzeExpr(s, aggregate.Arg.Key), analyzeJSONValue(s, aggregate.Arg.Value))
	case *ast.Node_JsonIsPredicate:
		return analyzeJSONPredicate(s, content.JsonIsPredicate)
	case *ast.Node_JsonParseExpr:
		if content.JsonParseExpr.UniqueKeys || content.JsonParseExpr.Output != nil {
			refuseFeature("JSON() with options")
		}
		return castExplicitly(s, analyzeJSONValue(s, content.JsonParseExpr.Expr), ir.NewTyped(types.JSON))
	case *ast.Node_JsonScalarExpr:
		return buildCall(s, "to_json", resolveUnknown(s, analyzeExpr(s, content.JsonScalarExpr.Expr)))
	case *ast.Node_JsonFuncExpr:
		return analyzeJSONQuery(s, content.JsonFuncExpr)
	}
	return nil
}

// deriveJSONColumnName is deriveColumnName for the nodes of analyzeJSONSyntax.
func deriveJSONColumnName(node *ast.Node) string {
	switch content := node.GetNode().(type) {
	case *ast.Node_JsonObjectConstructor:
		return "json_object"
	case *ast.Node_JsonArrayConstructor:
		return "json_array"
	case *ast.Node_JsonArrayAgg:
		return "json_arrayagg"
	case *ast.Node_JsonObjectAgg:
		return "json_objectagg"
	case *ast.Node_JsonParseExpr:
		return "json"
	case *ast.Node_JsonScalarExpr:
		return "json_scalar"
	case *ast.Node_JsonFuncExpr:
		return strings.ToLower(strings.TrimSuffix(content.JsonFuncExpr.Op.String(), "_OP"))
	}
	return ""
}

func hasJSONFormat(format *ast.JsonFormat) bool {
	if format.GetEncoding() > ast.JsonEncoding_JS_ENC_DEFAULT {
		refuseFeature("ENCODING in FORMAT JSON")
	}
	return format.GetFormatType() > ast.JsonFormatType_JS_FORMAT_DEFAULT
}

func analyzeJSONValue(s *scope, node *ast.JsonValueExpr) ir.Expr {
	value := resolveUnknown(s, analyzeExpr(s, node.RawExpr))
	if hasJSONFormat(node.Format) && value.GetType().Type != types.JSONB {
		return castExplicitly(s, value, ir.NewTyped(types.JSON))
	}
	return value
}

// resolveJSONOutput returns the type that a constructor builds, and that of its result. output may be nil.
func resolveJSONOutput(s *scope, arguments []ir.Expr, output *ast.JsonOutput) (built *types.Type, result ir.Typed) {
	if built = types.JSON; output == nil {
		if slices.Contains(listTypes(arguments), types.JSONB) {
			built = types.JSONB
		}
		return built, ir.NewTyped(built)
	}
	hasJSONFormat(output.Returning.GetFormat())
	if result = resolveType(s, output.TypeName); result.Type == types.JSONB {
		built = types.JSONB
	} else if result.Type != types.JSON && result.Type != types.Text {
		refuseFeature("a JSON constructor that returns type %s", result.Type)
	}
	return built, result
}

func newHelperCall(helper *builtin.Function, result ir.Typed, arguments ...ir.Expr) *ir.Call {
	return &ir.Call{Typed: result, Function: helper, Arguments: arguments, IsHelper: true}
}

// buildJSONConstructor calls the function whose name is that of the built type followed by suffix.
func buildJSONConstructor(s *scope, suffix string, arguments []ir.Expr, output *ast.JsonOutput, omitsNull, needsUniqueKeys bool) ir.Expr {
	built, result := resolveJSONOutput(s, arguments, output)
	call := buildCall(s, built.Name+suffix, arguments...)
	if len(arguments) > 0 && (omitsNull || needsUniqueKeys) {
		options := []ir.Expr{newInteger(types.ObjectID, int64(call.Function.OID)), ir.NewBoolean(omitsNull), ir.NewBoolean(needsUniqueKeys)}
		call = newHelperCall(builtin.BuildJSON, call.Typed, append(options, call.Arguments...)...)
	}
	return castExplicitly(s, call, result)
}

func analyzeJSONAggregate(s *scope, suffix string, node *ast.JsonAggConstructor, omitsNull bool, arguments ...ir.Expr) ir.Expr {
	built, result := resolveJSONOutput(s, arguments, node.Output)
	if omitsNull {
		suffix += "_strict"
	}
	syntax := &ast.FuncCall{Args: make([]*ast.Node, len(arguments)), AggFilter: node.AggFilter, AggOrder: node.AggOrder, Over: node.Over, Location: node.Location}
	return castExplicitly(s, analyzeAggregate(s, syntax, buildCall(s, built.Name+suffix, arguments...)), result)
}

var jsonTypeKeywords = map[ast.JsonValueType]string{ast.JsonValueType_JS_TYPE_OBJECT: " OBJECT", ast.JsonValueType_JS_TYPE_ARRAY: " ARRAY", ast.JsonValueType_JS_TYPE_SCALAR: " SCALAR"}

func analyzeJSONPredicate(s *scope, node *ast.JsonIsPredicate) ir.Expr {
	operand, keywords := resolveUnknown(s, analyzeExpr(s, node.Expr)), "JSON"+jsonTypeKeywords[node.ItemType]
	if operandType := operand.GetType().Type.GetBase(); operandType == types.Bytea || hasJSONFormat(node.Format) {
		refuseFeature("IS JSON on bytea")
	} else if operandType != types.JSON && operandType != types.JSONB && operandType.Category != types.CategoryString {
		fail(sqlstate.DatatypeMismatch, "cannot use type %s in IS JSON predicate", operandType)
	}
	if node.UniqueKeys {
		keywords += " WITH UNIQUE KEYS"
	}
	text := ir.NewTyped(types.Text)
	return newHelperCall(builtin.TestJSON, ir.NewTyped(types.Bool), tryCoerce(s, operand, text, builtin.CastAssignment), &ir.Const{Typed: text, Value: query.NewText(keywords)})
}
