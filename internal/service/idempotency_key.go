package service

import (
	"context"
	"math"

	"quorate/internal/query"
)

// CheckKeyUnused returns nil if no write has taken effect under idempotencyKey, and leaves the key unused.
// Otherwise query.IsKeyReuse is true of the error, unless the leader cannot tell.
func CheckKeyUnused(ctx context.Context, database Database, idempotencyKey string, retrySinceIndex uint64) error {
	// The writer looks up the key before it compares the schema version, which here matches no schema.
	request := query.Request{IdempotencyKey: idempotencyKey, RetrySinceIndex: retrySinceIndex, Atomic: true, SchemaVersion: math.MaxUint64}
	if _, err := database.Execute(ctx, &request, &query.Collector{}); !query.IsSchemaChanged(err) {
		return err
	}
	return nil
}

type retrySinceKey struct{}

// WithRetrySinceIndex returns the context of a Transaction.Commit that has index as its query.Request.RetrySinceIndex.
func WithRetrySinceIndex(ctx context.Context, index uint64) context.Context {
	if index == GetRetrySinceIndex(ctx) {
		return ctx
	}
	return context.WithValue(ctx, retrySinceKey{}, index)
}

// GetRetrySinceIndex returns the index of WithRetrySinceIndex, or 0.
func GetRetrySinceIndex(ctx context.Context) uint64 {
	index, _ := ctx.Value(retrySinceKey{}).(uint64)
	return index
}
