package sqltest

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/service"
)

const insertItemSQL = "INSERT INTO item DEFAULT VALUES; SELECT last_insert_rowid()"

// exportInsertion ends the epoch while a transaction that has generated the key 1 is open.
func (n *testNode) exportInsertion(openDuration time.Duration) service.TransactionOptions {
	open := n.beginWithOptions(service.TransactionOptions{IsResumable: true})
	requireEqual(n.t, open.runSQL(insertItemSQL), "1")
	open.runSQL("SELECT unixepoch('subsec'), random()")
	time.Sleep(openDuration)
	n.restartWriter()
	defer open.Suspend()
	return service.TransactionOptions{IsResumable: true, ResumedLog: open.ExportLog()}
}

func TestKeysStayReservedAcrossSeveralEpochs(t *testing.T) {
	newTestNode(t, accountSchema) // The supervisor of SQLite must start outside the bubble.
	synctest.Test(t, func(t *testing.T) {
		node := newTestNode(t, fmt.Sprintf(itemSchema, "AUTOINCREMENT"))
		options := node.exportInsertion(50 * time.Second)
		time.Sleep(30 * time.Second)
		node.restartWriter()
		requireEqual(t, node.executeAtomic(insertItemSQL), "34")
		require.NoError(t, node.beginWithOptions(options).commitToNode())
		requireEqual(t, node.querySQL("SELECT id FROM item ORDER BY id"), "1; 34")

		time.Sleep(2 * time.Minute) // An unused ceiling causes no further gap.
		node.restartWriter()
		requireEqual(t, node.querySQL("SELECT seq + 1 FROM sqlite_sequence"), node.executeAtomic(insertItemSQL))
	})
}

func TestLateResumptionDoesNotReuseADeletedKey(t *testing.T) {
	newTestNode(t, accountSchema)
	synctest.Test(t, func(t *testing.T) {
		node := newTestNode(t, fmt.Sprintf(itemSchema, "AUTOINCREMENT"))
		options := node.exportInsertion(0)
		time.Sleep(2 * time.Minute)
		requireEqual(t, node.executeAtomic(insertItemSQL), "1")
		node.mustExecute("DELETE FROM item; DELETE FROM audit; DELETE FROM audit_copy")
		_, err := node.Begin(t.Context(), options)
		requireContains(t, err, "another write may have received a key")
	})
}

func TestResumptionDoesNotReuseAKeyThatWasInsertedExplicitly(t *testing.T) {
	for _, test := range []struct{ earlierEpochCount, laterEpochCount int }{{0, 1}, {0, 2}, {1, 1}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			node := newTestNode(t, fmt.Sprintf(itemSchema, "AUTOINCREMENT"))
			var resumptions []service.TransactionOptions
			for _, expectedKey := range []string{"1", "2", "3"} {
				open := node.beginWithOptions(service.TransactionOptions{IsResumable: true})
				requireEqual(t, open.runSQL(insertItemSQL), expectedKey)
				resumptions = append(resumptions, service.TransactionOptions{IsResumable: true, ResumedLog: open.ExportLog()})
				open.Suspend()
			}
			for range test.earlierEpochCount {
				node.restartWriter()
			}
			node.mustExecute("INSERT INTO item (id) VALUES (2); DELETE FROM item")
			for range test.laterEpochCount {
				node.restartWriter()
				unrelated := node.beginWithOptions(service.TransactionOptions{IsResumable: true})
				unrelated.runSQL(insertItemSQL) // It replaces the replicated records.
				unrelated.Rollback()
			}
			require.NoError(t, node.beginWithOptions(resumptions[2]).commitToNode())
			requireContains(t, node.beginWithOptions(resumptions[1]).commitToNode(), "could not serialize access")
			require.NoError(t, node.beginWithOptions(resumptions[0]).commitToNode())
			requireEqual(t, node.querySQL("SELECT id FROM item ORDER BY id"), "1; 3")
		})
	}
}

func TestResumptionDoesNotReuseAKeyThatWasUsedWithoutAnInsert(t *testing.T) {
	const schema = "CREATE TABLE item (id INTEGER PRIMARY KEY AUTOINCREMENT); CREATE TABLE other (id INTEGER PRIMARY KEY AUTOINCREMENT)"
	execute := func(sql string) func(*testNode) { return func(node *testNode) { node.mustExecute(sql) } }
	for name, test := range map[string]struct {
		change  func(*testNode)
		usesKey bool
	}{
		"edited sequence":       {execute("INSERT INTO sqlite_sequence VALUES ('item', 5)"), true},
		"edited other sequence": {execute("INSERT INTO sqlite_sequence VALUES ('other', 5); INSERT INTO item VALUES (7)"), false},
		"updated key":           {execute("INSERT INTO item VALUES (9); UPDATE item SET id = 1; DELETE FROM item"), true},
		"renamed table":         {execute("INSERT INTO other VALUES (1); DELETE FROM other; DROP TABLE item; ALTER TABLE other RENAME TO item"), true},
		"dropped other table":   {execute("DROP TABLE other"), false},
		"restore": {func(node *testNode) {
			source := newTestNode(node.t, schema+"; INSERT INTO item VALUES (1); DELETE FROM item")
			require.NoError(node.t, node.restoreFrom(source.readBackup(), true))
			later := node.beginWithOptions(service.TransactionOptions{IsResumable: true})
			later.runSQL(insertItemSQL) // It stores a ceiling in the restored database.
			later.Rollback()
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			node := newTestNode(t, schema)
			open := node.beginWithOptions(service.TransactionOptions{IsResumable: true})
			requireEqual(t, open.runSQL(insertItemSQL), "1")
			options := service.TransactionOptions{IsResumable: true, ResumedLog: open.ExportLog()}
			open.Suspend()
			test.change(node)
			node.restartWriter()
			resumed, err := node.Begin(t.Context(), options)
			if err == nil {
				err = testTransaction{resumed, node}.commitToNode()
			}
			if test.usesKey {
				requireContains(t, err, "could not serialize access")
			} else {
				require.NoError(t, err)
			}
		})
	}
}
