package ddl

import (
	"slices"
	"strings"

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
	node, err := scan.Parse(view.GetDefiningQuery().SQL)
	if err != nil {
		return nil, err
	}
	return analyze.AnalyzeStatement(analyze.Context{Scope: database.GetExpressionScope(view.GetDefiningQuery()), Types: values}, node)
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
	view.Query, view.Options, view.UsesInvoker = storeQuery(c, view, analyzed.Query), nil, false
	view.CheckOption = map[ast.ViewCheckOption]string{ast.ViewCheckOption_LOCAL_CHECK_OPTION: "LOCAL", ast.ViewCheckOption_CASCADED_CHECK_OPTION: "CASCADED"}[statement.WithCheckOption]
	applyViewOptions(view, statement.Options, false)
	refuseIf(former != nil && readsView(c, view.Query, view.OID, map[catalog.OID]bool{}), "a view that reads itself")
	c.putObject(view)
	checkStoredQuery(c, view)
	checkUpdatable(c, view)
	return "CREATE VIEW"
}

// applyViewOptions sets or resets options of view, which is not in the catalog or is a clone.
func applyViewOptions(view *catalog.Relation, nodes []*ast.Node, isReset bool) {
	for _, node := range nodes {
		option := node.GetDefElem()
		value := strings.ToLower(getOptionText(option))
		isOff := isReset || slices.Contains([]string{"false", "off", "0"}, value)
		view.Options = slices.DeleteFunc(view.Options, func(existing string) bool { return strings.HasPrefix(existing, option.Defname+"=") })
		switch {
		case option.Defname == "check_option" && isReset:
			view.CheckOption = ""
		case option.Defname == "check_option" && (value == "local" || value == "cascaded"):
			view.CheckOption = strings.ToUpper(value)
		case option.Defname == "security_invoker" || option.Defname == "security_barrier" && isOff:
			if view.UsesInvoker = option.Defname == "security_invoker" && !isOff || option.Defname != "security_invoker" && view.UsesInvoker; !isReset {
				view.Options = append(view.Options, option.Defname+"="+value)
			}
		case option.Defname == "security_barrier":
			refuse("a view with security_barrier")
		default:
			fail(sqlstate.InvalidParameterValue, `unrecognized parameter or value "%s"`, option.Defname)
		}
	}
}

// checkUpdatable applies to a view with a check option.
func checkUpdatable(c *change, view *catalog.Relation) {
	if view.CheckOption == "" {
		return
	}
	if _, err := analyze.AnalyzeStatement(c.getContext(), checkResult(scan.Parse("DELETE FROM "+c.Scope.QualifyName(view.Schema, view.Name)))); err != nil {
		fail(sqlstate.FeatureNotSupported, "WITH CHECK OPTION is supported only on automatically updatable views")
	}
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
