package node

import (
	"context"
	"testing"
	"time"

	"quorate/internal/query"
)

func TestOnlyAConfirmedLeaderRefusesAMarkBeyondItsLog(t *testing.T) {
	leader, followers := startUpgradedCluster(t)
	request := newRequest("INSERT INTO items DEFAULT VALUES")
	request.IdempotencyKey, request.RetrySinceIndex = "key", 1<<40
	err := retryUnavailable(t, func() error {
		_, err := leader.Execute(t.Context(), request, &query.Collector{})
		return err
	})
	if !query.IsLateRetry(err) {
		t.Errorf("error with a quorum = %v, expected a late retry", err)
	}
	for _, follower := range followers {
		follower.stop()
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := leader.Execute(ctx, request, &query.Collector{}); err == nil || query.IsLateRetry(err) {
		t.Errorf("error without a quorum = %v, expected a refusal that is no late retry", err)
	}
}
