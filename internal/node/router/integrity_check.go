package router

import (
	"context"
	"errors"
	"time"

	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/syntax"
)

const detachedTreePollInterval = 10 * time.Millisecond

// checkIntegrityLocally is queryLocally on the first version that has no pages of a dropped table left,
// which the check would report as never used.
func (r *Router) checkIntegrityLocally(ctx context.Context, request *query.Request, results *trackedResults) error {
	for {
		err := r.Machine.Readers.CheckIntegrity(ctx, request, results)
		switch {
		case results.hasWriterFailed:
			return err
		case !errors.Is(err, database.ErrDetachedTrees) || !r.Replicator.State().IsLeader:
			return r.ClassifyReadError(err)
		case !timeutil.Sleep(ctx, detachedTreePollInterval):
			return database.NewCanceledError(ctx.Err())
		}
		if err := r.Machine.Jobs.CheckCleanup(); err != nil {
			return err
		}
	}
}

func checksIntegrity(statement query.Statement) bool {
	return syntax.GetAnalysis(&statement).ChecksIntegrity
}
