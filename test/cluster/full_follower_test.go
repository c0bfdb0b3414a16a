package cluster_test

import (
	"testing"

	"golang.org/x/sys/unix"

	"quorate/internal/harness/require"
)

// The leader knows the follower's free space only from reports, which lag behind a fast writer.
func TestFastUpdatesDoNotFillTheVolumeOfARequiredFollower(t *testing.T) {
	t.Parallel()
	f := startOnSmallVolumes(t)
	leader, followers, err := f.FindVoters(f.ctx)
	require.NoError(t, err)
	require.NoError(t, unix.Mount("", leader.DataDirectory, "", unix.MS_REMOUNT, "size=1g"))
	f.retryWrite(insertBlob)
	followers[0].Kill()
	for range 50 {
		f.retryWrite("UPDATE writes SET content = randomblob(4 << 20)")
	}
	f.expectRowCount(1)
}
