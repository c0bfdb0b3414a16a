package analyze

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	tree "github.com/sqlc-dev/oliphant/ast"
)

// unreadFields lists, for each node type that the analyzer accepts, the fields that it may ignore: those that only
// PostgreSQL's own analysis sets, and positions.
var unreadFields = map[reflect.Type]string{
	reflect.TypeFor[tree.A_ArrayExpr]():           "ListStart ListEnd",
	reflect.TypeFor[tree.A_Const]():               "",
	reflect.TypeFor[tree.A_Expr]():                "RexprListStart RexprListEnd",
	reflect.TypeFor[tree.A_Indices]():             "",
	reflect.TypeFor[tree.A_Indirection]():         "",
	reflect.TypeFor[tree.Alias]():                 "",
	reflect.TypeFor[tree.BoolExpr]():              "Xpr",
	reflect.TypeFor[tree.BooleanTest]():           "Xpr",
	reflect.TypeFor[tree.CTECycleClause]():        "CycleMarkType CycleMarkTypmod CycleMarkCollation CycleMarkNeop",
	reflect.TypeFor[tree.CTESearchClause]():       "",
	reflect.TypeFor[tree.CaseExpr]():              "Xpr Casetype Casecollid",
	reflect.TypeFor[tree.CaseWhen]():              "Xpr",
	reflect.TypeFor[tree.CoalesceExpr]():          "Xpr Coalescetype Coalescecollid",
	reflect.TypeFor[tree.CollateClause]():         "",
	reflect.TypeFor[tree.ColumnRef]():             "",
	reflect.TypeFor[tree.CommonTableExpr]():       "Cterecursive Cterefcount Ctecolnames Ctecoltypes Ctecoltypmods Ctecolcollations",
	reflect.TypeFor[tree.DeleteStmt]():            "",
	reflect.TypeFor[tree.FuncCall]():              "",
	reflect.TypeFor[tree.GroupingFunc]():          "Xpr Refs Agglevelsup",
	reflect.TypeFor[tree.GroupingSet]():           "",
	reflect.TypeFor[tree.IndexElem]():             "Indexcolname",
	reflect.TypeFor[tree.InferClause]():           "",
	reflect.TypeFor[tree.InsertStmt]():            "",
	reflect.TypeFor[tree.JoinExpr]():              "Rtindex",
	reflect.TypeFor[tree.JsonArrayConstructor]():  "",
	reflect.TypeFor[tree.JsonAggConstructor]():    "",
	reflect.TypeFor[tree.JsonArgument]():          "",
	reflect.TypeFor[tree.JsonArrayAgg]():          "",
	reflect.TypeFor[tree.JsonBehavior]():          "Coerce",
	reflect.TypeFor[tree.JsonFuncExpr]():          "ColumnName",
	reflect.TypeFor[tree.JsonIsPredicate]():       "",
	reflect.TypeFor[tree.JsonObjectAgg]():         "",
	reflect.TypeFor[tree.JsonParseExpr]():         "",
	reflect.TypeFor[tree.JsonScalarExpr]():        "",
	reflect.TypeFor[tree.JsonTable]():             "",
	reflect.TypeFor[tree.JsonTableColumn]():       "",
	reflect.TypeFor[tree.JsonTablePathSpec]():     "NameLocation",
	reflect.TypeFor[tree.JsonKeyValue]():          "",
	reflect.TypeFor[tree.JsonObjectConstructor](): "",
	reflect.TypeFor[tree.JsonOutput]():            "",
	reflect.TypeFor[tree.JsonValueExpr]():         "FormattedExpr",
	reflect.TypeFor[tree.LockingClause]():         "",
	reflect.TypeFor[tree.MergeStmt]():             "",
	reflect.TypeFor[tree.MergeWhenClause]():       "",
	reflect.TypeFor[tree.MinMaxExpr]():            "Xpr Minmaxtype Minmaxcollid Inputcollid",
	reflect.TypeFor[tree.MultiAssignRef]():        "",
	reflect.TypeFor[tree.NamedArgExpr]():          "Xpr Argnumber",
	reflect.TypeFor[tree.NullTest]():              "Xpr Argisrow",
	reflect.TypeFor[tree.OnConflictClause]():      "",
	reflect.TypeFor[tree.ParamRef]():              "",
	reflect.TypeFor[tree.RangeFunction]():         "IsRowsfrom", // ROWS FROM (f()) is f().
	reflect.TypeFor[tree.RangeSubselect]():        "",
	reflect.TypeFor[tree.RangeVar]():              "Relpersistence",
	reflect.TypeFor[tree.ResTarget]():             "",
	reflect.TypeFor[tree.ReturningClause]():       "",
	reflect.TypeFor[tree.ReturningOption]():       "",
	reflect.TypeFor[tree.RowExpr]():               "Xpr RowTypeid Colnames",
	reflect.TypeFor[tree.SQLValueFunction]():      "Xpr Type",
	reflect.TypeFor[tree.SelectStmt]():            "",
	reflect.TypeFor[tree.SortBy]():                "",
	reflect.TypeFor[tree.SubLink]():               "Xpr SubLinkId",
	reflect.TypeFor[tree.TypeCast]():              "",
	reflect.TypeFor[tree.TypeName]():              "TypeOid Typemod",
	reflect.TypeFor[tree.UpdateStmt]():            "",
	reflect.TypeFor[tree.WindowDef]():             "",
	reflect.TypeFor[tree.WithClause]():            "",
}

// TestAnalyzerReadsEveryField fails when a release of the parser adds a field that the analyzer would ignore. It
// matches fields by name only, so a new field with the name of another node's field escapes it.
func TestAnalyzerReadsEveryField(t *testing.T) {
	paths, err := filepath.Glob("*.go")
	if err != nil {
		t.Fatal(err)
	}
	selectedNames := map[string]bool{}
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		for node := range ast.Preorder(file) {
			if selector, isSelector := node.(*ast.SelectorExpr); isSelector {
				selectedNames[strings.TrimPrefix(selector.Sel.Name, "Get")] = true
			}
		}
	}
	for nodeType, ignored := range unreadFields {
		for field := range nodeType.Fields() {
			if field.IsExported() && !selectedNames[field.Name] && !slices.Contains(strings.Fields(ignored), field.Name) {
				t.Errorf("the analyzer neither reads nor refuses %s.%s", nodeType.Name(), field.Name)
			}
		}
	}
}
