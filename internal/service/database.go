package service

import (
	"context"

	"quorate/internal/query"
)

const codeInvalidCatalogName = "3D000"

// CheckDatabase returns nil if a PostgreSQL database has the given name, and an error with SQLSTATE 3D000 if none has.
func CheckDatabase(ctx context.Context, database Database, name string) error {
	description, err := database.Describe(ctx, &query.Statement{
		SQL: "SELECT 1", Analysis: query.Analysis{IsKnown: true, Verb: query.VerbSelect}, Settings: query.NewSettings(name, "", nil),
	})
	// A leader of release 0.5.0 takes the request for a text in SQLite's dialect.
	if err == nil && !description.ReturnsRows || err != nil && query.GetClass(err) == query.ClassSQL && query.ConvertError(err).Code == "" {
		return query.NewSQLError(codeInvalidCatalogName, "database %.64q does not exist", name)
	}
	return err
}
