package node

import (
	"bytes"
	"io"
	"testing"
	"time"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/service"
)

func (n *testNode) insertUnderKey(key string) error {
	request := newRequest("INSERT INTO items DEFAULT VALUES")
	request.IdempotencyKey = key
	_, err := n.Execute(n.t.Context(), request, &query.Collector{})
	return err
}

// expectLateRetry sends key as a request and as the commit of a transaction, without a mark.
func (n *testNode) expectLateRetry(key string) {
	n.t.Helper()
	open := n.beginTransaction(service.TransactionOptions{})
	open.runSQL("INSERT INTO items DEFAULT VALUES RETURNING id")
	for _, err := range []error{n.insertUnderKey(key), open.Commit(n.t.Context(), key), service.CheckKeyUnused(n.t.Context(), n, key, 0)} {
		if requireClass(n.t, err, query.ClassOutcomeUnknown); !query.IsLateRetry(err) {
			n.t.Fatalf("error = %v, expected a late retry", err)
		}
	}
}

func TestTimedKeyDoesNotRunAfterItsEviction(t *testing.T) {
	leader, followers := startCluster(t).waitUntilReady()
	key := api.NewTimedKey(time.Now())
	require.NoError(t, leader.insertUnderKey(key))
	require.NoError(t, followers[0].insertUnderKey(key))
	leader.evictIdempotencyKeys()
	followers[0].takeLeadership()
	followers[0].expectLateRetry(key)
	leader.expectLateRetry(key)
	require.NoError(t, leader.insertUnderKey(api.NewTimedKey(time.Now())))
	leader.expectItemCount(2)
}

func TestTimedKeyDoesNotRunAfterARestoreIntoAnyCluster(t *testing.T) {
	original := startStandalone(t)
	earlierKey, key := api.NewTimedKey(time.Now()), api.NewTimedKey(time.Now().Add(api.MaxKeyClockLead/2)) // The client's clock is ahead.
	require.NoError(t, original.insertUnderKey(key))
	image, err := original.OpenBackup(t.Context())
	require.NoError(t, err)
	content, err := io.ReadAll(image)
	require.NoError(t, err)
	require.NoError(t, image.Close())
	other := newTestNode(t, "n1")
	other.start()
	other.executeSQL("CREATE TABLE replaced (id)")
	for _, target := range []*testNode{original, other} {
		_, err := target.Restore(t.Context(), bytes.NewReader(content), true)
		require.NoError(t, err)
		target.expectLateRetry(key)
		target.expectLateRetry(earlierKey)
		require.NoError(t, target.insertUnderKey(api.NewTimedKey(time.Now().Add(api.MaxKeyClockLead))))
		target.expectItemCount(2)
	}
}

func TestRestoreOfAScriptRefusesTheKeysFromBeforeIt(t *testing.T) {
	n, key := startStandalone(t), api.NewTimedKey(time.Now())
	_, err := n.Restore(t.Context(), bytes.NewBufferString("CREATE TABLE items (id INTEGER PRIMARY KEY);"), true)
	require.NoError(t, err)
	n.expectLateRetry(key)
	require.NoError(t, n.insertUnderKey(api.NewTimedKey(time.Now().Add(time.Millisecond))))
}

func TestMalformedOrFutureKeyTimeIsRefused(t *testing.T) {
	n := startStandalone(t)
	for _, key := range []string{
		api.NewTimedKey(time.Now().Add(time.Hour)), "qk1-", "qk1-1799586000-seconds", "qk1-1799586000000", "qk1-+799586000000-a", "qk1-0000000000000-a",
	} {
		if err := n.insertUnderKey(key); query.GetReason(err) != query.ReasonKeyTime || query.GetClass(err) != query.ClassInvalid {
			t.Errorf("key %q: error = %v, expected ReasonKeyTime", key, err)
		}
	}
	require.NoError(t, n.insertUnderKey("qk1-1000000000000-old but never forgotten"))
	require.NoError(t, n.insertUnderKey("9999999999999-qk1-"))
	n.expectItemCount(2)
}
