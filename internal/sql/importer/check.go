package importer

import (
	"fmt"

	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
)

// computedIndexesSQL lists the indexes whose entries depend on the evaluation of an expression.
const computedIndexesSQL = `SELECT list.name FROM sqlite_schema AS owner, pragma_index_list(owner.name) AS list
	WHERE owner.type = 'table' AND owner.rootpage > 0 AND (list.partial OR EXISTS (
		SELECT 1 FROM pragma_index_xinfo(list.name) AS indexed_column
		WHERE indexed_column.cid = -2 OR indexed_column.cid IN (SELECT cid FROM pragma_table_xinfo(owner.name) WHERE hidden = 2)))`

// checkDatabase verifies the structure of the database. Like SQLite, it accepts existing rows that
// violate a CHECK constraint or a foreign key.
func (j *importJob) checkDatabase(conn *sqlite.Conn) error {
	if err := conn.Execute("PRAGMA ignore_check_constraints=ON"); err != nil {
		return err
	}
	if err := conn.CheckSchemaSize(); err != nil {
		return err
	}
	err := checkIntegrity(conn)
	if err != nil {
		err = j.rebuildComputedIndexes(conn, err)
	}
	if err != nil {
		return err
	}
	return j.reportUnreadableTables(conn)
}

func checkIntegrity(conn *sqlite.Conn) error {
	return conn.ForEachRow("PRAGMA integrity_check(1)", func(row []query.Value) error {
		if report := string(row[0].Bytes()); report != "ok" {
			return fmt.Errorf("the database fails its integrity check: %s", report)
		}
		return nil
	})
}

// rebuildComputedIndexes returns nil if that repairs integrityError. Versions of SQLite differ in the
// results of some expressions, such as the conversion of REAL to TEXT.
func (j *importJob) rebuildComputedIndexes(conn *sqlite.Conn, integrityError error) error {
	if conn.IsBroken() {
		return integrityError
	}
	names, err := queryNames(conn, computedIndexesSQL)
	if err != nil || len(names) == 0 {
		return integrityError
	}
	for _, name := range names {
		if err := conn.Execute("REINDEX main." + syntax.QuoteIdentifier(name)); err != nil {
			return fmt.Errorf("%w; rebuild index %s: %w", integrityError, name, err)
		}
	}
	j.addWarning("the indexes on expressions were rebuilt, because they did not match the results of this version of SQLite")
	return checkIntegrity(conn)
}

// reportUnreadableTables warns of each virtual table and view that needs something that this SQLite lacks.
func (j *importJob) reportUnreadableTables(conn *sqlite.Conn) error {
	names, err := queryNames(conn, "SELECT name FROM sqlite_schema WHERE type IN ('table', 'view') AND rootpage = 0")
	if err != nil {
		return err
	}
	for _, name := range names {
		statement, err := conn.Prepare("SELECT * FROM " + syntax.QuoteIdentifier(name))
		switch {
		case err == nil:
			statement.Close()
		case query.GetClass(err) == query.ClassSQL:
			j.addWarning("%q cannot be read (%v); drop or replace it", name, err)
		default:
			return err
		}
	}
	return nil
}

// queryNames returns the first column of the rows of sql.
func queryNames(conn *sqlite.Conn, sql string) ([]string, error) {
	var names []string
	err := conn.ForEachRow(sql, func(row []query.Value) error {
		names = append(names, string(row[0].Bytes()))
		return nil
	})
	return names, err
}
