package job

import (
	"errors"
	"fmt"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/btree"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/rowchange"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
)

// computeFormerEntry takes the values of listCapturedColumns. It returns nil if that row has no entry.
func (b *indexBuild) computeFormerEntry(image []query.Value) (entry []byte, err error) {
	if b.index.isPlain {
		return btree.AppendRecord(nil, image), nil
	}
	if b.evaluator == nil {
		if b.evaluator, err = b.newEntryEvaluator(&b.finder.file.Header, b.index); err != nil {
			return nil, err
		}
	}
	entry, err = b.evaluator.computeEntry(image)
	if _, isInvalid := errors.AsType[entryError](err); isInvalid { // No scan can have added an entry for such a row.
		return nil, nil
	}
	return entry, err
}

// entryEvaluator passes rows through an empty table, so that its affinities, collations and generated columns apply.
type entryEvaluator struct {
	session                         *session.Session
	insertRow, selectRow, deleteRow *sqlite.Statement
}

func (j *job) newEntryEvaluator(header *fileformat.Page, index *indexDefinition) (*entryEvaluator, error) {
	connection, err := j.openScratch(session.ModeWrite, newScratchPages(*header))
	if err != nil {
		return nil, err
	}
	var names []string
	for _, column := range index.listCapturedColumns() {
		if column == rowchange.RowidIndex {
			names = append(names, index.table.key[0].name)
		} else {
			names = append(names, syntax.QuoteIdentifier(index.table.columns[column].name))
		}
	}
	e, tableName := &entryEvaluator{session: connection}, index.table.quoteName()
	err = errors.Join(connection.Execute(index.table.sql), connection.Begin())
	for sql, statement := range map[string]**sqlite.Statement{
		fmt.Sprintf("INSERT OR FAIL INTO %s (%s) VALUES (?%s)", tableName, strings.Join(names, ", "), strings.Repeat(", ?", len(names)-1)): &e.insertRow,
		index.formatQuery("true"): &e.selectRow, "DELETE FROM " + tableName: &e.deleteRow,
	} {
		if err == nil {
			*statement, err = connection.Prepare(sql)
		}
	}
	if err != nil {
		connection.Close()
		return nil, err
	}
	return e, nil
}

func (e *entryEvaluator) computeEntry(image []query.Value) (record []byte, _ error) {
	err := bindValues(e.insertRow, image)
	if err == nil {
		err = e.insertRow.Execute()
	}
	if query.GetClass(err) == query.ClassSQL { // The scratch table does not behave like the real one.
		return nil, errUnsupported
	} else if err != nil {
		return nil, err
	}
	err = forEachEntry(e.session, e.selectRow, nil, func(entry []query.Value) { record = btree.AppendRecord(nil, entry) })
	if deleteError := e.deleteRow.Execute(); deleteError != nil {
		return nil, deleteError
	}
	return record, err
}
