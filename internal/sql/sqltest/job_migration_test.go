package sqltest

import (
	"testing"

	"quorate/internal/harness/require"
)

func TestMigrationThatAddsRequiredColumnCommitsAsJob(t *testing.T) {
	node := newJobNode(t, jobSchema)
	transaction := node.beginTransaction()
	transaction.runSQL("ALTER TABLE other ADD COLUMN reason TEXT NOT NULL", "ALTER TABLE other ADD COLUMN last_id REFERENCES last DEFAULT 1",
		"CREATE INDEX big_body ON big (body)")
	require.NoError(t, transaction.commitToNode())
	requireEqual(t, node.countPhase("building"), 1)
}

func TestIndexBuildReportsNoDuplicateThatItsTransactionDeletes(t *testing.T) {
	const deleteSQL = "DELETE FROM big WHERE id = 7000"
	node := newJobNode(t, jobSchema, "INSERT INTO big VALUES (7000, 1, '')")
	_, finish := node.pauseAtPhase("building", newRequest(true, deleteSQL, "CREATE UNIQUE INDEX unique_n ON big (n)"))
	node.mustExecute(deleteSQL)
	finish()
	requireEqual(t, node.querySQL("SELECT count(*) FROM sqlite_schema WHERE name = 'unique_n'"), "1")
	node.requireIntegrity()
}
