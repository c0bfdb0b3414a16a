package router

import (
	"context"

	"quorate/internal/consensus/replicator"
	"quorate/internal/peer/forward"
	"quorate/internal/query"
	"quorate/internal/storage/changeset"
)

var errNeedsRelease060 = query.NewError(query.ClassInvalid,
	"not executed: PostgreSQL databases and bulk loads need cluster version 6, which begins once every member runs release 0.6.0 or later")

// exceedsClusterVersion reports whether statement is one that a member of release 0.5.0 could neither decode nor replay.
// The local version can lag.
func (r *Router) exceedsClusterVersion(statement *query.Statement) bool {
	return (statement.IsPostgres() || statement.Load.Action != query.LoadNone) && r.Machine.GetClusterVersion() < changeset.Format060
}

func (r *Router) requestExceedsClusterVersion(request *query.Request) bool {
	return len(request.Statements) > 0 && r.exceedsClusterVersion(&request.Statements[len(request.Statements)-1])
}

// checkClusterVersion refuses statement if it exceeds the version of a confirmed read.
func (r *Router) checkClusterVersion(ctx context.Context, statement *query.Statement) error {
	if !r.exceedsClusterVersion(statement) {
		return nil
	}
	err := r.retryAttempt(ctx, func(*replicator.State, *forward.Client) (bool, error) { return true, r.confirmRead(ctx) })
	if err == nil && r.exceedsClusterVersion(statement) {
		return errNeedsRelease060
	}
	return err
}
