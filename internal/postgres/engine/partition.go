package engine

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// runCheckedCopy is runCopy with the rules that depend on the table. COPY into a partition writes its parent, and then
// checks the new rows.
func (e *Executor) runCheckedCopy(statement *ast.CopyStmt, results query.ResultWriter) (rowCount int64, err error) {
	if err := e.checkCopyTarget(statement); err != nil {
		return 0, err
	}
	scope := &e.names.scope
	partition := scope.ResolveRelation(statement.Relation.GetSchemaname(), statement.Relation.GetRelname())
	if !statement.IsFrom || partition.Bound == nil {
		return e.runCopy(statement, results)
	}
	parent := scope.GetStorageTable(partition)
	for _, column := range partition.ListColumns() {
		own, inherited := column.Default, parent.GetColumn(column.Number).Default
		isCopied := statement.Attlist == nil || slices.ContainsFunc(statement.Attlist, func(name *ast.Node) bool { return name.GetString_().GetSval() == column.Name })
		if !isCopied && !own.HasSameText(inherited) {
			return 0, query.NewSQLError(sqlstate.FeatureNotSupported, `COPY without column "%s", for which the partition has its own default, is not supported`, column.Name)
		}
	}
	statement.Relation = &ast.RangeVar{Schemaname: scope.FindSchemaByOID(parent.Schema).Name, Relname: parent.Name}
	e.Violations.conflicts.copiedTable = parent.OID
	defer func() { e.Violations.conflicts.copiedTable = 0 }()
	if rowCount, err = e.runCopy(statement, results); err != nil {
		return 0, err
	}
	return rowCount, e.getViolations().CheckMembership(e.QueryRow, partition, e.Violations.conflicts.changedRowids[parent.OID])
}

// checksChangedRows reports whether the statement must pass the rows of table through SQLite, so that they are recorded.
func (e *Executor) checksChangedRows(table *catalog.Relation) bool {
	return e.needsRowChecks(table) || table.OID == e.Violations.conflicts.copiedTable
}
