package analyze

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
)

func analyzeJSONObject(s *scope, node *ast.JsonObjectConstructor) ir.Expr {
	if node.AbsentOnNull || node.Unique {
		refuseFeature("JSON_OBJECT with ABSENT ON NULL or WITH UNIQUE KEYS")
	}
	var arguments []ir.Expr
	for _, member := range node.Exprs {
		pair := member.GetJsonKeyValue()
		arguments = append(arguments, analyzeExpr(s, pair.Key), analyzeJSONValue(s, pair.Value))
	}
	return buildJSONConstructor(s, "_build_object", arguments, node.Output)
}

func analyzeJSONArray(s *scope, node *ast.JsonArrayConstructor) ir.Expr {
	if node.AbsentOnNull && len(node.Exprs) > 0 {
		refuseFeature("JSON_ARRAY without NULL ON NULL")
	}
	var arguments []ir.Expr
	for _, element := range node.Exprs {
		arguments = append(arguments, analyzeJSONValue(s, element.GetJsonValueExpr()))
	}
	return buildJSONConstructor(s, "_build_array", arguments, node.Output)
}

func checkJSONFormat(format *ast.JsonFormat) {
	if format.GetFormatType() > ast.JsonFormatType_JS_FORMAT_DEFAULT {
		refuseFeature("FORMAT JSON")
	}
}

func analyzeJSONValue(s *scope, node *ast.JsonValueExpr) ir.Expr {
	checkJSONFormat(node.Format)
	return analyzeExpr(s, node.RawExpr)
}

// buildJSONConstructor calls the function whose name is that of the result type followed by suffix. output may be nil.
func buildJSONConstructor(s *scope, suffix string, arguments []ir.Expr, output *ast.JsonOutput) ir.Expr {
	resultType := types.JSON
	if output != nil {
		checkJSONFormat(output.Returning.GetFormat())
		if resultType = resolveType(s, output.TypeName).Type; resultType != types.JSON && resultType != types.JSONB {
			refuseFeature("a JSON constructor that returns type %s", resultType)
		}
	} else if slices.Contains(listTypes(arguments), types.JSONB) {
		resultType = types.JSONB
	}
	return buildCall(s, resultType.Name+suffix, arguments...)
}
