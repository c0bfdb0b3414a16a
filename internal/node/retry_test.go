package node

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/service"
)

// evictIdempotencyKeys commits twice as many empty requests as the table of keys holds.
func (n *testNode) evictIdempotencyKeys() {
	const writerCount, maxKeyCount = 1 << 7, 1 << 14
	var writers errgroup.Group
	for writerIndex := range writerCount {
		writers.Go(func() (err error) {
			var results query.Collector
			for keyIndex := writerIndex; keyIndex < maxKeyCount && err == nil; keyIndex += writerCount {
				_, err = n.Execute(n.t.Context(), &query.Request{IdempotencyKey: fmt.Sprint(keyIndex)}, &results)
			}
			return err
		})
	}
	require.NoError(n.t, writers.Wait())
}

func TestRetryDoesNotRunAfterItsKeyWasEvicted(t *testing.T) {
	n := startStandalone(t)
	request := newRequest("INSERT INTO items DEFAULT VALUES")
	request.IdempotencyKey = "key"
	firstIndex, err := n.Execute(t.Context(), request, &query.Collector{})
	require.NoError(t, err)
	request.RetrySinceIndex = firstIndex
	_, err = n.Execute(t.Context(), request, &query.Collector{})
	require.NoError(t, err)

	n.evictIdempotencyKeys()
	_, err = n.Execute(t.Context(), request, &query.Collector{})
	n.expectItemCount(1)
	requireClass(t, err, query.ClassOutcomeUnknown)
}

func TestRetryFromAFutureIndexIsRefused(t *testing.T) {
	n := startStandalone(t)
	request := newRequest("INSERT INTO items DEFAULT VALUES")
	request.IdempotencyKey, request.RetrySinceIndex = "key", 1<<40
	_, err := n.Execute(t.Context(), request, &query.Collector{})
	requireClass(t, err, query.ClassOutcomeUnknown)
	n.expectItemCount(0)
}

// lossyDatabase loses the response of the first write.
type lossyDatabase struct {
	service.Database
	firstIndex, retrySinceIndex atomic.Uint64
}

func (d *lossyDatabase) Execute(ctx context.Context, request *query.Request, results query.ResultWriter) (uint64, error) {
	if d.firstIndex.Load() > 0 {
		d.retrySinceIndex.Store(request.RetrySinceIndex)
		return d.Database.Execute(ctx, request, results)
	}
	index, _ := d.Database.Execute(ctx, request, &query.Collector{})
	d.firstIndex.Store(index)
	return 0, errLostResponse
}

func TestResentWriteNamesAnIndexUpToThatOfItsFirstAttempt(t *testing.T) {
	leader, followers := startCluster(t).waitUntilReady()
	database := &lossyDatabase{Database: leader}
	followers[0].interceptForwarding(leader, database)
	followers[0].executeSQL("INSERT INTO items DEFAULT VALUES")
	if actual, firstIndex := database.retrySinceIndex.Load(), database.firstIndex.Load(); actual == 0 || actual > firstIndex {
		t.Errorf("RetrySinceIndex = %d, expected 1 to %d", actual, firstIndex)
	}
	leader.expectItemCount(1)
}
