package job

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/bits-and-blooms/bitset"

	"quorate/internal/query"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/rowid"
	"quorate/internal/sql/session"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/writer"
)

// maxSequencePageCount limits what the final step reads to merge rowid.SequenceTable by rows.
const maxSequencePageCount = 64

// namesSequenceTable finds every use by a client's SQL. The authorizer does not report "INSERT ... SELECT *".
func namesSequenceTable(sql string) bool {
	prefix, suffix, _ := strings.Cut(rowid.SequenceTable, "_")
	for start := 0; ; {
		index := strings.IndexByte(sql[start:], '_')
		if index < 0 {
			return false
		}
		index, start = start+index, start+index+1
		if index >= len(prefix) && len(sql)-start >= len(suffix) && strings.EqualFold(sql[index-len(prefix):start+len(suffix)], rowid.SequenceTable) {
			return true
		}
	}
}

// listExecutedSQL yields the statements of command in SQLite's dialect, except those whose rows are applied instead.
func listExecutedSQL(command *writer.Command) iter.Seq[string] {
	return func(yield func(string) bool) {
		for index := range command.Request.Statements {
			statement := &command.Request.Statements[index]
			isApplied := index < len(command.Observations) &&
				(command.Observations[index].Repetition == writer.RepeatChanges || command.Observations[index].Repetition == writer.RepeatInsertion)
			if !isApplied && !statement.IsPostgres() && !yield(statement.SQL) {
				return
			}
		}
	}
}

// sequenceRow is a row of rowid.SequenceTable, with its values as SQL literals.
type sequenceRow struct {
	rowid     int64
	name, seq string
}

// sequenceMerge validates and merges rowid.SequenceTable by rows, because unrelated tables share its pages.
type sequenceMerge struct {
	root uint32
	// pages holds the b-tree in the base of the workspace.
	pages               bitset.BitSet
	baseRows, finalRows []sequenceRow
	// hasSamePages is false if the b-tree has gained or lost a page, so that apply cannot keep the freelist right.
	hasSamePages bool
}

func readSequenceRows(connection *session.Session) (rows []sequenceRow, err error) {
	err = connection.ForEachRow("SELECT rowid, quote(name), quote(seq) FROM "+rowid.SequenceTable, func(row []query.Value) error {
		rows = append(rows, sequenceRow{row[0].Integer(), getText(row[1]), getText(row[2])})
		return nil
	})
	return rows, err
}

// newSequenceMerge returns nil if the table does not exist, is large, or command may use the rows of other
// tables than it writes. Otherwise it adds the pages of the table to w.unmerged.
func newSequenceMerge(w *workspace, connection *session.Session, command *writer.Command) (*sequenceMerge, error) {
	for sql := range listExecutedSQL(command) {
		if namesSequenceTable(sql) {
			return nil, nil
		}
	}
	root, err := connection.QueryInteger(fmt.Sprintf(`SELECT rootpage - 1 FROM sqlite_schema WHERE name = '%[1]s' AND NOT EXISTS
		(SELECT 1 FROM sqlite_schema WHERE name <> '%[1]s' AND instr(lower(sql), '%[1]s'))`, rowid.SequenceTable))
	if root == 0 || err != nil {
		return nil, err
	}
	m := &sequenceMerge{root: uint32(root)}
	if err := w.base.AddTreesTo(&m.pages, []fileformat.Reference{{Number: m.root}}); err != nil || m.pages.Count() > maxSequencePageCount {
		return nil, err
	}
	w.unmerged.InPlaceUnion(&m.pages)
	m.baseRows, err = readSequenceRows(connection)
	return m, err
}

// readChanges follows the commit on w.
func (m *sequenceMerge) readChanges(w *workspace, connection *session.Session) error {
	file, err := fileformat.Open(w)
	if err != nil {
		return err
	}
	var pages bitset.BitSet
	if err := file.AddTreesTo(&pages, []fileformat.Reference{{Number: m.root}}); err != nil {
		return err
	}
	m.hasSamePages = pages.SymmetricDifferenceCardinality(&m.pages) == 0
	m.finalRows, err = readSequenceRows(connection)
	return err
}

// listSequenceEdits returns the statements that turn oldRows into newRows, with their rowids.
func listSequenceEdits(oldRows, newRows []sequenceRow) (edits []string) {
	remaining := map[int64]sequenceRow{}
	for _, row := range oldRows {
		remaining[row.rowid] = row
	}
	for _, row := range newRows {
		if remaining[row.rowid] != row {
			edits = append(edits, fmt.Sprintf("REPLACE INTO %s (rowid, name, seq) VALUES (%d, %s, %s)", rowid.SequenceTable, row.rowid, row.name, row.seq))
		}
		delete(remaining, row.rowid)
	}
	for _, key := range slices.Sorted(maps.Keys(remaining)) {
		edits = append(edits, fmt.Sprintf("DELETE FROM %s WHERE rowid = %d", rowid.SequenceTable, key))
	}
	return edits
}

// listEdits returns the statements that turn baseRows into finalRows, and the names in the rows that they change.
func (m *sequenceMerge) listEdits() (edits []string, names map[string]bool) {
	names = map[string]bool{}
	remaining := map[int64]sequenceRow{}
	for _, row := range m.baseRows {
		remaining[row.rowid] = row
	}
	for _, row := range m.finalRows {
		base, found := remaining[row.rowid]
		delete(remaining, row.rowid)
		if !found { // Another write may have taken the rowid.
			edits, names[row.name] = append(edits, fmt.Sprintf("INSERT INTO %s VALUES (%s, %s)", rowid.SequenceTable, row.name, row.seq)), true
		} else if base != row {
			edits = append(edits, fmt.Sprintf("UPDATE %s SET name = %s, seq = %s WHERE rowid = %d", rowid.SequenceTable, row.name, row.seq, row.rowid))
			names[base.name], names[row.name] = true, true
		}
	}
	for _, key := range slices.Sorted(maps.Keys(remaining)) {
		edits, names[remaining[key].name] = append(edits, fmt.Sprintf("DELETE FROM %s WHERE rowid = %d", rowid.SequenceTable, key)), true
	}
	return edits, names
}

// apply stores the changed rows in head. It returns errConflict, and changes nothing, if another write has
// changed one of them, or the row of one of writtenTables. update, unless it is nil, commits together with them.
func (m *sequenceMerge) apply(head *writer.Head, writtenTables map[string]bool, update writer.JobUpdate) error {
	edits, names := m.listEdits()
	for table := range writtenTables {
		names[syntax.QuoteString(table)] = true
	}
	isUnrelated := func(row sequenceRow) bool { return !names[row.name] }
	return head.RunInternalTransaction(update, func(connection *session.Session) error {
		rows, err := readSequenceRows(connection)
		if err != nil {
			return err
		}
		if !slices.Equal(slices.DeleteFunc(rows, isUnrelated), slices.DeleteFunc(slices.Clone(m.baseRows), isUnrelated)) {
			return errConflict
		}
		if len(edits) == 0 {
			return nil
		}
		return connection.Execute(strings.Join(edits, "; "))
	})
}
