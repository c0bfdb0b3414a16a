package shell

import "testing"

func TestRebuildAfterUnrelatedRenameIsAtomic(t *testing.T) {
	database := newMemoryDatabase(t, "CREATE TABLE other(a); CREATE TABLE t(a); INSERT INTO t VALUES (1); CREATE VIEW v AS SELECT a FROM t")
	database.expectError(t, "ALTER TABLE other RENAME TO renamed; CREATE TABLE n(a); INSERT INTO n SELECT a FROM t; DROP TABLE t;\n"+
		"ALTER TABLE n RENAME TO t", "line 2: ")
	database.expectOutput(t, "SELECT a FROM t", "a\n1\n")
}

func TestMisplacedCommitRunsEarlierLines(t *testing.T) {
	database := newMemoryDatabase(t, "")
	database.expectError(t, "CREATE TABLE t(a);\nINSERT INTO t VALUES (1);\nCOMMIT", "line 3: ")
	database.expectOutput(t, "SELECT a FROM t", "a\n1\n")
}

func TestJSONOutputIncludesEmptyResults(t *testing.T) {
	newMemoryDatabase(t, "CREATE TABLE t(a)").expectOutput(t,
		".mode json\nBEGIN; SELECT a FROM t; DELETE FROM t; DELETE FROM t RETURNING a; SELECT 2 AS b; SELECT a FROM t; COMMIT",
		"[]\n[]\n[{\"b\":2}]\n[]\n")
}
