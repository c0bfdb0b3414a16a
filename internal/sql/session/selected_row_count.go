package session

import (
	"strconv"
	"strings"

	"quorate/internal/sql/syntax"
	"quorate/internal/sql/translate"
)

// executeRowChange is executeStatement. After a marker of package translate, changes() becomes the number of selected rows.
func (r *scriptRun) executeRowChange(statement *preparedStatement, sql string) (err error) {
	comments := getMarkers(sql)
	var rowCount int64
	var isCounted bool
	if _, suffix, found := strings.Cut(comments, translate.RowCountPrefix); found {
		digits, _, _ := strings.Cut(suffix, " ")
		rowCount, _ = strconv.ParseInt(digits, 10, 32)
		isCounted = rowCount > 0
	} else if strings.Contains(comments, translate.CountsSelectedRowsMarker) {
		if selection := formatSelection(sql); selection != "" {
			rowCount, err = r.countRows(selection)
			isCounted = true
		}
	}
	if err == nil {
		err = r.executeStatement(statement)
	}
	if err == nil && isCounted {
		counters := r.session.Counters()
		counters.Changes = rowCount
		r.session.SetCounters(counters)
	}
	return err
}

// formatSelection returns a query for the rows that the first statement of sql writes, or "" if there is none.
func formatSelection(sql string) string {
	sql, _ = syntax.CutStatement(sql)
	selectTarget := func(write *syntax.Write) string {
		selection := sql[:write.Verb.Start] + "SELECT 1 FROM "
		if write.Table.Schema.Kind == syntax.KindEnd { // In a query, a common table of the same name would hide the target.
			selection += "main."
		}
		return selection + write.Table.GetText(sql)
	}
	switch tree, _ := syntax.SQLite.Parse(sql); tree := tree.(type) {
	case *syntax.Delete:
		return selectTarget(&tree.Write) + sql[tree.Table.End:]
	case *syntax.Update:
		clauses := sql[tree.Assignments[len(tree.Assignments)-1].Value.End:]
		if sources, found := strings.CutPrefix(clauses, " FROM "); found {
			clauses = ", " + sources
		}
		return selectTarget(&tree.Write) + clauses
	case *syntax.Insert:
		if tree.Select != nil {
			return sql[:tree.Verb.Start] + "SELECT 1 FROM (" + tree.Select.GetText(sql) + ")"
		}
	}
	return ""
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
