package job

import (
	"fmt"
	"slices"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
)

var rowidNames = []string{"rowid", "_rowid_", "oid"}

// table describes an ordinary table.
type table struct {
	name, sql string
	// visibleName differs from name in a PostgreSQL database.
	visibleName              string
	root                     uint32 // Zero-based.
	isWithoutRowid, isStrict bool
	columns                  []column
	// schemaRowid is the table's rowid in sqlite_schema. ALTER TABLE and VACUUM keep it, and a rebuild does not.
	schemaRowid int64
	// key identifies and orders the rows: the rowid, or the primary key of a table WITHOUT ROWID.
	key tableKey
	// keyNames holds every name under which a statement can assign to the key.
	keyNames []string
}

type column struct {
	name                   string
	isGenerated, isVirtual bool
}

func getText(value query.Value) string { return string(value.Bytes()) }

func containsName(names []string, name string) bool {
	return slices.ContainsFunc(names, func(candidate string) bool { return strings.EqualFold(candidate, name) })
}

// describeTable returns errUnsupported unless name is an ordinary table whose key SQL can refer to.
func describeTable(connection *session.Session, name string) (*table, error) {
	var t *table
	sql := `SELECT s.name, sql, rootpage - 1, wr, strict, s.rowid FROM sqlite_schema s, pragma_table_list(s.name) l
		WHERE s.type = 'table' AND l.type = 'table' AND s.name NOT GLOB 'sqlite_*' AND s.name COLLATE NOCASE = ` + syntax.QuoteString(name)
	err := connection.ForEachRow(sql, func(row []query.Value) error {
		t = &table{
			name: getText(row[0]), visibleName: getText(row[0]), sql: getText(row[1]), root: uint32(row[2].Integer()),
			isWithoutRowid: row[3].Integer() != 0, isStrict: row[4].Integer() != 0, schemaRowid: row[5].Integer(),
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if t == nil {
		return nil, errUnsupported
	}
	if err := t.loadColumns(connection); err != nil {
		return nil, err
	}
	return t, t.loadKey(connection)
}

func (t *table) loadColumns(connection *session.Session) error {
	const hiddenVirtual = 2
	// A primary key without an index is an alias of the rowid.
	return connection.ForEachRow(fmt.Sprintf(`SELECT name, hidden, pk, EXISTS (SELECT 1 FROM pragma_index_list(%[1]s) WHERE origin = 'pk')
		FROM pragma_table_xinfo(%[1]s)`, syntax.QuoteString(t.name)), func(row []query.Value) error {
		name, hidden := getText(row[0]), row[1].Integer()
		t.columns = append(t.columns, column{name: name, isGenerated: hidden != 0, isVirtual: hidden == hiddenVirtual})
		if row[2].Integer() != 0 && (t.isWithoutRowid || row[3].Integer() == 0) {
			t.keyNames = append(t.keyNames, name)
		}
		return nil
	})
}

func (t *table) loadKey(connection *session.Session) error {
	if t.isWithoutRowid {
		return connection.ForEachRow(fmt.Sprintf(`SELECT x.name, coll, cid, "desc" <> first_value("desc") OVER (ORDER BY seqno)
			FROM pragma_index_list(%s) l, pragma_index_xinfo(l.name) x WHERE origin = 'pk' AND key ORDER BY seqno`, syntax.QuoteString(t.name)), func(row []query.Value) error {
			t.key = append(t.key, keyColumn{name: getText(row[0]), collation: getText(row[1]), index: int(row[2].Integer()), isReversed: row[3].Integer() != 0})
			return nil
		})
	}
	unshadowed := slices.DeleteFunc(slices.Clone(rowidNames), t.hasColumn)
	if len(unshadowed) == 0 {
		return errUnsupported
	}
	t.key, t.keyNames = tableKey{{name: unshadowed[0], collation: "BINARY", index: -1}}, append(t.keyNames, unshadowed...)
	return nil
}

func (t *table) hasColumn(name string) bool {
	return slices.ContainsFunc(t.columns, func(c column) bool { return strings.EqualFold(c.name, name) })
}

func (t *table) quoteName() string { return syntax.QuoteIdentifier(t.name) }

// queryRoots returns the roots of the b-trees whose rows of sqlite_schema satisfy condition.
func queryRoots(connection *session.Session, condition string) (roots []fileformat.Reference, err error) {
	err = connection.ForEachRow("SELECT rootpage - 1 FROM sqlite_schema WHERE rootpage > 0 AND "+condition, func(row []query.Value) error {
		roots = append(roots, fileformat.Reference{Number: uint32(row[0].Integer())})
		return nil
	})
	return roots, err
}

// bindValues binds the parameters of statement in order.
func bindValues(statement *sqlite.Statement, values []query.Value) error {
	for index := range values {
		if err := statement.Bind(index, &values[index]); err != nil {
			return err
		}
	}
	return nil
}

// runStatement returns the rows of a statement that is subject to the same rules as a client's.
func runStatement(connection *session.Session, statement query.Statement) ([][]query.Value, error) {
	var collector query.Collector
	outcome, err := connection.Run(&statement, nil, &collector)
	if outcome.Error != nil {
		return nil, outcome.Error
	}
	if err != nil {
		return nil, err
	}
	err = collector.EndStatement(outcome)
	return collector.Results[0].Rows, err
}
