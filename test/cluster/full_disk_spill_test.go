package cluster_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"quorate/api"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/require"
)

// A volume without free inodes returns ENOSPC for a new segment, although the growth budget has admitted the write.
func TestLeaderSurvivesASpillWithoutDiskSpace(t *testing.T) {
	t.Parallel()
	f := startOnSmallVolumes(t, "--cache-mib", "2")
	f.retryWrite(insertBlob)
	leader, followers, err := f.FindVoters(f.ctx)
	require.NoError(t, err)
	setInodeLimit := func(inodeCount uint64) error {
		return unix.Mount("", leader.DataDirectory, "", unix.MS_REMOUNT, fmt.Sprint("nr_inodes=", inodeCount))
	}
	require.NoError(t, localcluster.WaitUntil(f.ctx, f.Nodes(), func() error {
		var usage unix.Statfs_t
		require.NoError(t, unix.Statfs(leader.DataDirectory, &usage))
		return setInodeLimit(usage.Files - usage.Ffree)
	}))
	result := make(chan error, 1)
	go func() {
		_, err := f.client.Execute(f.ctx, "INSERT INTO writes (content) SELECT randomblob(1 << 20) FROM generate_series(1, 6)")
		result <- err
	}()
	require.NoError(t, localcluster.WaitUntil(f.ctx, f.Nodes(), func() error {
		if !strings.Contains(leader.ReadLogTail(100), "the database waits for disk space") {
			return errors.New("the leader's database does not wait for disk space")
		}
		return nil
	}))
	_, err = followers[0].WaitForStatus(f.ctx, func(status api.Status) bool { return status.Leader != "" && status.Leader != leader.ID })
	require.NoError(t, err)
	f.retryWrite(insertBlob)
	require.NoError(t, setInodeLimit(100000))
	require.NoError(t, errors.Join(<-result, leader.CheckUnexpectedExit()))
	f.expectRowCount(8)
	f.runAdministration("verify")
}
