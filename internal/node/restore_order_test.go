package node

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/sql/job"
	"quorate/internal/storage/pagestore"
)

// startUpload returns once a restore reads its input. finishUpload supplies script and returns the restore's result.
func (n *testNode) startUpload(script string) (finishUpload func() error) {
	reader, writer := io.Pipe()
	result := make(chan error, 1)
	go func() {
		_, err := n.Restore(n.t.Context(), reader, true)
		reader.CloseWithError(err)
		result <- err
	}()
	_, err := io.WriteString(writer, "\n")
	require.NoError(n.t, err)
	return func() error {
		_, err := io.WriteString(writer, script)
		return errors.Join(err, writer.Close(), <-result)
	}
}

const (
	emptyItemsScript = "CREATE TABLE items (id INTEGER PRIMARY KEY, content);"
	oneItemScript    = emptyItemsScript + "INSERT INTO items DEFAULT VALUES;"
)

func TestLaterRestoreSupersedesAnUpload(t *testing.T) {
	cluster := startCluster(t)
	leader, followers := cluster.waitUntilReady()
	finishUpload := followers[0].startUpload(emptyItemsScript)
	_, err := followers[1].Restore(t.Context(), strings.NewReader(oneItemScript), true)
	require.NoError(t, err)
	leader.executeSQL("INSERT INTO items DEFAULT VALUES")
	followers[1].takeLeadership()
	requireClass(t, finishUpload(), query.ClassConflict)
	leader.expectItemCount(2)
}

func TestEarlierOrRefusedRestoreSupersedesNoUpload(t *testing.T) {
	leader, followers := startCluster(t).waitUntilReady()
	finishEarlier := followers[0].startUpload(emptyItemsScript)
	finishLater := followers[1].startUpload(oneItemScript)
	_, err := leader.Restore(t.Context(), strings.NewReader("not SQL"), true)
	requireClass(t, err, query.ClassSQL)
	_, err = leader.Restore(t.Context(), strings.NewReader(emptyItemsScript), false)
	requireClass(t, err, query.ClassInvalid)
	require.NoError(t, finishEarlier())
	require.NoError(t, finishLater())
	leader.expectItemCount(1)
}

func TestRepeatedRestoreStepsChangeNothing(t *testing.T) {
	leader, followers := startCluster(t).waitUntilReady()
	backup, err := leader.OpenBackup(t.Context())
	require.NoError(t, err)
	image, err := io.ReadAll(backup)
	require.NoError(t, errors.Join(err, backup.Close()))
	steps := []job.RestoreStep{
		{Action: job.RestoreBegin}, {Action: job.RestorePages, Pages: image},
		{Action: job.RestoreFinish, Offset: int64(len(image))},
	}
	for index := range steps {
		for _, step := range append(steps[index:index+1:index+1], steps[:index+1]...) {
			step.RestoreID, step.Overwrite = 7, true
			_, err := followers[0].backupService.calls.restoreStep(t.Context(), step)
			require.NoError(t, err)
			if step.Action == job.RestoreFinish {
				leader.executeSQL("INSERT INTO items DEFAULT VALUES")
			}
		}
	}
	leader.expectItemCount(2)
}

func (n *testNode) getStagedBytes() int64 {
	version := n.machine.Store.Acquire()
	defer version.Release()
	return int64(version.PageCount(n.machine.Database.Catalog().StagingSpace())) * pagestore.PageSize
}

func TestRestoreSurvivesLeadershipTransfers(t *testing.T) {
	cluster := startCluster(t)
	leader, followers := cluster.waitUntilReady()
	leader.executeSQL("INSERT INTO items SELECT value, randomblob(100000) FROM generate_series(1, 100)")
	backup, err := leader.OpenBackup(t.Context())
	require.NoError(t, err)
	image, err := io.ReadAll(backup)
	require.NoError(t, errors.Join(err, backup.Close()))
	leader.executeSQL("DELETE FROM items WHERE id > 1")
	result := make(chan error, 1)
	go func() {
		_, err := followers[0].Restore(t.Context(), bytes.NewReader(image), true)
		result <- err
	}()
	for transferCount := 1; len(result) == 0; transferCount++ {
		// Like any request, a step fails if it meets two transfers. Two steps of 1 MiB therefore commit in each term.
		current, others := cluster.waitUntilReady()
		expectedBytes := current.getStagedBytes() + 2<<20
		require.WaitUntil(t, testTimeout, "the restore advances", func() bool { return len(result) > 0 || current.getStagedBytes() >= expectedBytes })
		others[transferCount%2].takeLeadership()
	}
	require.NoError(t, <-result)
	leader.expectItemCount(100)
}
