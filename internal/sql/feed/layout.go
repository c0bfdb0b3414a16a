package feed

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"quorate/internal/query"
	"quorate/internal/sql/btree"
	"quorate/internal/sql/syntax"
)

// The values of storedColumn.fieldIndex for a column that no field holds.
const rowidField, virtualField = -1, -2

// storedColumn is a column of a table's definition in SQLite's dialect.
type storedColumn struct {
	name, declaredType string
	fieldIndex         int
	// encodedFill is change.Column.EncodedFill.
	encodedFill   string
	isReal, isKey bool
	isGenerated   bool
	// isUnique says that a unique index depends on the column.
	isUnique bool
}

// layout says where a table's records hold its columns. It is immutable.
type layout struct {
	columns []storedColumn
	// keyFieldCount is 0 for a table with a rowid.
	keyFieldCount int
}

// parseLayout takes the statements in sqlite_schema for a table and its unique indexes.
func parseLayout(tableSQL string, uniqueIndexes []string) (*layout, error) {
	tree, err := syntax.SQLite.Parse(tableSQL)
	table, isTable := tree.(*syntax.CreateTable)
	if !isTable {
		return nil, fmt.Errorf("parse the definition %.100q: %w", tableSQL, err)
	}
	var uniqueNames []string
	for _, sql := range uniqueIndexes {
		tree, err := syntax.SQLite.Parse(sql)
		index, isIndex := tree.(*syntax.CreateIndex)
		if !isIndex {
			return nil, fmt.Errorf("parse the definition %.100q: %w", sql, err)
		}
		for _, term := range index.Columns {
			uniqueNames = term.Expression.AppendColumnNames(uniqueNames)
			uniqueNames = append(uniqueNames, term.Expression.Token.Unquote()) // SQLite takes a string for a name here.
		}
		uniqueNames = index.Where.AppendColumnNames(uniqueNames)
	}
	parsed, keyFields := &layout{}, listKeyFields(table, tableSQL)
	if table.WithoutRowid {
		parsed.keyFieldCount = len(keyFields)
	}
	fieldCount, dependsOnVirtual := parsed.keyFieldCount, false
	for _, column := range table.Columns {
		stored := storedColumn{
			name: column.Name.Unquote(), declaredType: column.Type.GetText(tableSQL), isKey: column.IsPrimaryKey, isGenerated: column.Generated != nil,
		}
		stored.isReal = hasRealAffinity(stored.declaredType)
		stored.isUnique = column.IsPrimaryKey || column.IsInUniqueKey || slices.ContainsFunc(uniqueNames, func(name string) bool { return strings.EqualFold(name, stored.name) })
		switch {
		case column.IsPrimaryKey && table.WithoutRowid:
			stored.fieldIndex = slices.Index(keyFields, column)
		case column.IsPrimaryKey && len(keyFields) == 1 && !column.IsDescending && strings.EqualFold(strings.Trim(stored.declaredType, "\"'`[]"), "INTEGER"):
			stored.fieldIndex = rowidField
			fieldCount++
		case column.Generated != nil && !strings.EqualFold(column.Storage.GetText(tableSQL), "STORED"):
			stored.fieldIndex, dependsOnVirtual = virtualField, dependsOnVirtual || stored.isUnique
		default:
			stored.fieldIndex = fieldCount
			fieldCount++
		}
		if column.Default != nil {
			if stored.encodedFill, err = computeFill(stored.declaredType, column.Default.GetText(tableSQL), table.IsStrict); err != nil {
				return nil, fmt.Errorf("evaluate the default of column %s: %w", stored.name, err)
			}
		}
		parsed.columns = append(parsed.columns, stored)
	}
	for index := range parsed.columns {
		parsed.columns[index].isUnique = parsed.columns[index].isUnique || dependsOnVirtual
	}
	return parsed, nil
}

// listKeyFields returns the columns of the primary key in order. Without a rowid, a column is stored once for each of its collations.
func listKeyFields(table *syntax.CreateTable, sql string) (fields []*syntax.ColumnDefinition) {
	tokens := syntax.Tokenize(sql)
	start := slices.IndexFunc(tokens, func(token syntax.Token) bool { return token.Is("PRIMARY") })
	if start < 0 || !tokens[start+2].Is("(") {
		return slices.DeleteFunc(slices.Clone(table.Columns), func(column *syntax.ColumnDefinition) bool { return !column.IsPrimaryKey })
	}
	var column *syntax.ColumnDefinition
	collation, seen := "", map[string]bool{}
	for index, depth := start+3, 1; depth > 0; index++ {
		switch token := tokens[index]; {
		case token.Is("("):
			depth++
		case token.Is(")") && depth > 1:
			depth--
		case token.IsAny(")", ","):
			if token.Is(")") {
				depth--
			}
			if key := column.Name.Text + " " + strings.ToUpper(cmp.Or(collation, column.Collation.Unquote(), "BINARY")); !seen[key] || !table.WithoutRowid {
				seen[key], fields = true, append(fields, column)
			}
			column, collation = nil, ""
		case column == nil:
			column = table.Columns[slices.IndexFunc(table.Columns, func(candidate *syntax.ColumnDefinition) bool {
				return strings.EqualFold(candidate.Name.Unquote(), token.Unquote())
			})]
		case tokens[index-1].Is("COLLATE"):
			collation = token.Unquote()
		}
	}
	return fields
}

// hasRealAffinity follows SQLite's rules. Such a column stores a whole number as an integer.
func hasRealAffinity(declaredType string) bool {
	name := strings.ToUpper(declaredType)
	containsAny := func(parts ...string) bool {
		return slices.ContainsFunc(parts, func(part string) bool { return strings.Contains(name, part) })
	}
	return !containsAny("INT", "CHAR", "CLOB", "TEXT", "BLOB") && containsAny("REAL", "FLOA", "DOUB") //nolint:misspell // SQLite's rule has this prefix.
}

// computeFill asks SQLite what it reads for a column that a record lacks, because that is not what an INSERT would store: a TEXT column
// reads DEFAULT 1.50 as '1.50'. SQLite refuses to add a column whose default is not constant, so no record lacks such a column.
func computeFill(declaredType, defaultSQL string, isStrict bool) (encoded string, _ error) {
	if isStrict && strings.EqualFold(declaredType, "ANY") {
		declaredType = ""
	}
	conn, err := sqlite3.Open(":memory:")
	if err != nil {
		return "", err
	}
	defer conn.Close()
	if err := conn.Exec("CREATE TABLE t (a); INSERT INTO t VALUES (0)"); err != nil {
		return "", err
	}
	addition, _, err := conn.Prepare("ALTER TABLE t ADD b " + declaredType + " DEFAULT " + defaultSQL)
	if err != nil || cmp.Or(addition.Exec(), addition.Close()) != nil {
		return "", nil
	}
	statement, _, err := conn.Prepare("SELECT b FROM t")
	if err != nil {
		return "", err
	}
	defer statement.Close()
	var value query.Value
	switch statement.Step(); statement.ColumnType(0) {
	case sqlite3.INTEGER:
		value = query.NewInteger(statement.ColumnInt64(0))
	case sqlite3.FLOAT:
		value = query.NewReal(statement.ColumnFloat(0))
	case sqlite3.TEXT:
		value = query.NewText(statement.ColumnText(0))
	case sqlite3.BLOB:
		value = query.NewBlob(statement.ColumnBlob(0, nil))
	default:
		return "", statement.Err()
	}
	return string(query.AppendValue(nil, value)), nil
}

// appendKey appends the primary key of record, a row of a table without a rowid.
func (l *layout) appendKey(key, record []byte) []byte {
	reader := btree.NewRecordReader(record)
	for index := 0; index < l.keyFieldCount && reader.HasField(); index++ {
		key = query.AppendValue(key, reader.ReadValue())
	}
	return key
}
