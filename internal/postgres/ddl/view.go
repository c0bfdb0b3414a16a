package ddl

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/analyze"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/scan"
	"quorate/internal/postgres/types"
	"quorate/internal/sql/sqlstate"
)

// LoadView analyzes the stored query of view.
func LoadView(database *catalog.Database, values *types.Context, view *catalog.Relation) (*ir.Statement, error) {
	node, err := scan.Parse(view.Query.SQL)
	if err != nil {
		return nil, err
	}
	return analyze.AnalyzeStatement(analyze.Context{Scope: database.GetExpressionScope(view.Query), Types: values}, node)
}

// ListColumnNames returns the names of the columns of view.
func ListColumnNames(view *catalog.Relation) (names []string) {
	for _, column := range view.Columns {
		names = append(names, column.Name)
	}
	return names
}

func storeQuery(c *change, view *catalog.Relation, source *ir.Query) *catalog.Expression {
	printed := checkResult(c.getPrinter().FormatQuery(source, ListColumnNames(view)))
	return &catalog.Expression{SQL: printed.SQL, References: printed.References}
}

func createView(c *change, statement *ast.ViewStmt) string {
	refuseIf(statement.WithCheckOption > ast.ViewCheckOption_NO_CHECK_OPTION, "WITH CHECK OPTION")
	refuseIf(len(statement.Options) > 0, "an option of a view")
	analyzed := checkResult(analyze.AnalyzeStatement(c.getContext(), statement.Query))
	if len(analyzed.ParameterTypes) > 0 {
		fail(sqlstate.UndefinedParameter, "there is no parameter $1")
	}
	var view *catalog.Relation
	name := statement.View
	if name.Relpersistence == persistenceUnlogged {
		fail(sqlstate.SyntaxError, "views cannot be unlogged because they do not have storage")
	}
	if name.Relpersistence != persistenceTemporary && c.usesTemporaryObject(storeQuery(c, &catalog.Relation{}, analyzed.Query)) {
		name = &ast.RangeVar{Catalogname: name.Catalogname, Schemaname: name.Schemaname, Relname: name.Relname, Relpersistence: persistenceTemporary}
		c.addNotice(sqlstate.SuccessfulCompletion, `view "%s" will be a temporary view`, name.Relname)
	}
	former := c.Scope.FindRelation(c.resolveCreationSchema(name), name.Relname)
	if former != nil && statement.Replace {
		c.requireOwner(former)
		view = checkKind(former, catalog.KindView).Clone()
		view.Columns = nil
	} else {
		view = c.newRelation(name, catalog.KindView, false)
	}
	if addQueryColumns(view, analyzed.Query, listStrings(statement.Aliases)); former != nil {
		checkReplacedColumns(c, former, view)
	}
	view.Query = storeQuery(c, view, analyzed.Query)
	refuseIf(former != nil && readsView(c, view.Query, view.OID, map[catalog.OID]bool{}), "a view that reads itself")
	c.putObject(view)
	checkStoredQuery(c, view)
	return "CREATE VIEW"
}

func readsView(c *change, source *catalog.Expression, view catalog.OID, isVisited map[catalog.OID]bool) bool {
	return slices.ContainsFunc(source.References, func(reference catalog.Reference) bool {
		relation := c.getRelation(reference.OID)
		if relation == nil || relation.Query == nil || isVisited[relation.OID] {
			return false
		}
		isVisited[relation.OID] = true
		return relation.OID == view || readsView(c, relation.Query, view, isVisited)
	})
}

// checkStoredQuery refuses a view whose stored text does not yield its columns again.
func checkStoredQuery(c *change, view *catalog.Relation) {
	reloaded, err := LoadView(c.Scope.Database, c.Values, view)
	if err != nil {
		fail(sqlstate.FeatureNotSupported, `the query of view "%s" cannot be stored: %v`, view.Name, err)
	}
	hasSameTypes := slices.EqualFunc(reloaded.Query.Columns, view.Columns, func(left ir.Column, right catalog.Column) bool { return left.Type.OID == right.Type })
	if !hasSameTypes {
		fail(sqlstate.FeatureNotSupported, `the query of view "%s" cannot be stored: its column types would change`, view.Name)
	}
}

func checkReplacedColumns(c *change, former, view *catalog.Relation) {
	if len(view.Columns) < len(former.Columns) {
		fail(sqlstate.InvalidTableDefinition, "cannot drop columns from view")
	}
	for index, old := range former.Columns {
		switch column := &view.Columns[index]; {
		case column.Name != old.Name:
			fail(sqlstate.InvalidTableDefinition, `cannot change name of view column "%s" to "%s"`, old.Name, column.Name)
		case column.Type != old.Type || column.Modifier != old.Modifier:
			fail(sqlstate.InvalidTableDefinition, `cannot change data type of view column "%s" from %s to %s`,
				old.Name, c.Scope.FormatType(old.Type, old.Modifier), c.Scope.FormatType(column.Type, column.Modifier))
		default:
			column.Comment, column.ACL = old.Comment, old.ACL
		}
	}
}
