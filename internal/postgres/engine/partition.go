package engine

import (
	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/query"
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
	return table.HasCheckedConstraints() || table.OID == e.Violations.conflicts.copiedTable
}
