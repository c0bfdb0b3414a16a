package sqltest

import (
	"strings"
	"testing"
)

func newDefinitionLockTest(t *testing.T) *interleaving {
	run := &interleaving{node: newTestNode(t)}
	run.database = run.node.CreateDatabase("shop", "CREATE TABLE parent (id integer PRIMARY KEY, amount integer)",
		"CREATE TABLE child (parent integer)", "INSERT INTO parent VALUES (1, 1), (2, 2)", "INSERT INTO child VALUES (1)")
	return run
}

func TestSchemaChangeWaitsForTheWritersOfItsTables(t *testing.T) {
	t.Parallel()
	const update, deleteParent = "UPDATE parent SET amount = 2 WHERE id = 1", "DELETE FROM parent WHERE id = 1"
	success := formatOutcome("", 0, nil)
	for _, test := range []struct {
		write, definition string
		waits             bool
		expected          string
	}{
		{update, "ALTER TABLE parent ADD note text", true, success},
		{update, "ALTER TABLE parent ALTER amount TYPE text", true, success},
		{update, "TRUNCATE parent", true, success},
		{update, "DROP TABLE parent", true, success},
		{update, "CREATE UNIQUE INDEX ON parent (amount)", true, "error 23505"},
		{deleteParent, "ALTER TABLE child ADD FOREIGN KEY (parent) REFERENCES parent", true, "error 23503"},
		{deleteParent, "CREATE TABLE note (parent integer REFERENCES parent)", true, success},
		{update, "CREATE INDEX ON parent (amount)", false, success},
		{update, "COMMENT ON TABLE parent IS 'parents'", false, success},
		{update, "ALTER TABLE child ADD note text", false, success},
	} {
		for _, isRequest := range []bool{true, false} {
			run := newDefinitionLockTest(t)
			writer, migration := new(run.node.beginReadCommitted()), (*testTransaction)(nil)
			if !isRequest {
				migration = new(run.node.beginReadCommitted())
			}
			run.runStatement(writer, test.write)
			isWaiting, getResult := run.node.startCall(func() string { return run.runStatement(migration, test.definition) })
			writer.mustCommit()
			if result := getResult(); isWaiting != test.waits || result != test.expected {
				t.Errorf("%s (a request: %t): waited = %t with result %q, expected %t and %q", test.definition, isRequest, isWaiting, result, test.waits, test.expected)
			}
			if migration != nil {
				migration.mustCommit()
			}
			run.node.Close()
		}
	}
}

func TestMigrationExcludesWritesUntilItCommits(t *testing.T) {
	t.Parallel()
	run := newDefinitionLockTest(t)
	migration := new(run.node.beginReadCommitted())
	run.runStatement(migration, "ALTER TABLE parent ADD note text")
	isWaiting, getResult := run.node.startCall(func() string { return run.runStatement(nil, "INSERT INTO parent VALUES (3, 3)") })
	run.runStatement(migration, "UPDATE parent SET note = 'old'")
	migration.mustCommit()
	requireEqual(t, isWaiting && !strings.HasPrefix(getResult(), "error"), true)
	requireEqual(t, run.runStatement(nil, "SELECT id FROM parent WHERE note IS NULL"), formatOutcome("3", 1, nil))
}
