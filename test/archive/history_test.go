package archive_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/api"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

const (
	createNotes = "CREATE TABLE notes (note TEXT); INSERT INTO notes VALUES ('first')"
	// operationPause separates two operations in the output of `quorate archive list`.
	operationPause = 2 * time.Second
	selectNotes    = "SELECT group_concat(note) FROM notes"
)

func selectDirectory(directory string) string { return "QUORATE_ARCHIVE_URL=file://" + directory }

// blockDirectory puts a file in the place of directory until unblock is called.
func (f *fixture) blockDirectory(directory string) (unblock func()) {
	for _, node := range f.Nodes() {
		require.NoError(f.t, node.Pause())
	}
	require.NoError(f.t, os.Rename(directory, directory+".moved"))
	require.NoError(f.t, os.WriteFile(directory, nil, 0o600))
	for _, node := range f.Nodes() {
		node.Resume()
	}
	f.waitForStatus(func(status api.Status) bool { return status.Archive.Error != "" })
	return func() {
		require.NoError(f.t, os.Symlink(directory+".moved", directory+".link"))
		require.NoError(f.t, os.Rename(directory+".link", directory))
	}
}

func TestRolledBackDisksBeginAnotherHistory(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 3} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, nodeCount, selectDirectory(t.TempDir()))
			f.executeSQL(createNotes)
			require.NoError(t, f.WaitUntilDurable(f.newContext(), f.Nodes()[0])) // It is the survivor of the recovery below.
			f.KillNodes()
			images := map[*localcluster.Node]*localcluster.Image{}
			for _, node := range f.Nodes() {
				image, err := node.TakeImage()
				require.NoError(t, err)
				images[node] = image
			}
			f.startCluster()
			f.executeSQL("INSERT INTO notes VALUES ('original')")
			beforeRollback, original := f.formatArchivedTime(), f.waitForArchive().Archive.History
			f.KillNodes()
			for node, image := range images {
				require.NoError(t, node.PowerOff())
				require.NoError(t, node.RestoreImage(image))
			}
			f.expectRollbackRefusal(original)
			environment := f.environment
			if survivor := f.Nodes()[0]; nodeCount == 1 {
				f.environment = append(environment, "QUORATE_ACCEPT_DATA_LOSS=true")
			} else {
				f.runCommand(true, "", "recover", "--force", "--data-dir", survivor.DataDirectory, "--runtime-dir", survivor.RuntimeDirectory())
				for _, node := range f.Nodes()[1:] {
					require.NoError(t, node.Wipe())
				}
			}
			f.startCluster()
			f.environment = environment
			f.executeSQL("INSERT INTO notes VALUES ('fork')")
			fork := f.waitForArchive().Archive.History

			f.expectIntactHistories(2)
			f.expectAmbiguousRestore()
			f.expectRestoredText(selectNotes, "first,original", "--time", beforeRollback)
			f.expectRestoredText(selectNotes, "first,original", "--history", original)
			f.expectRestoredText(selectNotes, "first,fork", "--history", fork)
			f.waitForArchiveError("history " + original + " may hold writes that this cluster lacks")
			f.powerOffNodes()
			f.startCluster()
			f.expectNotes("<first,fork>")
		})
	}
}

func TestNeighbourAndEmptyNodeCannotUseAnArchive(t *testing.T) {
	archive := selectDirectory(t.TempDir())
	owner := startFixture(t, 1, archive)
	owner.executeSQL(createNotes)
	require.NoError(t, owner.Nodes()[0].Terminate(owner.newContext()))

	neighbour := startFixture(t, 3)
	neighbour.KillNodes()
	neighbour.environment = []string{archive}
	neighbour.startCluster()
	neighbour.executeSQL("CREATE TABLE other (id)")
	neighbour.waitForArchiveError("belongs to the cluster")

	owner.destroyNodes()
	require.NoError(t, owner.StartNodes())
	require.WaitUntil(t, clustertest.Timeout, "the empty node exits", func() bool { return !owner.Nodes()[0].IsRunning() })
	if log := owner.Nodes()[0].ReadLogTail(5); !strings.Contains(log, "--discard-cluster") {
		t.Errorf("the log does not name --discard-cluster:\n%s", log)
	}
	owner.KillNodes()
	owner.expectIntactHistories(1)
	owner.expectRestoredText(selectNotes, "first")
}

// compactLog writes until the log no longer holds any earlier entry.
func (f *fixture) compactLog() {
	f.executeSQL("CREATE TABLE scans (content)")
	for range 6 {
		f.executeSQL("INSERT INTO scans VALUES (randomblob(4000000))")
		f.waitForStatus(func(status api.Status) bool { return status.CheckpointIndex == status.LastLogIndex })
	}
}

func TestOutageLongerThanTheLogLeavesAVisibleGap(t *testing.T) {
	directory := createArchiveDirectory(t)
	f := startFixture(t, 1, selectDirectory(directory), "QUORATE_MAX_LOG_MIB=1", "QUORATE_CHECKPOINT_INTERVAL=100ms")
	f.executeSQL(createNotes)
	beforeOutage := f.formatArchivedTime()
	unblock := f.blockDirectory(directory)
	f.executeSQL("INSERT INTO notes VALUES ('during the outage')")
	duringOutage := formatNow()
	f.compactLog()
	unblock()
	f.waitForArchive()
	f.expectIntactHistories(2)
	f.runCommand(false, "does not cover", "restore", "--overwrite", "--time", duringOutage)
	f.expectRestoredText(selectNotes, "first", "--time", beforeOutage)
	f.expectRestoredText(selectNotes, "first,during the outage")
}

func TestHistoryThatCannotBeComparedAfterARollbackIsNotContinued(t *testing.T) {
	t.Parallel()
	for _, cause := range []string{"compaction", "damage"} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			directory, memory := t.TempDir(), t.TempDir()
			f := startFixture(t, 1, selectDirectory(directory), "QUORATE_MAX_LOG_MIB=1", "QUORATE_CHECKPOINT_INTERVAL=100ms")
			f.executeSQL(createNotes)
			f.waitForArchive()
			f.KillNodes()
			node, environment := f.Nodes()[0], f.environment
			image, err := node.TakeImage()
			require.NoError(t, err)
			require.NoError(t, os.CopyFS(memory, os.DirFS(node.RuntimeDirectory())))
			f.startCluster()
			f.executeSQL("INSERT INTO notes VALUES ('original')")
			original := f.waitForArchive().Archive
			f.executeSQL("INSERT INTO notes VALUES ('last')")
			f.waitForArchive()
			f.KillNodes()
			require.NoError(t, node.PowerOff())
			require.NoError(t, node.RestoreImage(image))
			require.NoError(t, os.CopyFS(node.RuntimeDirectory(), os.DirFS(memory)))

			f.environment = environment[1:]
			f.startCluster()
			for range 10 {
				f.executeSQL("UPDATE notes SET note = note || '.'")
			}
			if cause == "compaction" {
				f.compactLog()
			} else {
				segments, err := filepath.Glob(filepath.Join(directory, original.History, "log/*"))
				require.NoError(t, err)
				require.NoError(t, os.Truncate(segments[len(segments)-1], 1))
			}
			f.KillNodes()
			f.environment = environment
			f.startCluster()
			f.waitForArchive()
			f.expectAmbiguousRestore() // Retention deletes exactly the histories that a restore ignores.
			f.expectRestoredText(selectNotes, "first,original", "--history", original.History, "--index", fmt.Sprint(original.ArchivedIndex))
		})
	}
}

func TestReplacementOfADiscardedClusterAcceptsNoWriteBeforeTheRestore(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3, selectDirectory(t.TempDir()))
	f.executeSQL(createNotes)
	clusterID := f.waitForArchive().ClusterID
	f.destroyNodes()
	f.environment = append(f.environment, "QUORATE_DISCARD_CLUSTER="+clusterID)
	f.startCluster()
	f.runCommand(false, "accepts no write before", "sql", createNotes)
	f.runCommand(true, "Restored", "restore", "--history", clusterID)
	f.executeSQL("INSERT INTO notes VALUES ('second')")
}

func TestOverwrittenPagesOfAnIdleClusterExpire(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	f := startFixture(t, 1, selectDirectory(directory), "QUORATE_ARCHIVE_RETENTION=2s", "QUORATE_ARCHIVE_CHECKPOINT_INTERVAL=1s")
	listBases := func() []string {
		paths, err := filepath.Glob(filepath.Join(directory, "*/pages/*-0-0"))
		require.NoError(t, err)
		return paths
	}
	f.executeSQL(createNotes + "; INSERT INTO notes SELECT hex(randomblob(500)) FROM generate_series(1, 100)")
	require.WaitUntil(t, clustertest.Timeout, "a checkpoint has the row", func() bool { return len(listBases()) > 0 })
	firstBase := listBases()[0]
	f.executeSQL("UPDATE notes SET note = hex(randomblob(400)) WHERE rowid = 2")
	require.WaitUntil(t, clustertest.Timeout, "the pages have expired", func() bool { return !slices.Contains(listBases(), firstBase) })
	require.WaitUntil(t, 30*time.Second, "the log holds no row", func() bool {
		paths, err := filepath.Glob(filepath.Join(directory, "*/log/*"))
		require.NoError(t, err)
		return !slices.ContainsFunc(paths, func(path string) bool {
			info, err := os.Stat(path)
			return err != nil || info.Size() > 400
		})
	})
	f.KillNodes()
	f.environment = f.environment[:1]
	f.startCluster()
	f.executeSQL("DELETE FROM notes WHERE rowid > 1")
	f.waitForArchive()
	f.expectIntactHistories(1)
	f.expectRestoredText(selectNotes, "first")
}

func TestListPointsBeforeAnOperationThatRunsInSmallSteps(t *testing.T) {
	f := startFixture(t, 1, selectDirectory(t.TempDir()))
	f.executeSQL(createNotes + "; INSERT INTO notes SELECT hex(zeroblob(200)) FROM generate_series(1, 200000)")
	f.waitForArchive()
	time.Sleep(operationPause)
	since := formatNow()
	f.executeSQL("DROP TABLE notes")
	f.waitForArchive()
	output := f.runCommand(true, "--index", "archive", "list", "--since", since)
	for _, match := range regexp.MustCompile(`--index (\d+)`).FindAllStringSubmatch(output, -1) {
		f.expectRestoredText("SELECT count(*) FROM notes", "200001", "--index", match[1])
	}
}

func TestListShowsASchemaChangeAndNoChangeOfASlot(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1, selectDirectory(t.TempDir()))
	f.executeSQL(createNotes)
	f.waitForArchive()
	since := formatNow()
	f.runCommand(true, "starts at", "changes", "create", "warehouse")
	f.waitForArchive()
	f.runCommand(true, `"operations": []`, "archive", "list", "--json", "--since", since)
	f.executeSQL("CREATE TABLE mistake (note TEXT)")
	f.waitForArchive()
	f.runCommand(true, "Schema changes", "archive", "list", "--since", since)
}

func TestListFindsALargeDeleteAndRetentionExpiresIt(t *testing.T) {
	t.Parallel() // SeaweedFS delays writes during its first 15 s.
	_, environment := startS3Server(t)
	f := startFixture(t, 1, environment...)
	f.executeSQL(createNotes)
	for range 5 {
		f.executeSQL("INSERT INTO notes SELECT hex(randomblob(100)) FROM generate_series(1, 2000)")
	}
	f.waitForArchive()
	time.Sleep(operationPause)
	since := formatNow()
	f.executeSQL("DELETE FROM notes WHERE note <> 'first'")
	f.waitForArchive()
	var list struct {
		Histories []struct {
			FirstIndex          uint64 `json:"first_index"`
			Changes, Operations []struct {
				Index uint64
				Time  string
			}
		}
	}
	readList := func() {
		require.NoError(t, json.Unmarshal([]byte(f.runCommand(true, "", "archive", "list", "--json", "--limit", "1", "--since", since)), &list))
	}
	readList()
	largest := append(list.Histories[0].Operations, list.Histories[0].Changes...)[0] // On a busy machine, it runs as a job.
	indexBefore := fmt.Sprint(largest.Index - 1)
	f.runCommand(true, "--index "+indexBefore, "archive", "list", "--all", "--since", largest.Time)
	f.expectRestoredText("SELECT count(*) FROM notes", "10001", "--index", indexBefore)
	f.expectRestoredText("SELECT count(*) FROM notes", "10001", "--time", largest.Time)

	f.executeSQL("INSERT INTO notes VALUES ('last')")
	f.KillNodes()
	f.environment = append(f.environment, "QUORATE_ARCHIVE_RETENTION=1s")
	f.startCluster()
	require.WaitUntil(t, clustertest.Timeout, "the delete has expired", func() bool {
		f.executeSQL("UPDATE notes SET note = iif(note = 'last', 'LAST', 'last') WHERE rowid > 1")
		f.waitForArchive()
		readList()
		return list.Histories[0].FirstIndex > largest.Index
	})
	f.KillNodes()
	f.runCommand(false, "does not cover", "restore", "--index", indexBefore)
	f.expectIntactHistories(1)
	f.expectRestoredText("SELECT count(*) FROM notes", "2")
}
