package sqltest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/service"
)

const itemSchema = `
	CREATE TABLE item (id INTEGER PRIMARY KEY %s, tag TEXT UNIQUE);
	CREATE TABLE audit (item_id); CREATE INDEX audit_item ON audit (item_id);
	CREATE TABLE audit_copy (audit_id);
	CREATE VIEW item_view AS SELECT tag FROM item;
	CREATE TRIGGER add_audit AFTER INSERT ON item BEGIN INSERT INTO audit VALUES (new.id); END;
	CREATE TRIGGER copy_audit AFTER INSERT ON audit BEGIN INSERT INTO audit_copy VALUES (new.rowid); END;
	CREATE TRIGGER add_item INSTEAD OF INSERT ON item_view BEGIN INSERT INTO item (tag) VALUES (new.tag); END`

func TestInterleavedInsertsKeepTheirRowidsWithoutConflicts(t *testing.T) {
	const readRowids = `SELECT id, audit.rowid, audit_copy.rowid FROM item JOIN audit ON item_id = id
		JOIN audit_copy ON audit_id = audit.rowid WHERE tag IN ('TAG', 'TAG+') ORDER BY 1`
	forms := []string{
		"INSERT INTO item (tag) VALUES ('TAG') RETURNING id",
		"INSERT INTO item VALUES (NULL, 'TAG'), (NULL, 'TAG+') RETURNING id",
		"INSERT INTO item (tag) SELECT 'TAG' UNION SELECT 'TAG+'",
		"INSERT INTO item (tag) VALUES ('TAG'), ('TAG') ON CONFLICT DO UPDATE SET tag = 'TAG+' RETURNING id",
		"REPLACE INTO item (tag) VALUES ('TAG'), ('TAG')",
		"INSERT INTO item_view VALUES ('TAG')",
		"SAVEPOINT s; INSERT INTO item_view VALUES ('TAG+'); ROLLBACK TO s; INSERT INTO item_view VALUES ('TAG')",
		"PRAGMA defer_foreign_keys = ON; INSERT INTO item (tag) VALUES ('TAG')",
	}
	for _, keyword := range []string{"", "AUTOINCREMENT"} {
		node, random := newTestNode(t, fmt.Sprintf(itemSchema, keyword)), rand.New(rand.NewPCG(1, 2))
		transactions, expectedRows := make([]testTransaction, 8), map[string]string{}
		for index := range transactions {
			transactions[index] = node.beginTransaction()
		}
		for step := range 400 {
			replacer := strings.NewReplacer("TAG", fmt.Sprint("tag", step))
			insert, read := replacer.Replace(forms[random.IntN(len(forms))]), replacer.Replace(readRowids)
			switch transaction := &transactions[random.IntN(len(transactions))]; random.IntN(4) {
			case 0:
				node.mustExecute(insert)
			case 1:
				require.NoError(t, transaction.commitToNode())
				*transaction = node.beginTransaction()
			default:
				transaction.runSQL(insert)
				expectedRows[read] = transaction.runSQL(read)
				requireContains(t, expectedRows[read], ",")
			}
		}
		for _, transaction := range transactions {
			require.NoError(t, transaction.commitToNode())
		}
		for read, expected := range expectedRows {
			requireEqual(t, node.querySQL(read), expected)
		}
		requireEqual(t, node.querySQL("PRAGMA integrity_check"), "ok")
	}
}

func TestExplicitUseOfReservedRowidConflictsOnlyIfTheClientSawIt(t *testing.T) {
	for reportsLastInsertID, expectedRows := range map[bool]string{true: "1,explicit", false: "1,explicit; 2,generated"} {
		node := newTestNode(t, fmt.Sprintf(itemSchema, ""))
		transaction := node.beginWithOptions(service.TransactionOptions{ReportsLastInsertID: reportsLastInsertID})
		var collector query.Collector
		require.NoError(t, transaction.Run(t.Context(), &query.Statement{SQL: "INSERT INTO item (tag) VALUES ('generated')"}, &collector))
		requireEqual(t, collector.Results[0].LastInsertID == 1, reportsLastInsertID)
		node.mustExecute("INSERT INTO item VALUES (1, 'explicit')")
		requireEqual(t, transaction.commitToNode() != nil, reportsLastInsertID)
		requireEqual(t, node.querySQL("SELECT * FROM item ORDER BY id", "PRAGMA integrity_check"), expectedRows+" | ok")
	}
}

func TestRecompiledStatementAvoidsReservedRowids(t *testing.T) {
	const insert = "INSERT INTO account (balance) VALUES (0) RETURNING id"
	node := newTestNode(t, accountSchema)
	node.mustExecute(insert, insert, insert)
	transaction := node.beginTransaction()
	requireContains(t, transaction.runSQL(insert), "6")
	node.mustExecute("PRAGMA foreign_keys = OFF", insert)
	require.NoError(t, transaction.commitToNode())
}

func TestVirtualTablesReserveRowids(t *testing.T) {
	const insert = "INSERT INTO document VALUES ('crate'); INSERT INTO area SELECT NULL, value, value FROM generate_series(1, 300); SELECT last_insert_rowid()"
	node := newTestNode(t, "CREATE VIRTUAL TABLE document USING fts5(body); CREATE VIRTUAL TABLE area USING rtree(id, low, high)")
	first, second := node.beginTransaction(), node.beginTransaction()
	requireEqual(t, first.runSQL(insert)+" "+second.runSQL(insert), "300 600")
	require.NoError(t, errors.Join(second.commitToNode(), first.commitToNode()))
	requireEqual(t, node.querySQL("SELECT rowid FROM document('crate')", "SELECT count(*) FROM area", "PRAGMA integrity_check"), "1; 2 | 600 | ok")
}

func TestRowidsFollowSQLiteWithoutConcurrency(t *testing.T) {
	const insert = "INSERT INTO account (balance) VALUES (0); SELECT last_insert_rowid()"
	node := newTestNode(t, accountSchema)
	discarded := node.beginTransaction()
	requireEqual(t, discarded.runSQL(insert), "3")
	discarded.Rollback()
	requireEqual(t, node.executeAtomic(insert), "3")
	node.mustExecute("DELETE FROM account")
	requireEqual(t, node.beginTransaction().runSQL(insert), "1")
	requireContains(t, node.executeAtomic("SELECT QUORATE_ROWID(1)"), "not authorized")
}

func TestAutoincrementNeverReusesAKeyThatWasDeletedDuringTheTransaction(t *testing.T) {
	const (
		schema   = "CREATE TABLE o (id INTEGER PRIMARY KEY AUTOINCREMENT, v)"
		insert   = "INSERT INTO o (v) VALUES ('x') RETURNING id"
		longRead = "SELECT count(*) FROM generate_series(1, 100000); "
	)
	for _, test := range []struct {
		concurrent string
		// reservesFirst runs insert before the concurrent write. expectedKey is empty for a conflict.
		reservesFirst bool
		expectedKey   string
	}{
		{"INSERT INTO o (v) SELECT value FROM generate_series(1, 20000)", false, "20001"},
		{"INSERT INTO o SELECT value, 0 FROM generate_series(1, 20000)", false, "20001"},
		{"INSERT INTO o VALUES (1, 0)", false, "2"},
		{longRead + "INSERT INTO o VALUES (1, 0)", false, "2"},
		{"INSERT INTO o VALUES (1, 0)", true, ""},
		{longRead + "INSERT INTO o VALUES (1, 0)", true, ""},
		{"INSERT INTO o SELECT value * 2, 0 FROM generate_series(0, 200)", true, "1"},
		{"CREATE TABLE n (id INTEGER PRIMARY KEY AUTOINCREMENT, v); INSERT INTO n VALUES (1, 0); DROP TABLE o; ALTER TABLE n RENAME TO o", false, ""},
	} {
		t.Run(test.concurrent, func(t *testing.T) {
			node := newJobNode(t, schema)
			transaction, key := node.beginTransaction(), ""
			if test.reservesFirst {
				key = transaction.runSQL(insert)
			}
			node.mustExecute(test.concurrent)
			node.mustExecute("DELETE FROM o")
			if !test.reservesFirst {
				key = transaction.runSQL(insert)
			}
			if err := transaction.commitToNode(); test.expectedKey == "" {
				requireContains(t, err, "could not serialize")
			}
			requireContains(t, key, test.expectedKey)
			requireEqual(t, node.querySQL("SELECT coalesce(max(id), '') || '.' FROM o"), test.expectedKey+".")
		})
	}
}

func TestRolledBackExplicitKeyDoesNotExhaustTheSequence(t *testing.T) {
	node := newTestNode(t, fmt.Sprintf(itemSchema, "AUTOINCREMENT"))
	transaction := node.beginTransaction()
	requireContains(t, node.executeAtomic("INSERT INTO item VALUES (9223372036854775806, 'a'), (5, 'a')"), "UNIQUE")
	requireEqual(t, transaction.runSQL("INSERT INTO item (tag) VALUES ('b'); SELECT id FROM item"), "1")
	require.NoError(t, transaction.commitToNode())
}
