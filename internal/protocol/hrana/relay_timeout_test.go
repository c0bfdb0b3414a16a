package hrana

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/service"
)

// blockingNode has transactions whose commit ends responseDelay after its cancellation.
type blockingNode struct {
	fakeNode
	responseDelay time.Duration
}

func (n *blockingNode) Begin(ctx context.Context, options service.TransactionOptions) (service.Transaction, error) {
	transaction, err := n.fakeNode.Begin(ctx, options)
	return blockingTransaction{transaction, n.responseDelay}, err
}

type blockingTransaction struct {
	service.Transaction
	responseDelay time.Duration
}

func (t blockingTransaction) Commit(ctx context.Context, _ string) error {
	<-ctx.Done()
	time.Sleep(t.responseDelay)
	t.Rollback()
	return query.NewError(query.ClassCanceled, "the commit was canceled")
}

// cancelableRelay returns once its context ends, as forward.Client.Call does.
type cancelableRelay struct{ relayingNode }

func (n *cancelableRelay) RelayCall(ctx context.Context, owner string, request, response any) error {
	var received relayedResponse
	call, done := *request.(*Call), make(chan error, 1)
	go func() { done <- n.relayingNode.RelayCall(ctx, owner, &call, &received) }()
	select {
	case err := <-done:
		*response.(*relayedResponse) = received
		return err
	case <-ctx.Done():
		return query.NewError(query.ClassOutcomeUnknown, "no response")
	}
}

func TestRelayedCallWaitsForItsOutcomeAfterTheTimeout(t *testing.T) {
	const timeout = 10 * time.Second
	for name, test := range map[string]struct {
		responseDelay, disconnectDelay, expectedDuration time.Duration
		isOutcomeKnown                                   bool
	}{
		"HealthyOwner": {time.Millisecond, time.Hour, timeout + time.Millisecond, true},
		"SilentOwner":  {time.Minute, time.Hour, timeout + time.Second, false},
		"Disconnect":   {time.Millisecond, time.Second, time.Second, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			node := &blockingNode{responseDelay: test.responseDelay}
			owner := NewServer(node, node, nil)
			_, baton := sendPipeline(t, owner, "", formatStatement("BEGIN"), formatStatement("DELETE FROM t"))
			relay := &cancelableRelay{relayingNode{owner: owner, afterCall: func() {}}}
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer time.AfterFunc(test.disconnectDelay, cancel).Stop()
			startTime := time.Now()
			response, err := NewServer(relay, relay, nil).Serve(ctx, newCall(formatPipeline(baton, formatStatement("COMMIT"))), nil, nil)
			isOutcomeKnown := err == nil && strings.Contains(string(response), "SQLITE_INTERRUPT")
			if duration := time.Since(startTime); isOutcomeKnown != test.isOutcomeKnown || duration != test.expectedDuration {
				t.Errorf("%s: response %s, error %v after %s; expected %+v", name, response, err, duration, test)
			}
			time.Sleep(2 * test.responseDelay)
			expectNoResources(t, owner, &node.fakeNode)
		})
	}
}

func TestKnownBugRelayedCallThatOutlastsItsTimeoutKeepsItsTransaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		owner, node := newTestServer()
		defer owner.Close()
		_, baton := sendPipeline(t, owner, "", formatStatement("BEGIN"))
		relay := &cancelableRelay{relayingNode{owner: owner, afterCall: func() { time.Sleep(3 * time.Second) }}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := NewServer(relay, relay, nil).Serve(ctx, newCall(formatPipeline(baton, formatStatement("DELETE FROM t"))), nil, nil)
		if query.GetClass(err) != query.ClassOutcomeUnknown {
			t.Errorf("error = %v, expected an unknown outcome", err)
		}
		time.Sleep(10 * time.Second)
		var violation error
		if node.openCount.Load() > 0 {
			violation = errors.New("the transaction stays open under a baton that the client has not received")
		}
		require.KnownBug(t, "core17-1", violation)
	})
}
