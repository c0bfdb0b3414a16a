package job

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/btree"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/rowchange"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/staged"
	"quorate/internal/sql/syntax"
)

// The values of the column cid of PRAGMA index_xinfo for a field that is no column.
const rowidField, expressionField = -1, -2

// indexDefinition says how the entries of an index derive from the rows of its table. SQLite computes their values.
type indexDefinition struct {
	staged.Definition
	table *table
	order btree.Order
	// uniqueOrder is the start of order in which entries must differ. It is empty unless the index is unique.
	uniqueOrder btree.Order
	// fieldColumns holds the index in table.columns of each field, or rowidField or expressionField.
	fieldColumns []int
	// selection, source and condition are the clauses of the query that yields the entries.
	selection, source, condition string
	// isPlain says that every row has an entry, which consists of stored columns.
	isPlain bool
	// isRewrite marks the result of defineRewrite, which has no fieldColumns.
	isRewrite bool
}

// defineIndex has SQLite check an index of table in a scratch schema. A new index needs no name, and that of a
// constraint has no SQL. defineIndex returns errUnsupported if only SQLite's own build would have the right result.
func (j *job) defineIndex(header *fileformat.Page, table, index staged.Definition) (*indexDefinition, error) {
	connection, err := j.openScratch(session.ModeWrite, newScratchPages(*header))
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	d := &indexDefinition{Definition: index, condition: "true", isPlain: true}
	if err = connection.Execute(table.SQL); err == nil && index.SQL != "" {
		if err = connection.Execute(index.SQL); err == nil {
			err = connection.ForEachRow("SELECT name, sql FROM sqlite_schema WHERE type = 'index' AND sql NOT NULL", func(row []query.Value) error {
				d.Definition = staged.Definition{Name: getText(row[0]), SQL: getText(row[1])}
				return nil
			})
		}
	}
	if err == nil {
		d.table, err = describeTable(connection, table.Name)
	}
	if err == nil {
		err = d.loadFields(connection)
	}
	if query.GetClass(err) == query.ClassSQL { // The index may depend on an earlier statement of the command.
		return nil, errUnsupported
	}
	return d, err
}

func (d *indexDefinition) loadFields(connection *session.Session) error {
	tree, err := syntax.SQLite.Parse(d.SQL)
	parsed, _ := tree.(*syntax.CreateIndex)
	if parsed == nil && d.SQL != "" {
		return query.NewError(query.ClassLimit, "parse the definition of index %.64q: %v", d.Name, err)
	}
	// SQLite refuses these modifiers of a time in an index, but not in a query.
	if slices.ContainsFunc(syntax.Tokenize(d.SQL), func(token syntax.Token) bool {
		return token.IsString() && containsName([]string{"localtime", "utc"}, token.Unquote())
	}) {
		return errUnsupported
	}
	if parsed != nil && parsed.Where != nil {
		d.condition, d.isPlain = "("+parsed.Where.GetText(d.SQL)+")", false
	}
	var values []string
	tableName := syntax.QuoteString(d.table.name)
	err = connection.ForEachRow(fmt.Sprintf(`SELECT cid, coll, "desc", key AND "unique" FROM pragma_index_list(%s) l, pragma_index_xinfo(l.name)
		WHERE l.name = %s ORDER BY seqno`, tableName, syntax.QuoteString(d.Name)), func(row []query.Value) error {
		column := int(row[0].Integer())
		switch column {
		case expressionField:
			values, d.isPlain = append(values, parsed.Columns[len(values)].Expression.GetText(d.SQL)), false
		case rowidField:
			values = append(values, d.table.key[0].name)
		default:
			values, d.isPlain = append(values, syntax.QuoteIdentifier(d.table.columns[column].name)), d.isPlain && !d.table.columns[column].isGenerated
		}
		d.fieldColumns, d.order = append(d.fieldColumns, column), append(d.order, btree.NewField(getText(row[1]), row[2].Integer() != 0))
		if row[3].Integer() != 0 {
			d.uniqueOrder = d.order
		}
		return nil
	})
	if d.selection = strings.Join(values, ", "); err != nil {
		return err
	}
	if d.source, err = formatTableSource(connection, d.table); err != nil {
		return err
	}
	statement, err := connection.Prepare(d.formatQuery("true"))
	if err == nil {
		statement.Close()
	}
	return err
}

// formatTableSource returns a FROM clause that uses no index, because those of a scratch schema are empty.
func formatTableSource(connection *session.Session, source *table) (clause string, _ error) {
	clause = source.quoteName() + " NOT INDEXED"
	if !source.isWithoutRowid {
		return clause, nil
	}
	err := connection.ForEachRow("SELECT name FROM pragma_index_list("+syntax.QuoteString(source.name)+") WHERE origin = 'pk'", func(row []query.Value) error {
		clause = source.quoteName() + " INDEXED BY " + syntax.QuoteIdentifier(getText(row[0]))
		return nil
	})
	return clause, err
}

// formatQuery returns the query for the entries of the rows that satisfy keyCondition.
func (d *indexDefinition) formatQuery(keyCondition string) string {
	return fmt.Sprintf("SELECT %s FROM %s WHERE %s AND %s", d.selection, d.source, keyCondition, d.condition)
}

// listCapturedColumns returns the columns from which the entry of a row can be computed, for rowchange.Capture.
func (d *indexDefinition) listCapturedColumns() (columns []int) {
	if d.isPlain {
		return d.fieldColumns
	}
	if !d.table.isWithoutRowid {
		columns = append(columns, rowchange.RowidIndex)
	}
	for index, candidate := range d.table.columns {
		if isRowid := !d.table.isWithoutRowid && slices.Contains(d.table.keyNames, candidate.name); !candidate.isGenerated && !isRowid {
			columns = append(columns, index)
		}
	}
	return columns
}

// getRowKey returns the key of the row that has entry.
func (d *indexDefinition) getRowKey(entry []byte) (key []query.Value) {
	values := btree.AppendValues(nil, entry)
	for _, part := range d.table.key {
		key = append(key, values[slices.Index(d.fieldColumns, part.index)])
	}
	return key
}

// areDuplicates reports whether two entries cannot both be in the index.
func (d *indexDefinition) areDuplicates(first, second []byte) bool {
	return len(d.uniqueOrder) > 0 && d.uniqueOrder.Compare(first, second) == 0 && !d.uniqueOrder.HasNull(first)
}

// entryError is the failure to add an index entry for a row, such as a duplicate key or malformed JSON.
type entryError struct{ failure *query.Error }

func (e entryError) Error() string { return e.failure.Message }

func markEntryError(err error) error {
	const primaryCodeMask = 0xff
	if failure, found := errors.AsType[*query.Error](err); found && failure.Class == query.ClassSQL && failure.SQLiteCode&primaryCodeMask != sqlite.CodeCorrupt {
		return entryError{failure}
	}
	return err
}

// newDuplicateError returns the error of SQLite's own build.
func (d *indexDefinition) newDuplicateError() entryError {
	const codeUnique = 2067
	keyColumns, subject := d.fieldColumns[:len(d.uniqueOrder)], "index "+syntax.QuoteString(d.Name)
	if !slices.Contains(keyColumns, expressionField) {
		names := make([]string, len(keyColumns))
		for position, column := range keyColumns {
			names[position] = d.table.name + "." + d.table.columns[column].name
		}
		subject = strings.Join(names, ", ")
	}
	return entryError{&query.Error{Class: query.ClassSQL, SQLiteCode: codeUnique, Message: "UNIQUE constraint failed: " + subject}}
}

// forEachEntry passes to visit the rows of a query from formatQuery.
func forEachEntry(connection *session.Session, statement *sqlite.Statement, parameters []query.Value, visit func(entry []query.Value)) error {
	defer statement.Reset()
	connection.ForgetTime()
	for err := bindValues(statement, parameters); ; {
		var entry []query.Value
		if err == nil {
			entry, err = statement.Step()
		}
		switch {
		case entry != nil:
			visit(entry)
		case connection.HasReadTime(): // SQLite refuses the time 'now' in an index, but not in a query.
			return errUnsupported
		default:
			return markEntryError(err)
		}
	}
}

// entryFinder looks up the entry of one row.
type entryFinder struct {
	*tableReader
	statement *sqlite.Statement
}

func (j *job) newEntryFinder(table *scratchTable, index *indexDefinition) (*entryFinder, error) {
	reader, err := j.newTableReader(table)
	if err != nil {
		return nil, err
	}
	statement, err := reader.session.Prepare(index.formatQuery(index.table.key.formatComparison(index.table.name, "=", 1)))
	if err != nil {
		reader.close()
		return nil, err
	}
	return &entryFinder{reader, statement}, nil
}

// findEntry returns nil if the selected version has no such row, or if the row has no entry.
func (f *entryFinder) findEntry(key []query.Value) (record []byte, _ error) {
	err := forEachEntry(f.session, f.statement, key, func(entry []query.Value) { record = btree.AppendRecord(nil, entry) })
	return record, err
}

// checkDuplicates fails if the rows of two entries have the same unique key in the selected version.
func (f *entryFinder) checkDuplicates(index *indexDefinition, first, second []byte) (err error) {
	entries := [][]byte{first, second}
	for position, entry := range entries {
		if entries[position], err = f.findEntry(index.getRowKey(entry)); entries[position] == nil || err != nil {
			return err
		}
	}
	if index.areDuplicates(entries[0], entries[1]) && index.order.Compare(entries[0], entries[1]) != 0 {
		return index.newDuplicateError()
	}
	return nil
}
