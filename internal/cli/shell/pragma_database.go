package shell

import (
	"context"

	"quorate/client"
)

// pragmaDatabase runs pragmas before the statements of each write request, and omits their results.
type pragmaDatabase struct {
	database Database
	pragmas  []inputItem
}

// Run implements Database.
func (d pragmaDatabase) Run(ctx context.Context, request client.Request) (client.Response, error) {
	if request.Mode == client.ModeRead {
		return d.database.Run(ctx, request)
	}
	var statements []client.Statement
	for _, pragma := range d.pragmas {
		statements = append(statements, client.Statement{SQL: pragma.text})
	}
	statements = append(statements, request.Statements...)
	request.Statements = statements
	response, err := d.database.Run(ctx, request)
	response.Results = response.Results[min(len(d.pragmas), len(response.Results)):]
	return response, err
}

// Import implements Database.
func (d pragmaDatabase) Import(ctx context.Context, request client.Import) (rowCount int64, _ error) {
	var texts []string
	for _, pragma := range d.pragmas {
		texts = append(texts, pragma.text)
	}
	request.Pragmas = append(texts, request.Pragmas...)
	return d.database.Import(ctx, request)
}

// bindPragmas returns a copy of s whose write requests start with the script's active PRAGMAs.
func (s *Shell) bindPragmas() *Shell {
	bound := *s
	bound.database = pragmaDatabase{s.database, s.group.listPragmas()}
	return &bound
}
