package node

import (
	"context"
	"net"
	"testing"
	"time"

	"quorate/internal/harness/require"
)

func TestSilentMemberDelaysOnlyTheFirstBatchOfEntries(t *testing.T) {
	cluster := startCluster(t)
	cluster[0].stop()
	silent, err := net.Listen("tcp", cluster[0].settings.Addresses.Peer)
	require.NoError(t, err)
	defer silent.Close()
	source := archiveSource{cluster[2].archives}
	request := entryRange{ClusterID: cluster[2].GetStatus().ClusterID, First: 1, Last: 1, MaxBytes: 1}
	_, err = source.fetchEntries(t.Context(), request)
	require.NoError(t, err)

	// Each call to a member begins by asking its context for the deadline.
	counter := &deadlineCounter{Context: t.Context()}
	_, err = source.fetchEntries(counter, request)
	require.NoError(t, err)
	if counter.callCount != 1 {
		t.Fatalf("the second batch asked %d members, expected 1", counter.callCount)
	}
}

type deadlineCounter struct {
	context.Context
	callCount int
}

func (c *deadlineCounter) Deadline() (time.Time, bool) {
	c.callCount++
	return c.Context.Deadline()
}
