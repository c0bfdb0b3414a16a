package procedural

import (
	"strings"

	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/scan"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// runDefinition runs a statement that is no query or write. Only the query of CREATE TABLE AS can read variables.
func (f *frame) runDefinition(sql string, node *ast.Node, stack variableStack) (rowCount int64, err error) {
	if node.GetVariableSetStmt() != nil {
		return f.runner.Host.RunDefinition(sql, node)
	}
	if f.runner.writeDepth > 0 && node.GetNotifyStmt() == nil && node.GetLockStmt() == nil {
		return 0, query.NewSQLError(sqlstate.FeatureNotSupported, "a definition in a BEFORE trigger, or in a trigger on TRUNCATE, is not supported")
	}
	if err := f.runner.beginWrite("a definition", true); err != nil {
		return 0, err
	}
	if creation := node.GetCreateTableAsStmt(); creation != nil {
		if rows, err := f.compileNode(creation.Query, stack, conversion{}); err != nil {
			return 0, err
		} else if len(rows.parameters) > 0 {
			return f.createTableFromRows(sql, creation, rows, stack)
		}
	}
	return f.runner.Host.RunDefinition(sql, node)
}

// createTableFromRows creates an empty table with the columns of rows, which was compiled before the table could hide another.
func (f *frame) createTableFromRows(sql string, creation *ast.CreateTableAsStmt, rows *site, stack variableStack) (rowCount int64, err error) {
	scope, name := f.getScope(), creation.Into.Rel
	schemaName := name.Schemaname
	if name.Relpersistence == "t" {
		schemaName = catalog.TemporarySchemaName
	}
	existing := scope.ResolveRelation(schemaName, name.Relname)
	if creation.Objtype != ast.ObjectType_OBJECT_TABLE || schemaName == "" && existing != nil && existing.Schema == scope.TemporarySchema {
		return 0, query.NewSQLError(sqlstate.FeatureNotSupported, "a variable in a materialized view, or in a table that a temporary one hides, is not supported")
	}
	targets := make([]string, len(rows.plan.Columns))
	for index, column := range rows.plan.Columns {
		targets[index] = "NULL::" + scope.FormatType(column.Type.OID, column.Modifier) + " AS " + types.QuoteIdentifier(column.Name)
	}
	empty := proto.CloneOf(creation)
	if empty.Query, err = scan.Parse("SELECT " + strings.Join(targets, ", ")); err != nil {
		return 0, err
	}
	empty.Into.SkipData = true
	if _, err = f.runner.Host.RunDefinition(sql, &ast.Node{Node: &ast.Node_CreateTableAsStmt{CreateTableAsStmt: empty}}); err != nil || creation.Into.SkipData {
		return 0, err
	}
	table := f.getScope().ResolveRelation(schemaName, name.Relname)
	if existing != nil && existing.OID == table.OID { // IF NOT EXISTS has skipped it.
		return 0, nil
	}
	set, err := f.runSite(rows, sql, stack)
	if err != nil {
		return 0, err
	}
	return f.runner.InsertRows(table, table.ListColumns(), func() ([]query.Value, error) { return set.takeRow(), nil })
}
