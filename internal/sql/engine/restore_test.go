package engine

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/sql/query"
)

func (n *testNode) readBackup() []byte {
	reader, size, err := n.OpenBackup()
	require.NoError(n.t, err)
	n.mustExecute("CREATE TABLE after_backup (a); DROP TABLE after_backup")
	content, err := io.ReadAll(reader)
	require.NoError(n.t, errors.Join(err, reader.Close()))
	requireEqual(n.t, int64(len(content)), size)
	return content
}

func (n *testNode) collectRestoreCommands(script string, overwrite bool) (commands [][]byte) {
	require.NoError(n.t, n.Restore(n.t.Context(), strings.NewReader(script), overwrite, func(command []byte) error {
		commands = append(commands, command)
		return nil
	}))
	return commands
}

func (n *testNode) countStagedPages() uint32 {
	return n.applier.pages.PageCount(n.applier.state.getStagingSpace())
}

func TestRestoreOfABackupHasTheSameContent(t *testing.T) {
	source := newTestNode(t, determinismSchema, "PRAGMA user_version = 3",
		"INSERT INTO parent (payload) SELECT randomblob(5000) FROM generate_series(1, 500)")
	destination := newTestNode(t)
	emptyBackup, emptyDigest, backup := destination.readBackup(), destination.computeDigest(), source.readBackup()
	require.NoError(t, destination.Restore(t.Context(), bytes.NewReader(backup), false, destination.propose))
	requireEqual(t, destination.computeDigest(), source.computeDigest())
	requireEqual(t, destination.executeAtomic("DELETE FROM parent"), "changed 500, id 0")
	requireEqual(t, destination.querySQL("SELECT count(*) FROM parent"), "0")

	requireEqual[error](t, destination.Restore(t.Context(), bytes.NewReader(emptyBackup), false, destination.propose), errDatabaseNotEmpty)
	require.NoError(t, destination.Restore(t.Context(), bytes.NewReader(emptyBackup), true, destination.propose))
	requireEqual(t, destination.computeDigest(), emptyDigest)
	requireEqual(t, destination.querySQL("SELECT count(*) FROM parent"), "error: no such table: parent")
	requireEqual(t, destination.countStagedPages(), 0)
}

func TestLaterRestoreSupersedesAnUnfinishedOne(t *testing.T) {
	node := newTestNode(t, "CREATE TABLE t (a)")
	first, second := node.collectRestoreCommands("CREATE TABLE t AS SELECT 'first'", true),
		node.collectRestoreCommands("CREATE TABLE t AS SELECT 'second'", true)
	insert := encodeTestRequest(t, newRequest(true, "INSERT INTO t VALUES ('inserted')"))
	node.applier.writer.group.remainingIndividualRuns = 0
	results := node.applyBatch(first[0], first[1], second[0], insert, second[1], first[2], insert, second[2], insert)
	requireEqual(t, results[5].Error, errRestoreSuperseded)
	requireEqual(t, node.querySQL("SELECT * FROM t"), "second; inserted")
}

func TestRestoreRefusesToReplaceATableCreatedMeanwhile(t *testing.T) {
	node := newTestNode(t)
	commands := node.collectRestoreCommands("CREATE TABLE restored (a)", false)
	node.applyBatch(commands[:2]...)
	node.mustExecute("CREATE TABLE created (a)")
	requireEqual[error](t, node.propose(commands[2]), errDatabaseNotEmpty)
	requireEqual(t, node.querySQL("SELECT name FROM sqlite_schema"), "created")
}

func TestAbandonedRestoreExpires(t *testing.T) {
	node := newTestNode(t)
	commands := node.collectRestoreCommands("CREATE TABLE restored (a)", false)
	node.applyBatch(commands[:2]...)
	require.NoError(t, node.Reload())
	requireEqual(t, node.countStagedPages(), 2)
	laterCommand, err := EncodeRequest(newRequest(true, "SELECT 1"), time.Now().Add(2*restoreIdleTimeout))
	require.NoError(t, errors.Join(err, node.propose(laterCommand)))
	requireEqual(t, node.countStagedPages(), 0)
	requireEqual[error](t, node.propose(commands[2]), errRestoreSuperseded)
}

func TestDigestDetectsEveryKindOfDifference(t *testing.T) {
	node := newTestNode(t,
		"CREATE TABLE t (a); CREATE TABLE keyed (a PRIMARY KEY) WITHOUT ROWID; CREATE VIRTUAL TABLE search USING fts5(a)")
	commands := [][]byte{EncodePutRecord("user/a", nil), encodeTestRequest(t, &query.Request{IdempotencyKey: "key"})}
	for _, sql := range []string{
		"INSERT INTO t VALUES (1)", "UPDATE t SET a = '1'", "UPDATE t SET rowid = 2", "INSERT INTO keyed VALUES (1)",
		"INSERT INTO search VALUES ('word')", "CREATE INDEX by_a ON t (a)", "PRAGMA user_version = 1",
	} {
		commands = append(commands, encodeTestRequest(t, newRequest(true, sql)))
	}
	digests := map[string]bool{node.computeDigest(): true}
	for _, command := range commands {
		require.NoError(t, node.propose(command))
		digests[node.computeDigest()] = true
	}
	requireEqual(t, len(digests), len(commands)+1)
}
