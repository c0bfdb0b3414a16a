// Package dump writes a database as a SQL script in the form of SQLite's .dump command.
package dump

import (
	"context"
	"io"

	"quorate/internal/query"
)

// Querier runs read requests. service.Database implements it.
type Querier interface {
	Query(ctx context.Context, request *query.Request, results query.ResultWriter) error
}

// Write writes one version of the database to output. If tableNames is not empty, it writes only
// those tables and views, with their indexes, triggers, statistics and shadow tables.
func Write(ctx context.Context, database Querier, tableNames []string, output io.Writer) error {
	// Only the statements of one request share a version, and the schema determines the statements.
	// The second request therefore reads the schema again, and fails if it has changed.
	request := &query.Request{Statements: []query.Statement{{SQL: schemaSQL}}, Atomic: true}
	var first scriptWriter
	if err := database.Query(ctx, request, &first); err != nil {
		return err
	}
	objects, err := selectObjects(first.schema, tableNames)
	if err != nil {
		return err
	}
	sections, epilogue := planSections(objects)
	for _, section := range sections {
		request.Statements = append(request.Statements, query.Statement{SQL: section.selectSQL})
	}
	if _, err := io.WriteString(output, "PRAGMA foreign_keys=OFF;\nBEGIN TRANSACTION;\n"); err != nil {
		return err
	}
	if err := database.Query(ctx, request, &scriptWriter{output: output, expectedSchema: first.schema, sections: sections}); err != nil {
		return err
	}
	_, err = io.WriteString(output, epilogue+"COMMIT;\n")
	return err
}
