package node

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/writer"
)

var callResolveCommit = registerLeaderMethod("resolve-commit", idempotent, (*Node).resolveCommit)

// unconfirmedCommit identifies a commit that may be in the log from SinceIndex on, or on its way there.
type unconfirmedCommit struct {
	IdempotencyKey string
	SinceIndex     uint64
}

// forwardedTransaction is an interactive transaction on a remote leader.
type forwardedTransaction struct {
	service.Transaction
	router *router
}

// Commit asks the current leader for the outcome if the answer is lost. It cannot do so under a
// client's key: the question uses up the key, which the client needs for its retry.
func (t *forwardedTransaction) Commit(ctx context.Context, idempotencyKey string) error {
	if idempotencyKey != "" {
		return t.Transaction.Commit(ctx, idempotencyKey)
	}
	commit := unconfirmedCommit{IdempotencyKey: rand.Text(), SinceIndex: t.router.node.getMinNextIndex()}
	commitError := t.Transaction.Commit(ctx, commit.IdempotencyKey)
	if commitError == nil || query.GetClass(commitError) != query.ClassOutcomeUnknown {
		return commitError
	}
	switch hasCommitted, err := callResolveCommit(t.router, ctx, commit); {
	case err != nil:
		return commitError
	case hasCommitted:
		return nil
	default:
		return query.NewError(query.ClassConflict, "the transaction was rolled back when contact with the leader was lost; run it again")
	}
}

// resolveCommit executes an empty request under the key of commit. Only the first of the two in the
// log takes effect, so if the request succeeds, commit has not taken effect and never will.
func (n *Node) resolveCommit(ctx context.Context, commit unconfirmedCommit) (hasCommitted bool, err error) {
	request := query.Request{IdempotencyKey: commit.IdempotencyKey, RetrySinceIndex: commit.SinceIndex}
	_, err = n.executeLocally(ctx, &request, time.Now())
	if _, isReused := errors.AsType[writer.KeyReuseError](err); isReused {
		return true, nil
	}
	return false, err
}
