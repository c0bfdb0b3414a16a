package service

import "context"

type completionRequestKey struct{}

// WithCompletionRequest returns the context of a Transaction.Run whose ResultWriter can block for long. The node calls
// requestCompletion, from any goroutine, if the transaction has lost row locks that it can restore only after the call.
// With isOptional it has lost nothing yet, so the statement must not fail if it cannot be completed.
func WithCompletionRequest(ctx context.Context, requestCompletion func(isOptional bool)) context.Context {
	return context.WithValue(ctx, completionRequestKey{}, requestCompletion)
}

// GetCompletionRequest returns the function of WithCompletionRequest, or nil.
func GetCompletionRequest(ctx context.Context) func(isOptional bool) {
	requestCompletion, _ := ctx.Value(completionRequestKey{}).(func(isOptional bool))
	return requestCompletion
}
