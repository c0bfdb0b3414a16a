package sqltest

import (
	"strings"
	"testing"
)

func TestTableLocksConflictAsInPostgreSQL(t *testing.T) {
	t.Parallel()
	modes := []string{"ACCESS SHARE", "ROW SHARE", "ROW EXCLUSIVE", "SHARE UPDATE EXCLUSIVE", "SHARE", "SHARE ROW EXCLUSIVE", "EXCLUSIVE", "ACCESS EXCLUSIVE"}
	node := newTestNode(t)
	d := node.CreateDatabase("shop", "CREATE TABLE item (id int PRIMARY KEY, code int)", "INSERT INTO item VALUES (1, 1)", "CREATE TABLE other (id int PRIMARY KEY)",
		"CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'")
	// Each character says whether the statement waits for the mode at its index.
	conflicts := map[string]string{
		"SELECT 1 FROM item FOR UPDATE":                                                      "......XX",
		"SELECT 1 FROM item FOR KEY SHARE":                                                   "......XX",
		"SELECT 1 FROM item WHERE id = 2 FOR UPDATE":                                         "......XX",
		"UPDATE item SET code = 2":                                                           "....XXXX",
		"ALTER TABLE item ADD COLUMN tag int":                                                "XXXXXXXX",
		"CREATE TRIGGER keep BEFORE UPDATE ON item FOR EACH ROW EXECUTE FUNCTION keep_row()": "..XXXXXX",
		"ALTER TABLE other ADD FOREIGN KEY (id) REFERENCES item":                             "..XXXXXX",
		"CREATE TABLE child (id int REFERENCES item)":                                        "..XXXXXX",
	}
	for index, expected := range []string{".......X", "......XX", "....XXXX", "...XXXXX", "..XX.XXX", "..XXXXXX", ".XXXXXXX", "XXXXXXXX"} {
		conflicts["LOCK TABLE item IN "+modes[index]+" MODE"] = expected
	}
	for sql, expected := range conflicts {
		var actual strings.Builder
		for _, mode := range modes {
			holder, requester := node.beginReadCommitted(), node.beginReadCommitted()
			holder.runPostgres(d, "LOCK TABLE item IN "+mode+" MODE")
			isWaiting, getResult := node.startCall(func() string { return requester.runPostgres(d, sql) })
			actual.WriteString(map[bool]string{false: ".", true: "X"}[isWaiting])
			holder.Rollback()
			getResult()
			requester.Rollback()
		}
		if actual.String() != expected {
			t.Errorf("%s waited for %s, expected %s", sql, actual.String(), expected)
		}
	}
}

func TestSchemaChangeOfTwoTablesDoesNotDeadlockWithAWriterOfBoth(t *testing.T) {
	t.Parallel()
	for _, tables := range [][2]string{{"parent", "child"}, {"child", "parent"}} {
		node := newTestNode(t)
		d := node.CreateDatabase("shop", "CREATE TABLE parent (id int PRIMARY KEY)", "CREATE TABLE child (id int)")
		application, migration := node.beginReadCommitted(), node.beginReadCommitted()
		application.runPostgres(d, "INSERT INTO "+tables[0]+" VALUES (1)")
		isWaiting, getResult := node.startCall(func() string {
			return migration.runPostgres(d, "ALTER TABLE child ADD FOREIGN KEY (id) REFERENCES parent")
		})
		requireEqual(t, isWaiting, true)
		application.runPostgres(d, "INSERT INTO "+tables[1]+" VALUES (1)")
		application.mustCommit()
		getResult()
		migration.mustCommit()
	}
}

func TestWriteWaitsForItsTableBeforeItFails(t *testing.T) {
	t.Parallel()
	node := newTestNode(t)
	d := node.CreateDatabase("shop", "CREATE TABLE item (id int CONSTRAINT positive CHECK (id > 0))")
	application, migration := node.beginReadCommitted(), node.beginReadCommitted()
	migration.runPostgres(d, "ALTER TABLE item DROP CONSTRAINT positive")
	isWaiting, getResult := node.startCall(func() string { return application.runPostgres(d, "INSERT INTO item VALUES (-1) RETURNING id") })
	migration.mustCommit()
	requireEqual(t, isWaiting, true)
	requireEqual(t, getResult(), "-1")
}
