package service

import "context"

type completionRequestKey struct{}

// WithCompletionRequest returns the context of a Transaction.Run whose ResultWriter can block for long. The node calls
// requestCompletion, from any goroutine, if the transaction has lost row locks that it can restore only after the call.
func WithCompletionRequest(ctx context.Context, requestCompletion func()) context.Context {
	return context.WithValue(ctx, completionRequestKey{}, requestCompletion)
}

// GetCompletionRequest returns the function of WithCompletionRequest, or nil.
func GetCompletionRequest(ctx context.Context) func() {
	requestCompletion, _ := ctx.Value(completionRequestKey{}).(func())
	return requestCompletion
}
