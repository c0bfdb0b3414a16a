package writer

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/idempotency"
)

// KeyReuseError is the refusal of a command because a different one has taken effect under its key.
type KeyReuseError struct{ Key string }

func (k KeyReuseError) Error() string { return k.Unwrap().Error() }

// Unwrap returns the error for the client.
func (k KeyReuseError) Unwrap() error {
	return query.NewKeyReuseError(k.Key)
}

// ErrKeyPending is the refusal of a command that a job is still running under the same key.
var ErrKeyPending = query.NewError(query.ClassOutcomeUnknown, "outcome unknown: a batched statement with the same idempotency key is still running")

// SetPendingRequestSource must precede Start. list returns the requests of the job records that have partly
// taken effect. Their idempotency keys count as used, although they have no result yet.
func (w *Writer) SetPendingRequestSource(list func(database.Records) []query.Request) {
	w.listPendingRequests = list
}

// checkPendingKeys returns an error if a job holds the key of next.
func (e *executor) checkPendingKeys(next *write) error {
	if e.pendingHashes == nil && e.listPendingRequests != nil {
		e.pendingHashes = map[string]uint64{}
		for _, request := range e.listPendingRequests(e.jobRecords) {
			e.pendingHashes[request.IdempotencyKey] = (&Command{Request: request}).ComputeHash()
		}
	}
	key := next.command.Request.IdempotencyKey
	switch hash, isPending := e.pendingHashes[key]; {
	case !isPending:
		return nil
	case hash != next.requestHash:
		return KeyReuseError{Key: strings.Clone(key)}
	}
	return ErrKeyPending
}

// answerWithoutRunning handles a repeated write, and one for another schema. Such an answer depends on
// uncommitted state, so it waits for a batch like any other.
func (e *executor) answerWithoutRunning(next *write) (isHandled bool, err error) {
	if next.hasKey() && slices.ContainsFunc(e.group, func(grouped *write) bool { return grouped.key == next.key }) {
		return true, e.commitGroup()
	}
	if isHandled, err = e.findAnswer(next); isHandled {
		e.executed = append(e.executed, e.popWrite())
	}
	return isHandled, err
}

// findAnswer sets the result of next and returns true if next must not run.
func (e *executor) findAnswer(next *write) (isAnswered bool, err error) {
	request := &next.command.Request
	var previous *idempotency.Record
	if next.hasKey() {
		if previous, err = e.keys.Find(next.key); err != nil {
			return false, err
		}
	}
	if next.hasKey() && previous == nil {
		if next.err = e.checkPendingKeys(next); next.err == nil {
			next.err = e.admitKeyTime(request.IdempotencyKey)
		}
		if next.err != nil {
			return true, nil
		}
	}
	switch {
	case previous == nil && request.RetrySinceIndex > 0 && !e.keys.HoldsKeysSince(request.RetrySinceIndex):
		next.err = query.NewLateRetryError(request.RetrySinceIndex)
	case previous == nil:
		next.err = cmp.Or(e.checkSchemaVersion(&next.command), e.checkEpoch(&next.command), next.command.Conflict)
		if next.err == nil {
			return false, nil
		}
	case previous.RequestHash != next.requestHash:
		next.err = KeyReuseError{Key: strings.Clone(request.IdempotencyKey)}
	case previous.LacksResults:
		next.err = query.NewError(query.ClassOutcomeUnknown,
			"the request with idempotency key %q has already run, but its results are no longer retained", request.IdempotencyKey)
	default:
		next.result.Records, next.result.firstChangesetNumber = previous.Results, previous.ChangesetNumber
	}
	return true, nil
}

func (e *executor) checkEpoch(command *Command) error {
	if command.Epoch == nil || command.Epoch == e.epoch {
		return nil
	}
	return context.Cause(command.Epoch.Context)
}

// storeKey follows the commit of the last transaction of executed.
func (e *executor) storeKey(executed *write) error {
	if !executed.hasKey() || executed.err != nil {
		return nil
	}
	return e.keys.Add(executed.key, idempotency.Record{RequestHash: executed.requestHash, Results: executed.result.Records, ChangesetNumber: e.getChangesetNumber()}, e.committedIndex.Load())
}
