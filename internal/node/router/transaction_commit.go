package router

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"
	"unicode/utf8"

	"quorate/api"
	"quorate/internal/platform/latency"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/writer"
)

// unconfirmedCommit identifies a commit that may be in the log from SinceIndex on, or on its way there.
type unconfirmedCommit struct {
	IdempotencyKey string
	SinceIndex     uint64
	// Log is the exported log of the transaction. Only findCommit needs it.
	Log []byte `json:",omitempty"`
}

// commitStatus is what the leader knows of an unconfirmedCommit.
type commitStatus struct {
	HasCommitted bool
	// IsFinal says that a commit that has not taken effect never will.
	IsFinal bool
}

// Commit resolves a commit whose answer is lost, and repeats the transaction if that has not taken effect.
func (t *resumingTransaction) Commit(ctx context.Context, idempotencyKey string) error {
	t.lockForCall(ctx)
	defer t.mutex.Unlock()
	defer t.endLocked(errTransactionEnded)
	if t.options.ResumedLog != "" && !t.needsLeader || t.options.IsDeferred && t.endReason == nil {
		return nil
	}
	var pendingError error // The error of an attempt under idempotencyKey that may still take effect.
	err := t.retryCallLocked(ctx, func() (bool, error) {
		sinceIndex := cmp.Or(service.GetRetrySinceIndex(ctx), t.router.getMinNextIndex())
		status, err := t.attemptCommitLocked(ctx, idempotencyKey)
		switch {
		case status == nil:
			return isUnavailable(err), err
		case status.HasCommitted:
			return false, nil
		case !status.IsFinal: // Later attempts must be refused once the key of this one may be forgotten.
			pendingError, ctx = err, service.WithRetrySinceIndex(ctx, sinceIndex)
		}
		return true, err
	})
	if err != nil && pendingError != nil {
		return pendingError
	}
	return err
}

// IsLocal reports whether the transaction now runs on this node. No other call may be in progress.
func (t *resumingTransaction) IsLocal() bool {
	_, isLocal := t.current.(*localTransaction)
	return isLocal
}

// attemptCommitLocked commits t.current. status is set if that failed with an outcome that has since been resolved.
func (t *resumingTransaction) attemptCommitLocked(ctx context.Context, clientKey string) (status *commitStatus, err error) {
	commit := unconfirmedCommit{IdempotencyKey: clientKey, SinceIndex: t.router.getMinNextIndex()}
	needsLeader := hasWritesOrLocks(t.current)
	if clientKey == "" && needsLeader && !t.IsLocal() {
		commit.IdempotencyKey = rand.Text() // A former leader learns the outcome from its own log.
	}
	if needsLeader && !t.IsLocal() {
		defer latency.CommitForwarding.RecordSince(timeutil.ReadMonotonicClock())
	}
	clientIndex, sinceIndex := service.GetRetrySinceIndex(ctx), uint64(0)
	switch {
	case t.IsLocal():
		sinceIndex = clientIndex
	case commit.IdempotencyKey != "":
		sinceIndex = cmp.Or(clientIndex, commit.SinceIndex)
	}
	err = t.current.Commit(service.WithRetrySinceIndex(ctx, sinceIndex), commit.IdempotencyKey)
	switch isUnknown := err != nil && query.GetClass(err) == query.ClassOutcomeUnknown; {
	case !needsLeader && (isUnknown || isUnavailable(err)): // Its reads were valid when they ran.
		return &commitStatus{HasCommitted: true}, err
	case query.IsLateRetry(err) && (clientIndex > 0 || api.IsTimedKey(clientKey)): // An earlier attempt of the client may have run.
		return nil, err
	case query.IsLateRetry(err): // A restore has outdated the sampled commit index.
		t.router.ObserveCommit(uint64(t.router.Replicator.GetLogState().Commit))
		return &commitStatus{IsFinal: true}, err
	case isUnknown && commit.IdempotencyKey != "":
		return t.resolveCommitLocked(ctx, commit, clientKey != ""), err
	default:
		return nil, err
	}
}

// resolveCommitLocked returns nil if the outcome stays unknown. It does not use up a client's key, which
// the client needs for its retry.
func (t *resumingTransaction) resolveCommitLocked(ctx context.Context, commit unconfirmedCommit, isClientKey bool) *commitStatus {
	status, err := commitStatus{IsFinal: true}, error(nil)
	if !isClientKey {
		status.HasCommitted, err = t.router.callResolveCommit(ctx, commit)
	} else if commit.Log = []byte(t.current.ExportLog()); len(commit.Log) > 0 && utf8.ValidString(commit.IdempotencyKey) { // JSON alters other keys.
		status, err = t.router.callFindCommit(ctx, commit)
	} else {
		return nil
	}
	if err != nil {
		return nil
	}
	return &status
}

func (r *Router) findCommit(_ context.Context, commit unconfirmedCommit) (status commitStatus, err error) {
	request := query.Request{IdempotencyKey: commit.IdempotencyKey, RetrySinceIndex: commit.SinceIndex}
	status.HasCommitted, status.IsFinal, err = r.Machine.Transactions.FindCommit(commit.Log, request)
	return status, err
}

// ResolveCommit implements service.CommitResolver.
func (r *Router) ResolveCommit(ctx context.Context, idempotencyKey string, sinceIndex uint64) (bool, error) {
	if idempotencyKey == "" || sinceIndex == 0 {
		return false, query.NewError(query.ClassInvalid, "resolving a commit needs its idempotency key and a log index that precedes it")
	}
	return r.callResolveCommit(ctx, unconfirmedCommit{IdempotencyKey: idempotencyKey, SinceIndex: sinceIndex})
}

// resolveCommitLocally executes an empty request under the key of commit. Only the first of the two in the
// log takes effect, so if the request succeeds, commit has not taken effect and never will.
func (r *Router) resolveCommitLocally(ctx context.Context, commit unconfirmedCommit) (hasCommitted bool, err error) {
	request := query.Request{IdempotencyKey: commit.IdempotencyKey, RetrySinceIndex: commit.SinceIndex}
	_, err = r.executeLocally(ctx, &request, time.Now())
	if _, isReused := errors.AsType[writer.KeyReuseError](err); !isReused {
		return false, err
	}
	record, err := r.Machine.Transactions.FindKeyRecord(commit.IdempotencyKey)
	if err != nil {
		return false, err
	}
	// A transaction uses its key only if it commits. A request also stores its errors.
	var stored query.Collector
	if record == nil || record.LacksResults || query.Replay(record.Results, &stored) != nil ||
		slices.ContainsFunc(stored.Results, func(result query.Result) bool { return result.Error != nil }) {
		return false, query.NewError(query.ClassInvalid,
			"idempotency key %q belongs to a request that may have failed, not to the COMMIT of a transaction: send that request again to get its result",
			commit.IdempotencyKey)
	}
	return true, nil
}
