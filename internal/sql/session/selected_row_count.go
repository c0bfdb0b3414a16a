package session

import (
	"strings"

	"quorate/internal/sql/syntax"
	"quorate/internal/sql/translate"
)

// executeRowChange is executeStatement. For a DELETE with translate.CountsSelectedRowsMarker, changes() becomes
// the number of selected rows. SQLite would omit those that the cascade of another selected row has deleted first.
func (r *scriptRun) executeRowChange(statement *preparedStatement, sql string) error {
	if !strings.Contains(sql[:max(0, syntax.FindStatementStart(sql))], translate.CountsSelectedRowsMarker) {
		return r.executeStatement(statement)
	}
	sql, _ = syntax.CutStatement(sql)
	tree, _ := syntax.SQLite.Parse(sql)
	deletion, isDelete := tree.(*syntax.Delete)
	if !isDelete {
		return r.executeStatement(statement)
	}
	selection := "SELECT 1 FROM "
	if deletion.Table.Schema.Kind == syntax.KindEnd { // In a query, a common table of the same name would hide the target.
		selection += "main."
	}
	rowCount, err := r.countRows(sql[:deletion.Verb.Start] + selection + sql[deletion.Verb.End:])
	if err == nil {
		err = r.executeStatement(statement)
	}
	if err == nil {
		counters := r.session.Counters()
		counters.Changes = rowCount
		r.session.SetCounters(counters)
	}
	return err
}

// countRows returns the number of rows of the query sql, which has the placeholders of the running statement.
func (r *scriptRun) countRows(sql string) (int64, error) {
	statement, err := r.session.compileUncached("SELECT count(*) FROM (" + sql + ")")
	if err != nil {
		return 0, err
	}
	defer statement.release()
	parameters := binder{source: r.binder.source, hasNumbers: r.binder.hasNumbers}
	if err := parameters.bind(statement); err != nil {
		return 0, err
	}
	row, err := statement.Step()
	if row == nil {
		return 0, err
	}
	return row[0].Integer(), nil
}
