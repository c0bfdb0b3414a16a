package job

import (
	"fmt"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/rowchange"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
	"quorate/internal/storage/pagestore"
)

// rowReader reads rows by their keys from versions that have one schema.
type rowReader struct {
	connection *database.Connection
	// tables belongs to tablesSession.
	tables        map[string]*keyedReader
	tablesSession *session.Session
}

// attach pins version until detach.
func (r *rowReader) attach(version *pagestore.Version) error {
	version.Retain()
	return r.connection.Attach(version)
}

func (r *rowReader) detach() { r.connection.Detach() }

func (r *rowReader) close() { closeConnection(r.connection) }

func (r *rowReader) getTable(name string) (_ *keyedReader, err error) {
	if r.tablesSession != r.connection.Session { // Closing a session has freed its statements.
		r.tables, r.tablesSession = map[string]*keyedReader{}, r.connection.Session
	}
	if r.tables[name] == nil {
		r.tables[name], err = newKeyedReader(r.tablesSession, name)
	}
	return r.tables[name], err
}

// keyedReader reads the rows of one table in the form of rowchange.Recorder.NewStoredChange.
type keyedReader struct {
	*table
	layout    *rowchange.Layout
	statement *sqlite.Statement
}

func newKeyedReader(connection *session.Session, name string) (*keyedReader, error) {
	described, err := describeTable(connection, name)
	if err != nil {
		return nil, err
	}
	layout, err := connection.Changes.GetLayout(connection.Changes.GetTable(name))
	if err != nil {
		return nil, err
	}
	columns := make([]string, len(layout.Columns))
	for index, column := range layout.Columns {
		if columns[index] = syntax.QuoteWithBackticks(column.Name); column.IsGenerated {
			columns[index] = "NULL"
		}
	}
	statement, err := connection.Prepare(fmt.Sprintf("SELECT %s FROM %s WHERE %s",
		strings.Join(columns, ", "), described.quoteName(), described.key.formatComparison(name, "=", 1)))
	if err != nil {
		return nil, err
	}
	return &keyedReader{described, layout, statement}, nil
}

// readRow returns a copy of the row with key, or nil.
func (t *keyedReader) readRow(key []query.Value) ([]query.Value, error) {
	defer t.statement.Reset()
	if err := bindValues(t.statement, key); err != nil {
		return nil, err
	}
	row, err := t.statement.Step()
	if row == nil {
		return nil, err
	}
	return cloneValues(row), nil
}

// getKey returns the key of row as the table stores it, or nil if row is.
func (t *keyedReader) getKey(row []query.Value) (key []query.Value) {
	for index := 0; index < len(t.layout.RowKey) && row != nil; index++ {
		key = append(key, row[t.layout.RowKey[index]])
	}
	return key
}
