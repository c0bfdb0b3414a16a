package cluster_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"quorate/api"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestSingleNodeIsNotReadyDuringASpillWithoutDiskSpace(t *testing.T) {
	t.Parallel()
	cluster := clustertest.New(t, localcluster.Options{NodeCount: 1, ServeArguments: []string{"--cache-mib", "2"}})
	node := cluster.Nodes()[0]
	mountVolume(t, node, volumeBytes)
	f := fixture{cluster, t, clustertest.NewContext(t), clustertest.NewClient(t, cluster)}
	require.NoError(t, errors.Join(f.StartNodes(), f.WaitForFullStrength(f.ctx)))
	f.retryWrite(createBlobTable)
	setInodeLimit := func(inodeCount uint64) error {
		return unix.Mount("", node.DataDirectory, "", unix.MS_REMOUNT, fmt.Sprint("nr_inodes=", inodeCount))
	}
	require.WaitUntil(t, clustertest.Timeout, "no inode is free", func() bool {
		var usage unix.Statfs_t
		return unix.Statfs(node.DataDirectory, &usage) == nil && setInodeLimit(usage.Files-usage.Ffree) == nil
	})
	result := make(chan error, 1)
	go func() {
		_, err := f.client.Execute(f.ctx, "INSERT INTO writes (content) SELECT randomblob(1 << 20) FROM generate_series(1, 6)")
		result <- err
	}()
	require.WaitUntil(t, clustertest.Timeout, "the spill waits", func() bool {
		return strings.Contains(node.ReadLogTail(100), "the database waits for disk space")
	})
	_, err := node.WaitForStatus(f.ctx, func(status api.Status) bool {
		return !status.Ready && status.Members[0].Stalled && strings.Contains(status.Reason, "waits for disk space")
	})
	require.NoError(t, errors.Join(err, setInodeLimit(100000)))
	require.NoError(t, errors.Join(<-result, node.CheckUnexpectedExit()))
	_, err = node.WaitForStatus(f.ctx, func(status api.Status) bool { return status.Ready && !status.Members[0].Stalled })
	require.NoError(t, err)
}
