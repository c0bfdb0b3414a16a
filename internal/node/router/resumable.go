package router

import (
	"context"
	"slices"
	"time"

	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// progressElectionTimeouts is the length, in election timeouts, from which an attempt has been served by a leader.
const progressElectionTimeouts = 4

type resumableKey struct{}

// markResumable marks the context of a request whose work the next leader continues: a batched statement, a step of a
// load, or an index build.
func markResumable(ctx context.Context, request *query.Request) context.Context {
	for index := range request.Statements {
		statement := &request.Statements[index]
		if request.Batched || statement.Load.Action >= query.LoadBegin || statement.Analysis.ChangesSchema && slices.ContainsFunc(syntax.Tokenize(statement.SQL), mayNameIndex) {
			return context.WithValue(ctx, resumableKey{}, true)
		}
	}
	return ctx
}

func mayNameIndex(token syntax.Token) bool {
	return token.IsAny("INDEX", "REINDEX", "UNIQUE", "PRIMARY")
}

// hasMadeProgress reports whether a failed attempt that began at startTime leaves the next one less to do. The limits on
// retries then start again.
func (r *Router) hasMadeProgress(ctx context.Context, startTime time.Duration) bool {
	return ctx.Value(resumableKey{}) != nil && timeutil.ReadMonotonicClock()-startTime >= progressElectionTimeouts*r.ElectionTimeout
}
