package router

import (
	"context"
	"errors"

	"quorate/internal/query"
	"quorate/internal/sql/database"
)

// confirmStatement is confirmRead for a statement at read committed. Any failure but a cancellation lets the
// transaction resume elsewhere.
func (r *Router) confirmStatement(ctx context.Context) error {
	err := r.confirmRead(ctx)
	if _, isClassified := errors.AsType[*query.Error](err); err == nil || isClassified {
		return err
	}
	if ctx.Err() != nil {
		return database.NewCanceledError(ctx.Err())
	}
	return query.NewError(query.ClassUnavailable, "not executed: %v", err)
}
