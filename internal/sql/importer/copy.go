package importer

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/rowid"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
)

// These queries run on the source and yield statements for the destination.
const (
	createTablesSQL = `SELECT sql FROM sqlite_schema WHERE type = 'table' AND rootpage > 0 AND name NOT GLOB 'sqlite_*'
		UNION ALL SELECT '` + rowid.CreateSequenceTableSQL + `' FROM sqlite_schema WHERE name = 'sqlite_sequence'`
	// A virtual table is added directly to the schema, because its shadow tables already exist.
	createOtherObjectsSQL = `SELECT iif(type = 'table', format('INSERT INTO sqlite_schema VALUES (%Q, %Q, %Q, 0, %Q)', type, name, tbl_name, sql), sql)
		FROM sqlite_schema WHERE sql NOT NULL AND (type <> 'table' OR rootpage = 0)
		UNION ALL SELECT 'PRAGMA user_version=' || user_version FROM pragma_user_version
		UNION ALL SELECT 'PRAGMA application_id=' || application_id FROM pragma_application_id`
)

// listTablesSQL puts sqlite_sequence last, because copying the other tables changes it.
const listTablesSQL = `SELECT name, wr FROM pragma_table_list
	WHERE schema = 'main' AND name <> 'sqlite_schema' ORDER BY name = 'sqlite_sequence'`

// copyDatabase copies the schema and the rows through SQL values, which converts the text encoding.
// It omits the statistics of ANALYZE.
func copyDatabase(source, destination *sqlite.Conn) error {
	runOnDestination := func(row []query.Value) error { return destination.Execute(string(row[0].Bytes())) }
	if err := destination.Execute("PRAGMA ignore_check_constraints=ON; PRAGMA writable_schema=ON; BEGIN"); err != nil {
		return err
	}
	if err := source.ForEachRow(createTablesSQL, runOnDestination); err != nil {
		return err
	}
	err := destination.ForEachRow(listTablesSQL, func(row []query.Value) error {
		return copyTable(source, destination, string(row[0].Bytes()), row[1].Integer() == 0)
	})
	if err != nil {
		return err
	}
	if err := source.ForEachRow(createOtherObjectsSQL, runOnDestination); err != nil {
		return err
	}
	return destination.Execute("COMMIT")
}

func copyTable(source, destination *sqlite.Conn, table string, hasRowID bool) error {
	columns, err := listStoredColumns(source, table, hasRowID)
	if err != nil {
		return err
	}
	quotedTable, columnList := syntax.QuoteIdentifier(table), strings.Join(columns, ", ")
	if err := destination.Execute("DELETE FROM " + quotedTable); err != nil {
		return err
	}
	insert, err := destination.Prepare(fmt.Sprintf("INSERT INTO %s (%s) VALUES (?%s)",
		quotedTable, columnList, strings.Repeat(", ?", len(columns)-1)))
	if err != nil {
		return err
	}
	defer insert.Close()
	return source.ForEachRow(fmt.Sprintf("SELECT %s FROM %s", columnList, quotedTable), func(row []query.Value) error {
		for index := range row {
			if err := insert.Bind(index, &row[index]); err != nil {
				return err
			}
		}
		return insert.Execute()
	})
}

// listStoredColumns returns the quoted columns of table that are not generated, and its rowid.
func listStoredColumns(source *sqlite.Conn, table string, hasRowID bool) ([]string, error) {
	var columns []string
	rowIDNames := []string{"rowid", "_rowid_", "oid"}
	err := source.ForEachRow("SELECT name, hidden FROM pragma_table_xinfo("+syntax.QuoteString(table)+")", func(row []query.Value) error {
		name := string(row[0].Bytes())
		rowIDNames = slices.DeleteFunc(rowIDNames, func(rowIDName string) bool { return strings.EqualFold(rowIDName, name) })
		if row[1].Integer() == 0 {
			columns = append(columns, syntax.QuoteIdentifier(name))
		}
		return nil
	})
	if hasRowID && len(rowIDNames) > 0 {
		columns = append(columns, rowIDNames[0])
	}
	return columns, err
}

// rebuildFile runs VACUUM. That renumbers the rows of a table without an index, so each has an empty one meanwhile.
func rebuildFile(conn *sqlite.Conn) error {
	names, err := queryNames(conn, `SELECT name FROM sqlite_schema AS owner WHERE type = 'table' AND rootpage > 0 AND name NOT GLOB 'sqlite_*'
		AND NOT EXISTS (SELECT 1 FROM pragma_index_list(owner.name) UNION ALL SELECT 1 FROM pragma_table_xinfo(owner.name) WHERE pk)`)
	var dropSQL strings.Builder
	for index := 0; index < len(names) && err == nil; index++ {
		indexName := "rowids_" + rand.Text()
		fmt.Fprintf(&dropSQL, "DROP INDEX IF EXISTS %s;", indexName)
		err = conn.Execute(fmt.Sprintf("CREATE INDEX %s ON %s (0) WHERE 0", indexName, syntax.QuoteIdentifier(names[index])))
	}
	if err == nil {
		err = conn.Execute("VACUUM")
	}
	if conn.IsBroken() {
		return err
	}
	return cmp.Or(err, conn.Execute(dropSQL.String()))
}
