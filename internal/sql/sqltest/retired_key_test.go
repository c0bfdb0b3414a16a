package sqltest

import (
	"testing"

	"quorate/api"
	"quorate/internal/harness/require"
)

const (
	retiringSchema = `CREATE TABLE queue (/* quorate_typed */ id INTEGER PRIMARY KEY, n INTEGER);
		CREATE TABLE bulk (/* quorate_typed */ id INTEGER PRIMARY KEY, n INTEGER)`
	bulkInsertSQL = "INSERT INTO bulk (n) SELECT value FROM generate_series(1, 50000)"
	nextKeySQL    = "INSERT INTO bulk DEFAULT VALUES RETURNING id"
)

func TestRetiredKeySurvivesJobsAndRestore(t *testing.T) {
	node, restored := newJobNode(t, retiringSchema, bulkInsertSQL), newJobNode(t)
	requireContains(t, node.executeRequest(newBatchedRequest("DELETE FROM bulk WHERE id > 49000")), "changed 1000")
	node.mustExecute("DELETE FROM bulk WHERE n > 0")
	node.mustExecute("VACUUM")
	require.NoError(t, restored.restoreFrom(node.readBackup(), false))
	requireEqual(t, node.executeAtomic(nextKeySQL), "50001")
	requireEqual(t, restored.executeAtomic(nextKeySQL), "50001")
}

func TestLongInsertIgnoresKeyThatAnotherTableRetires(t *testing.T) {
	node := newJobNode(t, retiringSchema)
	_, finish := node.pauseAtPhase("staging", newRequest(true, bulkInsertSQL))
	node.mustExecute("INSERT INTO queue DEFAULT VALUES; DELETE FROM queue")
	node.runAtPhase("executing", func(api.Job) { t.Error("the long write ran again") })
	requireContains(t, finish(), "changed 50000")
	requireEqual(t, node.executeAtomic("INSERT INTO queue DEFAULT VALUES RETURNING id"), "2")
	node.requireIntegrity()
}

func TestInsertAfterAFailedSchemaChangeSkipsRetiredKeys(t *testing.T) {
	transaction := newTestNode(t, retiringSchema, "INSERT INTO queue DEFAULT VALUES").beginTransaction()
	transaction.runSQL(nextKeySQL, "DELETE FROM bulk")
	requireContains(t, transaction.runSQL("ALTER TABLE queue ADD COLUMN added INTEGER CHECK (id < 0)"), "CHECK")
	requireEqual(t, transaction.runSQL(nextKeySQL), "2")
	require.NoError(t, transaction.commitToNode())
}
