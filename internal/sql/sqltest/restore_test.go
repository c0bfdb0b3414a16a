package sqltest

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/sql/importer"
	"quorate/internal/sql/job"
	"quorate/internal/sql/writer"
)

func (n *testNode) readBackup() []byte {
	reader, err := n.Database.OpenBackup()
	require.NoError(n.t, err)
	n.mustExecute("CREATE TABLE after_backup (a); DROP TABLE after_backup")
	content, err := io.ReadAll(reader)
	require.NoError(n.t, errors.Join(err, reader.Close()))
	requireEqual(n.t, int64(len(content)), reader.SizeBytes)
	return content
}

func (n *testNode) listRestoreSteps(source []byte, overwrite bool) (steps []job.RestoreStep) {
	file, err := importer.Import(bytes.NewReader(source), n.t.TempDir(), func() *query.Error { return nil })
	require.NoError(n.t, err)
	defer file.Reset()
	require.NoError(n.t, job.RestoreSender{Overwrite: overwrite, Send: func(step job.RestoreStep) error {
		step.Pages = bytes.Clone(step.Pages)
		steps = append(steps, step)
		return nil
	}}.SendFile(io.NewSectionReader(file, 0, file.Size()), file.Size()))
	return steps
}

func (n *testNode) runRestoreSteps(steps ...job.RestoreStep) error {
	for _, step := range steps {
		if err := n.Jobs.RunRestoreStep(step); err != nil {
			return err
		}
	}
	return nil
}

func (n *testNode) restoreFrom(source []byte, overwrite bool) error {
	return n.runRestoreSteps(n.listRestoreSteps(source, overwrite)...)
}

func (n *testNode) countStagedPages() uint32 {
	version := n.Store.Acquire()
	defer version.Release()
	return version.PageCount(n.Database.Catalog().StagingSpace())
}

func TestRestoreOfABackupHasTheSameContent(t *testing.T) {
	source := newTestNode(t, groupTestSchema, "PRAGMA user_version = 3",
		"INSERT INTO parent (payload) SELECT randomblob(5000) FROM generate_series(1, 500)")
	destination := newTestNode(t)
	emptyBackup, emptyDigest, backup := destination.readBackup(), destination.computeDigest(), source.readBackup()
	require.NoError(t, destination.restoreFrom(backup, false))
	requireEqual(t, destination.computeDigest(), source.computeDigest())
	requireEqual(t, destination.executeAtomic("DELETE FROM parent"), "changed 500, id 0")
	requireEqual(t, destination.querySQL("SELECT count(*) FROM parent"), "0")

	requireEqual[error](t, destination.restoreFrom(emptyBackup, false), job.ErrDatabaseNotEmpty)
	require.NoError(t, destination.restoreFrom(emptyBackup, true))
	requireEqual(t, destination.computeDigest(), emptyDigest)
	requireEqual(t, destination.querySQL("SELECT count(*) FROM parent"), "error: no such table: parent")
	requireEqual(t, destination.countStagedPages(), 0)
}

func TestWriteThatARestoreRevertedRunsAgainUnderItsKey(t *testing.T) {
	node := newTestNode(t, "CREATE TABLE invoices (id INTEGER PRIMARY KEY)")
	backup := node.readBackup()
	node.executeWithKey("invoice-7", "INSERT INTO invoices VALUES (7)")
	require.NoError(t, node.restoreFrom(backup, true))
	for range 2 {
		requireEqual(t, node.executeWithKey("invoice-7", "INSERT INTO invoices VALUES (7)"), "changed 1, id 7")
		requireEqual(t, node.querySQL("SELECT * FROM invoices"), "7")
		node.restartWriter()
	}
}

func TestLaterRestoreSupersedesAnUnfinishedOne(t *testing.T) {
	const insert = "INSERT INTO t VALUES ('inserted')"
	node := newTestNode(t, "CREATE TABLE t (a)")
	first, second := node.listRestoreSteps([]byte("CREATE TABLE t AS SELECT 'first'"), true),
		node.listRestoreSteps([]byte("CREATE TABLE t AS SELECT 'second'"), true)
	require.NoError(t, node.runRestoreSteps(first[0], first[1], second[0], second[1]))
	requireEqual[error](t, node.runRestoreSteps(first[2]), job.ErrRestoreSuperseded)
	node.mustExecute(insert)
	require.NoError(t, node.runRestoreSteps(second[2]))
	node.mustExecute(insert)
	requireEqual(t, node.querySQL("SELECT * FROM t"), "second; inserted")
}

func TestRestoreRefusesToReplaceATableCreatedMeanwhile(t *testing.T) {
	node := newTestNode(t)
	steps := node.listRestoreSteps([]byte("CREATE TABLE restored (a)"), false)
	require.NoError(t, node.runRestoreSteps(steps[:2]...))
	node.mustExecute("CREATE TABLE created (a)")
	requireEqual[error](t, node.runRestoreSteps(steps[2]), job.ErrDatabaseNotEmpty)
	requireEqual(t, node.querySQL("SELECT name FROM sqlite_schema"), "created")
}

func TestAbandonedRestoreExpires(t *testing.T) {
	node := newTestNode(t)
	steps := node.listRestoreSteps([]byte("CREATE TABLE restored (a)"), false)
	require.NoError(t, node.runRestoreSteps(steps[:2]...))
	node.restartWriter()
	requireEqual(t, node.countStagedPages(), 2)
	node.executeBatch(writer.NewCommand(newRequest(true, "SELECT 1"), time.Now().Add(time.Hour)))
	requireEqual(t, node.countStagedPages(), 0)
	requireEqual[error](t, node.runRestoreSteps(steps[2]), job.ErrRestoreSuperseded)
}

func TestDigestDetectsEveryKindOfDifference(t *testing.T) {
	node := newTestNode(t,
		"CREATE TABLE t (a); CREATE TABLE keyed (a PRIMARY KEY) WITHOUT ROWID; CREATE VIRTUAL TABLE search USING fts5(a)")
	digests := map[string]bool{node.computeDigest(): true}
	require.NoError(t, node.putRecord("user/a", []byte{1}))
	commands := []writer.Command{{}, newCommand(&query.Request{IdempotencyKey: "key"})}
	for _, sql := range []string{
		"INSERT INTO t VALUES (1)", "UPDATE t SET a = '1'", "UPDATE t SET rowid = 2", "INSERT INTO keyed VALUES (1)",
		"INSERT INTO search VALUES ('word')", "CREATE INDEX by_a ON t (a)", "PRAGMA user_version = 1",
	} {
		commands = append(commands, newCommand(newRequest(true, sql)))
	}
	for _, command := range commands {
		node.executeBatch(command)
		digests[node.computeDigest()] = true
	}
	requireEqual(t, len(digests), len(commands)+1)
}
