package translate

import (
	"fmt"
	"slices"
	"strings"

	"quorate/internal/sql/syntax"
)

// SQLite's row count omits the rows of a view, and the selected rows that a cascade deletes first.
const (
	// CountsSelectedRowsMarker starts a write whose row count is the number of rows that it selects.
	CountsSelectedRowsMarker = "/* quorate_counts_selected_rows */ "
	// RowCountPrefix starts a comment with the row count of the write that follows.
	RowCountPrefix = "/* quorate_row_count "
)

// formatRowCountMarker returns CountsSelectedRowsMarker if deletion needs it, and otherwise "". A separate
// count would be wrong after a volatile condition, or if a trigger skips a row with RAISE(IGNORE).
func (t *translator) formatRowCountMarker(target writeTarget, deletion *syntax.Delete) string {
	if target.relation.table == nil {
		return t.formatViewCountMarker(target, &deletion.Write, "DELETE", t.volatileCount == 0)
	}
	// RETURNING is accepted only if no cascade can delete a selected row.
	if deletion.Returning != nil || !containsName(t.cascadedNames, target.name) || t.volatileCount > 0 || t.selectsByKey(target, deletion.Where) ||
		target.relation.maySkipRows("DELETE") {
		return ""
	}
	return CountsSelectedRowsMarker
}

// formatViewCountMarker is formatRowCountMarker for a write to a view. isCountable is set if a query can select the same rows.
func (t *translator) formatViewCountMarker(target writeTarget, write *syntax.Write, event string, isCountable bool) string {
	if !isCountable || t.isSQLiteClient || t.isDefinition || write.Returning != nil || target.relation.GetViewDefinition() == "" ||
		target.relation.maySkipRows(event) || strings.Contains(strings.ToUpper(write.Verb.GetText(t.text)), "IGNORE") {
		return ""
	}
	return CountsSelectedRowsMarker
}

// formatInsertCountMarker is formatViewCountMarker for insert. The rows of VALUES need no query.
func (t *translator) formatInsertCountMarker(target writeTarget, insert *syntax.Insert) string {
	rowCount := 0
	if rows := insert.Select; rows == nil {
		rowCount = 1
	} else if len(rows.Cores) == 1 && rows.Limit == nil && rows.Offset == nil {
		rowCount = len(rows.Cores[0].Rows)
	}
	marker := t.formatViewCountMarker(target, &insert.Write, "INSERT", rowCount > 0 || t.volatileCount == 0)
	if marker == "" || rowCount == 0 {
		return marker
	}
	return fmt.Sprintf("%s%d */ ", RowCountPrefix, rowCount)
}

// maySkipRows reports whether a trigger of r on event has RAISE(IGNORE), or WHEN if r is a view.
func (r *Relation) maySkipRows(event string) bool {
	return slices.ContainsFunc(r.triggers, func(stored trigger) bool {
		tokens := syntax.Tokenize(stored.text)
		for index := 2; index < len(tokens); index++ {
			if tokens[index-2].Is("RAISE") && tokens[index].Is("IGNORE") {
				return stored.Event.Is(event)
			}
		}
		return r.table == nil && stored.When != nil && stored.Event.Is(event)
	})
}
