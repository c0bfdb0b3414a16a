package hrana

import (
	"quorate/internal/query"
)

// useIdempotencyKey precedes each commit.
func (e *exchange) useIdempotencyKey() *query.Error {
	if e.hasUsedKey {
		return errKeyAlreadyUsed
	}
	e.hasUsedKey = e.call.Options.IdempotencyKey != ""
	return nil
}

// checkEarlierRun returns the error to report for failure, that of a statement in a transaction. If the call
// is a retry, the effects of its first run may be the cause.
func (e *exchange) checkEarlierRun(failure *query.Error) *query.Error {
	options := &e.call.Options
	if options.IdempotencyKey == "" || e.hasUsedKey || !e.hasBegun || !e.canWrite() || !e.stream.session.IsFinalRefusal(failure) {
		return failure
	}
	ctx, cancel := e.applyStatementTimeout()
	defer cancel()
	if err := e.stream.session.CheckKeyUnused(ctx, options.IdempotencyKey, options.RetrySinceIndex); err != nil {
		failure = e.convertKeyError(err)
		e.stream.session.Abort(failure)
	}
	return failure
}

// convertKeyError is convertError for a use of the key by a transaction. If the call holds the whole
// transaction, its own first run may have used the key, which only OUTCOME_UNKNOWN allows for.
func (e *exchange) convertKeyError(err error) *query.Error {
	if (e.hasBegun || e.hasReleaseSpecificHash) && query.IsKeyReuse(err) {
		return query.NewError(query.ClassOutcomeUnknown,
			"a request with idempotency key %q has already run with other results; this attempt changed nothing", e.call.Options.IdempotencyKey)
	}
	return query.ConvertError(err)
}
