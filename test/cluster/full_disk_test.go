package cluster_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"quorate/api"
	"quorate/client"
	"quorate/internal/consensus/raftlog"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

const (
	volumeBytes     = 100 << 20
	createBlobTable = "CREATE TABLE writes (id INTEGER PRIMARY KEY, content BLOB)"
	insertBlob      = "INSERT INTO writes (content) VALUES (randomblob(1 << 20))"
	updateBlob      = "UPDATE writes SET content = randomblob(1 << 20) WHERE id = 1"
)

func mountVolume(t *testing.T, node *localcluster.Node, sizeBytes int) {
	require.NoError(t, os.Mkdir(node.DataDirectory, 0o700))
	if err := unix.Mount("tmpfs", node.DataDirectory, "tmpfs", 0, fmt.Sprint("size=", sizeBytes)); err != nil {
		clustertest.SkipOrFail(t, "mounting a tmpfs needs root: "+err.Error())
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(node.DataDirectory, unix.MNT_DETACH)) })
}

// startOnSmallVolumes starts three nodes, each on a tmpfs of volumeBytes, with an empty table called writes.
func startOnSmallVolumes(t *testing.T, serveArguments ...string) fixture {
	cluster := clustertest.New(t, localcluster.Options{NodeCount: 3, ServeArguments: serveArguments})
	for _, node := range cluster.Nodes() {
		mountVolume(t, node, volumeBytes)
	}
	f := fixture{cluster, t, clustertest.NewContext(t), clustertest.NewClient(t, cluster)}
	require.NoError(t, errors.Join(f.StartNodes(), f.WaitForFullStrength(f.ctx)))
	_, err := f.client.Execute(f.ctx, createBlobTable)
	require.NoError(t, err)
	return f
}

// waitForPreallocatedLog waits until node has the two spare segments that it allocates in the background after its start.
func (f fixture) waitForPreallocatedLog(node *localcluster.Node) {
	f.t.Helper()
	require.WaitUntil(f.t, clustertest.Timeout, "two log segments of "+node.ID+" are preallocated", func() bool {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "log", "*.log"))
		require.NoError(f.t, err)
		return len(slices.DeleteFunc(paths, func(path string) bool {
			info, err := os.Stat(path)
			return err != nil || info.Size() < raftlog.DefaultSegmentSize
		})) >= 2
	})
}

// fillVolume takes all free space of node's volume with a file called filler. The node can still append
// to its preallocated log segments.
func (f fixture) fillVolume(node *localcluster.Node) {
	f.t.Helper()
	f.waitForPreallocatedLog(node)
	require.ErrorIs(f.t, os.WriteFile(filepath.Join(node.DataDirectory, "filler"), make([]byte, volumeBytes), 0o600), unix.ENOSPC)
	_, err := node.WaitForStatus(f.ctx, func(status api.Status) bool { return status.Disk.FreeBytes < status.Disk.ReserveBytes/4 })
	require.NoError(f.t, err)
}

// tryWrite reports whether sql committed. The only other permitted outcome is a refusal for lack of space.
func (f fixture) tryWrite(sql string) bool {
	f.t.Helper()
	for _, node := range f.Nodes() {
		require.NoError(f.t, node.CheckUnexpectedExit())
	}
	_, err := f.client.Execute(f.ctx, sql)
	if err != nil && !strings.Contains(err.Error(), "disk is full") {
		f.t.Fatalf("%s: %v", sql, err)
	}
	return err == nil
}

func (f fixture) retryWrite(sql string) {
	f.t.Helper()
	require.WaitUntil(f.t, clustertest.Timeout, sql+" commits", func() bool { return f.tryWrite(sql) })
}

// TestRunbookRecoversFromAFullDisk follows the section "Full disk" of docs/runbook.md.
func TestRunbookRecoversFromAFullDisk(t *testing.T) {
	t.Parallel()
	f := startOnSmallVolumes(t)
	_, err := f.client.Query(f.ctx, "SELECT randomblob(10000) AS content FROM generate_series(1, 20000) ORDER BY content")
	if err == nil || !strings.Contains(err.Error(), "temporary files") {
		t.Fatalf("a sort of 200 MB: error = %v, expected the limit on temporary files", err)
	}
	if f.tryWrite("INSERT INTO writes (content) SELECT randomblob(1 << 20) FROM generate_series(1, 120)") {
		t.Fatal("a write that exceeds the volume committed")
	}
	var rowCount int64
	for f.retryWrite(insertBlob); f.tryWrite(insertBlob); {
		rowCount++
	}
	rowCount++
	t.Logf("the volumes are full after %d rows", rowCount)

	// Updates leave garbage in the page store, and an absent member makes the others retain their logs.
	f.Nodes()[2].Kill()
	for range 120 {
		f.retryWrite(updateBlob)
	}
	f.KillNodes()
	require.NoError(t, errors.Join(f.StartNodes(), f.WaitForFullStrength(f.ctx)))
	f.expectRowCount(rowCount)
	f.runAdministration("verify")
	f.runAdministration("backup", filepath.Join(t.TempDir(), "backup.db"))

	f.retryWrite("DELETE FROM writes")
	for range rowCount / 2 {
		f.retryWrite(insertBlob)
	}
	f.retryWrite("DROP TABLE writes")
	f.retryWrite(createBlobTable)
	for range rowCount / 2 {
		f.retryWrite(insertBlob)
	}
	for _, node := range f.Nodes() {
		require.NoError(t, unix.Mount("", node.DataDirectory, "", unix.MS_REMOUNT, "size=500m"))
	}
	for range rowCount {
		f.retryWrite(insertBlob)
	}
	f.expectRowCount(rowCount/2 + rowCount)
}

func TestNodesSurviveVolumesThatAnotherProgramFills(t *testing.T) {
	t.Parallel()
	f := startOnSmallVolumes(t)
	f.retryWrite(insertBlob)
	for _, node := range f.Nodes() {
		f.fillVolume(node)
	}
	for range 40 {
		f.tryWrite(updateBlob)
	}
	f.expectRowCount(1)
	f.KillNodes()
	require.NoError(t, errors.Join(f.StartNodes(), f.WaitForFullStrength(f.ctx)))
	f.expectRowCount(1)
	f.runAdministration("verify")
	for _, node := range f.Nodes() {
		require.NoError(t, os.Remove(filepath.Join(node.DataDirectory, "filler")))
	}
	f.retryWrite(insertBlob)
	f.expectRowCount(2)
}

func TestStandbyOnASmallVolumeWaitsForSpace(t *testing.T) {
	t.Parallel()
	f := startFixtureWith(t, localcluster.Options{NodeCount: 3})
	f.retryWrite("ALTER TABLE writes ADD content BLOB")
	standby, err := f.AddNode("n4")
	require.NoError(t, err)
	mountVolume(t, standby, 30<<20)
	f.startUntilReady(standby)
	for range 40 {
		if !f.tryWrite(insertBlob) {
			t.Fatal("the full volume of a standby caused a refusal")
		}
	}
	require.NoError(t, localcluster.WaitUntil(f.ctx, f.Nodes(), func() error {
		if !strings.Contains(standby.ReadLogTail(100), "the log waits for disk space") {
			return errors.New("the standby's log is not full")
		}
		return nil
	}))
	require.NoError(t, unix.Mount("", standby.DataDirectory, "", unix.MS_REMOUNT, "size=500m"))
	f.runAdministration("verify")
}

func TestInsertsContinueWithOneFullVoter(t *testing.T) {
	for name, isLeaderFull := range map[string]bool{"follower": false, "leader": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const minRowCount = 8
			f := startOnSmallVolumes(t, "--cache-mib", "2")
			leader, followers, err := f.FindVoters(f.ctx)
			require.NoError(t, err)
			fullNode := followers[0]
			if isLeaderFull {
				fullNode = leader
			}
			f.fillVolume(fullNode)
			for _, node := range f.Nodes() {
				_, err := node.WaitForStatus(f.ctx, func(status api.Status) bool {
					return status.Leader != "" && status.Leader != fullNode.ID && slices.ContainsFunc(status.Members, func(member api.MemberStatus) bool {
						return member.Disk != nil && member.Disk.HeadroomBytes < 0
					})
				})
				require.NoError(t, err)
			}
			time.Sleep(500 * time.Millisecond) // The leader renews its growth budget every 250 ms.
			// The full node keeps up until it has used the log segments that it allocated earlier.
			var rowCount int64
			for ; rowCount < minRowCount || f.getStatus(fullNode).Ready; rowCount++ {
				if !f.tryWrite(insertBlob) {
					t.Fatalf("insert %d was refused although a quorum has space", rowCount)
				}
				if rowCount >= minRowCount {
					time.Sleep(250 * time.Millisecond) // Otherwise the other volumes fill before the stall is reported.
				}
			}

			require.NoError(t, os.Remove(filepath.Join(fullNode.DataDirectory, "filler")))
			require.NoError(t, f.WaitForFullStrength(f.ctx))
			f.expectRowCount(rowCount)
			f.runAdministration("verify")
		})
	}
}

func TestFullLeaderHoldsWritesForItsSuccessor(t *testing.T) {
	t.Parallel()
	f := startOnSmallVolumes(t)
	leader, followers, err := f.FindVoters(f.ctx)
	require.NoError(t, err)
	fullNode := followers[0]
	options := f.GetClientOptions()
	options.DisableRetries = true
	singleAttemptClient, err := client.New(options)
	require.NoError(t, err)
	defer singleAttemptClient.Close()
	writeOnFullLeader := func(sql string, isBatched bool) {
		require.NoError(t, f.client.TransferLeadership(f.ctx, fullNode.ID))
		_, err := singleAttemptClient.Run(f.ctx, client.Request{Statements: []client.Statement{{SQL: sql}}, Batched: isBatched})
		// Without an idempotency key, an unrelated election can leave the outcome unknown.
		if err != nil && !client.IsOutcomeUnknown(err) {
			t.Errorf("%s: error = %v, although a quorum has space", sql, err)
		}
	}

	f.retryWrite("INSERT INTO writes (content) VALUES (NULL)")
	for _, node := range []*localcluster.Node{leader, followers[1]} {
		require.NoError(t, unix.Mount("", node.DataDirectory, "", unix.MS_REMOUNT, "size=1g"))
	}
	f.fillVolume(fullNode)
	writeOnFullLeader("INSERT INTO writes (content) VALUES (randomblob(50000))", false)
	writeOnFullLeader("UPDATE writes SET content = randomblob(100000)", true)

	// This much headroom causes no transfer by itself, but is too little for two copies of the write.
	require.NoError(t, os.Truncate(filepath.Join(fullNode.DataDirectory, "filler"), 10<<20))
	status, err := fullNode.WaitForStatus(f.ctx, func(status api.Status) bool { return status.Disk.HeadroomBytes > status.Disk.ReserveBytes/4 })
	require.NoError(t, err)
	writeOnFullLeader(fmt.Sprintf("INSERT INTO writes (content) VALUES (randomblob(%d))", status.Disk.HeadroomBytes*2/3), false)
}
