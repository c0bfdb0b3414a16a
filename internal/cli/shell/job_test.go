package shell

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"quorate/api"
	"quorate/client"
	"quorate/internal/harness/require"
)

// endlessJob is a cluster on which a batched statement never ends. The user interrupts it at the second poll.
type endlessJob struct {
	Database
	interrupt  context.CancelFunc
	id         atomic.Pointer[string]
	pollCount  int
	canceledID string
}

func (e *endlessJob) Run(ctx context.Context, request client.Request) (client.Response, error) {
	if !request.Batched {
		return client.Response{Results: make([]client.Result, len(request.Statements))}, nil
	}
	if request.IdempotencyKey != "" {
		return client.Response{}, fmt.Errorf("key = %q, expected the client to generate a timed one", request.IdempotencyKey)
	}
	request.HandleGeneratedKey("refused")
	request.HandleGeneratedKey("accepted")
	e.id.Store(new(api.GetJobID("accepted")))
	<-ctx.Done()
	return client.Response{}, &client.Error{Class: client.ClassOutcomeUnknown}
}

func (e *endlessJob) ListJobs(context.Context) ([]api.Job, error) {
	if e.id.Load() == nil {
		return nil, nil
	}
	e.pollCount++
	if e.pollCount == 2 {
		e.interrupt()
	}
	return []api.Job{{ID: "other"}, {ID: *e.id.Load(), Phase: "changing rows", Progress: 0.25, RemainingSeconds: 89.5}}, nil
}

func (e *endlessJob) CancelJob(_ context.Context, jobID string) error {
	e.canceledID = jobID
	return nil
}

func TestBatchedStatementShowsProgressAndIsCanceledByAnInterruption(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	cluster, messages := &endlessJob{interrupt: interrupt}, new(strings.Builder)
	session, err := New(cluster, Options{Format: "csv", Output: io.Discard, Messages: messages, Batched: true, ShowsProgress: true, Jobs: cluster})
	require.NoError(t, err)
	if err := session.RunScript(ctx, strings.NewReader("BEGIN; DELETE FROM t; COMMIT")); err == nil || cluster.id.Load() != nil {
		t.Fatalf("batched statement in a transaction: error %v, expected a refusal", err)
	}
	err = session.RunScript(ctx, strings.NewReader("INSERT INTO t VALUES (1); DELETE FROM t"))
	expected := cluster.canceledID + " [#####               ] 25% changing rows, 1m30s left" + eraseLine
	if err == nil || cluster.canceledID != *cluster.id.Load() || !strings.HasSuffix(messages.String(), expected) {
		t.Fatalf("error %v, canceled job %q, messages %q; expected messages that end with %q", err, cluster.canceledID, messages, expected)
	}
}
