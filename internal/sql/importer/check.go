package importer

import (
	"errors"
	"fmt"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
)

// computedIndexesSQL lists the indexes whose entries depend on the evaluation of an expression.
const computedIndexesSQL = `SELECT list.name FROM sqlite_schema AS owner, pragma_index_list(owner.name) AS list
	WHERE owner.type = 'table' AND owner.rootpage > 0 AND (list.partial OR EXISTS (
		SELECT 1 FROM pragma_index_xinfo(list.name) AS indexed_column
		WHERE indexed_column.cid = -2 OR indexed_column.cid IN (SELECT cid FROM pragma_table_xinfo(owner.name) WHERE hidden = 2)))`

var errIntegrity = errors.New("the database fails its integrity check")

// checkDatabase verifies the structure of the database. Like SQLite, it accepts existing rows that
// violate a CHECK constraint or a foreign key.
func (j *importJob) checkDatabase(conn *sqlite.Conn) error {
	if err := conn.CheckSchemaSize(); err != nil {
		return err
	}
	mismatches, err := j.checkInParallel(conn)
	if err != nil && (j.openStaged == nil || errors.Is(err, errSerialCheck)) { // One connection has more memory, can repair the file, and reports the same error every time.
		mismatches, err = j.checkAndRepair(conn)
	}
	if err == nil {
		err = j.reportUnreadableTables(conn)
	}
	j.reportTypeMismatches(mismatches)
	return err
}

// checkAndRepair returns the results of listTypeMismatches for all tables.
func (j *importJob) checkAndRepair(conn *sqlite.Conn) (mismatches []string, err error) {
	if err = checkIntegrity(conn); err != nil && j.openStaged == nil {
		err = j.rebuildComputedIndexes(conn, err)
	}
	if j.isBackup && isDamage(conn, err) {
		err = j.acceptDamagedBackup(conn, err)
	}
	if err != nil {
		return nil, err
	}
	tables, err := queryNames(conn, storedTablesSQL)
	for index := 0; index < len(tables) && err == nil; index++ {
		var lines []string
		lines, err = listTypeMismatches(conn, tables[index])
		mismatches = append(mismatches, lines...)
	}
	return mismatches, err
}

func checkIntegrity(conn *sqlite.Conn) error { return runCheck(conn, "PRAGMA integrity_check(1)") }

// checkStructure finds all damage but that of index entries, including what a conversion would turn into a valid file
// with missing rows.
func checkStructure(conn *sqlite.Conn) error { return runCheck(conn, "PRAGMA quick_check(1)") }

func runCheck(conn *sqlite.Conn, sql string) error {
	if err := conn.Execute("PRAGMA ignore_check_constraints=ON"); err != nil {
		return err
	}
	return conn.ForEachRow(sql, func(row []query.Value) error {
		if report := string(row[0].Bytes()); report != "ok" {
			return fmt.Errorf("%w: %s", errIntegrity, report)
		}
		return nil
	})
}

// isDamage reports whether err results from the content of the database, and not from a limit or a cancellation.
func isDamage(conn *sqlite.Conn, err error) bool {
	return err != nil && !conn.IsBroken() && !conn.WasInterrupted() && (errors.Is(err, errIntegrity) || query.GetClass(err) == query.ClassSQL)
}

// acceptDamagedBackup turns damage into a warning, because the backup may be the only copy of a database that a
// cluster has served in this state. Rebuilding the file repairs pages that are neither used nor free.
func (j *importJob) acceptDamagedBackup(conn *sqlite.Conn, damage error) error {
	if strings.HasSuffix(damage.Error(), ": never used") { // SQLite reports any damage of a b-tree before this.
		err := rebuildFile(conn)
		if err == nil {
			j.addWarning("the file was rebuilt, because %v", damage)
			err = checkIntegrity(conn)
		}
		if !isDamage(conn, err) {
			return err
		}
		damage = err
	}
	j.addWarning("the backup is intact, but the database was damaged when it was taken, and is restored in that state: %v", damage)
	return nil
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
