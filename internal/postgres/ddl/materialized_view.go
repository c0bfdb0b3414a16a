package ddl

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/scan"
	"quorate/internal/sql/sqlstate"
)

// setMaterialization makes table, which is not in the catalog yet, a materialized view of source.
func setMaterialization(c *change, table *catalog.Relation, source *ir.Statement, skipsData bool) {
	table.Materialization, table.IsUnpopulated = storeQuery(c, table, source.Query), skipsData
	refuseIf(len(source.ParameterTypes) > 0 || table.IsUnlogged, "a materialized view that has parameters or is unlogged")
	refuseIf(c.Scope.IsTemporary(table) || c.usesTemporaryObject(table.Materialization), "a materialized view with temporary objects")
	refuseIf(slices.ContainsFunc(source.Query.With, func(common *ir.CommonTable) bool { return common.Write != nil }), "a materialized view with a write")
	checkStoredQuery(c, table)
}

// refreshMaterializedView never blocks a query, so CONCURRENTLY changes nothing.
func refreshMaterializedView(c *change, statement *ast.RefreshMatViewStmt) string {
	view := c.resolvePermittedRelation(statement.Relation, catalog.PrivilegeMaintain)
	switch {
	case view.Materialization == nil:
		fail(sqlstate.FeatureNotSupported, `"%s" is not a materialized view`, view.Name)
	case statement.Concurrent && view.IsUnpopulated:
		fail(sqlstate.FeatureNotSupported, "CONCURRENTLY cannot be used when the materialized view is not populated")
	case statement.Concurrent && statement.SkipData:
		fail(sqlstate.SyntaxError, "CONCURRENTLY and WITH NO DATA options cannot be used together")
	case statement.Concurrent && !slices.ContainsFunc(c.Scope.ListIndexes(view.OID), func(index *catalog.Relation) bool { return isPlainUniqueIndex(index.Index) }):
		fail(sqlstate.ObjectNotInPrerequisiteState, `cannot refresh materialized view "%s" concurrently`, c.Scope.QualifyName(view.Schema, view.Name))
	}
	rewriteTable(c, view.OID)
	c.work.truncatedTables[view.OID] = true
	if c.editRelation(view.OID, func(view *catalog.Relation) { view.IsUnpopulated = statement.SkipData }); !statement.SkipData {
		c.setInsert(view, checkResult(scan.Parse(view.Materialization.SQL)))
		c.result.InsertOwner = view.GetOwner()
	}
	return "REFRESH MATERIALIZED VIEW"
}
