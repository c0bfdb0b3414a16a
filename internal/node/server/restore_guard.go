package server

import (
	"context"

	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/database"
)

// initialSchemaVersion is that of a database before its first schema change or restore.
var initialSchemaVersion = new(database.State).SchemaVersion()

var errAwaitsRestore = query.NewError(query.ClassInvalid, "not executed: this cluster replaces a discarded one and accepts no write "+
	"before `quorate restore` has run; to begin with an empty database, restart the nodes without --discard-cluster")

// restoreGuard keeps applications from creating their tables anew in a cluster that replaces a lost one.
// Reads need no guard, because the database has no table.
type restoreGuard struct {
	service.Node
	getLocalSchemaVersion func() uint64
}

func (g restoreGuard) Execute(ctx context.Context, request *query.Request, results query.ResultWriter) (uint64, error) {
	if err := g.checkRestored(ctx); err != nil {
		return 0, err
	}
	return g.Node.Execute(ctx, request, results)
}

func (g restoreGuard) Begin(ctx context.Context, options service.TransactionOptions) (service.Transaction, error) {
	if err := g.checkRestored(ctx); err != nil {
		return nil, err
	}
	return g.Node.Begin(ctx, options)
}

func (g restoreGuard) checkRestored(ctx context.Context) error {
	if g.getLocalSchemaVersion() != initialSchemaVersion {
		return nil
	}
	description, err := g.Describe(ctx, &query.Statement{SQL: "SELECT 1"}) // The local database may be behind.
	if err == nil && description.SchemaVersion == initialSchemaVersion {
		return errAwaitsRestore
	}
	return err
}
