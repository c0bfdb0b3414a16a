package sqltest

import (
	"bufio"
	"errors"
	"io"
	"os"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/pagestore"
)

// openSparseBackup opens a backup in a file that has holes in place of zero pages.
func (n *testNode) openSparseBackup() *plainDatabase {
	backup, err := n.Database.OpenBackup()
	require.NoError(n.t, err)
	defer backup.Close()
	plain := openPlainFile(n.t, nil)
	file, err := os.Create(plain.path)
	require.NoError(n.t, err)
	defer file.Close()
	var page fileformat.Page
	for reader, offset := bufio.NewReaderSize(backup, 1<<20), int64(0); ; offset += pagestore.PageSize {
		if _, err = io.ReadFull(reader, page[:]); errors.Is(err, io.EOF) {
			return plain
		}
		if err == nil && page != (fileformat.Page{}) {
			_, err = file.WriteAt(page[:], offset)
		}
		require.NoError(n.t, err)
	}
}

// The reserved pages, the backup and the truncation each cross the page at 1 GiB, which SQLite skips. Most
// pages below it are padding: they count as used, but are never written.
func TestJobsAndBackupsSkipTheLockBytePage(t *testing.T) {
	require.LongRun(t)
	const selectSQL = "SELECT count(*), sum(body = format('%9000d', id)) FROM t"
	node := openTestNodeWithCache(t, 16<<20, newUnopenedJobNode().getOptions())
	node.mustExecute("CREATE TABLE t (id INTEGER PRIMARY KEY, body)")
	var epoch *writer.Epoch
	node.Writer.SetEpochObserver(func(started *writer.Epoch) { epoch = started })
	node.restartWriter()
	runStep := func(run func(*writer.Head) error) {
		_, runError, commitError := epoch.RunStep(run)
		require.NoError(t, errors.Join(runError, commitError))
	}
	var padding []uint32
	runStep(func(head *writer.Head) error {
		for number := head.PageCount(); number < fileformat.LockBytePage-500; number++ {
			padding = append(padding, number)
		}
		return head.Resize(head.PageCount() + uint32(len(padding)))
	})
	node.mustExecute("INSERT INTO t SELECT value, format('%9000d', value) FROM generate_series(1, 1500)")
	startedCount, _ := node.Jobs.CountJobs()
	requireEqual(t, startedCount > 0, true)
	node.mustExecute("DELETE FROM t WHERE id <= 100")
	node.waitForCleanup()
	backup := node.openSparseBackup()
	requireEqual(t, backup.runSQL(selectSQL)+" | "+backup.runSQL("PRAGMA integrity_check(t)"), "1400,1400 | ok")
	runStep(func(head *writer.Head) error { return head.FreePages(padding) })
	node.requireIntegrity()
	node.mustExecute("VACUUM")
	node.requireIntegrity()
	requireEqual(t, node.querySQL(selectSQL), "1400,1400")
	requireEqual(t, node.queryInteger("PRAGMA page_count") < 5000, true)
}
