package feed

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/postgres/catalog"
	"quorate/internal/query"
	"quorate/internal/query/change"
	"quorate/internal/sql/btree"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/syntax"
)

// storedTable is a table in sqlite_schema.
type storedTable struct {
	name, sql string
	// root is 0 for a virtual table.
	root          uint32
	uniqueIndexes []string
}

// schema holds the tables of some databases in one version.
type schema struct {
	databases []string // Sorted.
	tables    []*table
	// catalog is nil, and catalogRoot 0, unless databases has a PostgreSQL database and the file a catalog.
	catalog     *catalog.Catalog
	catalogRoot uint32
	// layouts is keyed by the statements that determine a layout, so that the next schema parses only the new ones.
	layouts map[string]*layout
}

// schemaLoader reads a schema from the pages of file, which needs no SQLite connection.
type schemaLoader struct {
	*schema
	previous *schema
	file     *fileformat.File
	stored   []*storedTable
	// storedByName is keyed by the name in lower case.
	storedByName map[string]*storedTable
}

// loadSchema reuses parts of previous, which may be nil.
func loadSchema(file *fileformat.File, databases []string, previous *schema) (*schema, error) {
	l := schemaLoader{
		schema: &schema{databases: databases, layouts: map[string]*layout{}}, previous: cmp.Or(previous, &schema{}), file: file,
		storedByName: map[string]*storedTable{},
	}
	if file.Header == (fileformat.Page{}) {
		return l.schema, nil
	}
	err := l.readStoredTables()
	for index := 0; index < len(databases) && err == nil; index++ {
		if databases[index] == query.DefaultDatabase {
			err = l.addSQLiteTables()
		} else {
			err = l.addPostgresTables(databases[index])
		}
	}
	return l.schema, err
}

func (l *schemaLoader) readStoredTables() error {
	const typeField, nameField, tableField, rootField, sqlField = 0, 1, 2, 3, 4
	uniqueIndexes := map[string][]string{}
	err := l.file.VisitRows(0, func(rowid int64, record []byte) error {
		fields := btree.AppendValues(nil, record)
		if len(fields) <= sqlField {
			return fmt.Errorf("%w: row %d of sqlite_schema has %d fields", fileformat.ErrMalformed, rowid, len(fields))
		}
		tableName, sql := strings.ToLower(string(fields[tableField].Bytes())), string(fields[sqlField].Bytes())
		switch kind := string(fields[typeField].Bytes()); {
		case kind == "table":
			stored := &storedTable{name: string(fields[nameField].Bytes()), sql: sql, root: uint32(max(fields[rootField].Integer(), 1) - 1)}
			l.stored, l.storedByName[tableName] = append(l.stored, stored), stored
		case kind == "index" && strings.HasPrefix(sql, "CREATE UNIQUE"): // SQLite normalizes the start of a definition.
			uniqueIndexes[tableName] = append(uniqueIndexes[tableName], sql)
		}
		return nil
	})
	for name, stored := range l.storedByName {
		stored.uniqueIndexes = uniqueIndexes[name]
	}
	return err
}

// newTable returns a table without columns.
func (l *schemaLoader) newTable(definition change.Table, stored *storedTable) (_ *table, err error) {
	key := stored.sql + "\x00" + strings.Join(stored.uniqueIndexes, "\x00")
	if l.layouts[key] = l.previous.layouts[key]; l.layouts[key] == nil {
		if l.layouts[key], err = parseLayout(stored.sql, stored.uniqueIndexes); err != nil {
			return nil, fmt.Errorf("table %s: %w", definition.Name, err)
		}
	}
	return &table{Table: &definition, root: stored.root, storageName: stored.name, layout: l.layouts[key]}, nil
}

func (l *schemaLoader) addSQLiteTables() error {
	isShadow := map[string]bool{}
	for _, stored := range l.stored {
		if stored.root == 0 {
			for _, name := range syntax.ListShadowTables(stored.name, stored.sql) {
				isShadow[strings.ToLower(name)] = true
			}
		}
	}
	for _, stored := range l.stored {
		name, err := strings.ToLower(stored.name), error(nil)
		switch content := l.storedByName[name+"_content"]; {
		case isShadow[name] || strings.HasPrefix(name, "sqlite_") || catalog.IsReservedName(name):
		case stored.root != 0:
			err = l.addSQLiteTable(stored)
		case isShadow[name+"_content"] && content != nil:
			err = l.addFullTextTable(stored, content)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *schemaLoader) addSQLiteTable(stored *storedTable) error {
	added, err := l.newTable(change.Table{Database: query.DefaultDatabase, Name: stored.name}, stored)
	if err != nil {
		return err
	}
	columns := added.layout.columns
	if !slices.ContainsFunc(columns, func(column storedColumn) bool { return column.isKey }) {
		name := "rowid"
		for slices.ContainsFunc(columns, func(column storedColumn) bool { return strings.EqualFold(column.name, name) }) {
			name = "_" + name + "_"
		}
		added.addColumn(change.Column{Name: name, Type: "INTEGER", IsKey: true}, storedColumn{fieldIndex: rowidField})
	}
	for index, column := range columns {
		if column.fieldIndex != virtualField {
			added.addColumn(change.Column{Name: column.name, Number: index + 1, Type: column.declaredType, IsKey: column.isKey}, column)
		}
	}
	l.tables = append(l.tables, added)
	return nil
}

// addFullTextTable takes the rows of an FTS5 table from its content table, which has the rowid and then c0, c1 and so on. It omits a
// table that does not store all of its columns.
func (l *schemaLoader) addFullTextTable(stored, content *storedTable) error {
	added, err := l.newTable(change.Table{Database: query.DefaultDatabase, Name: stored.name}, content)
	if err != nil {
		return err
	}
	added.addColumn(change.Column{Name: "rowid", Type: "INTEGER", IsKey: true}, storedColumn{fieldIndex: rowidField})
	tokens := syntax.Tokenize(stored.sql)
	for index := 1; index+1 < len(tokens); index++ {
		if !tokens[index-1].IsAny("(", ",") || tokens[index+1].Is("=") {
			continue
		}
		number := len(added.Columns)
		if number >= len(added.layout.columns) || added.layout.columns[number].name != fmt.Sprint("c", number-1) {
			return nil
		}
		added.addColumn(change.Column{Name: tokens[index].Unquote(), Number: number}, added.layout.columns[number])
	}
	l.tables = append(l.tables, added)
	return nil
}
