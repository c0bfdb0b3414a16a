package router

import (
	"slices"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// requoteNames makes a misspelled double-quoted name in request an error instead of a string.
func requoteNames(request *query.Request, results query.ResultWriter) (*query.Request, query.ResultWriter) {
	var statements []query.Statement
	for index := range request.Statements {
		if sql := syntax.GetAnalysis(&request.Statements[index]).RequotedSQL; sql != "" && !request.Statements[index].IsPostgres() {
			if statements == nil {
				statements = slices.Clone(request.Statements)
			}
			statements[index].SQL = sql
		}
	}
	if statements == nil {
		return request, results
	}
	requoted := *request
	requoted.Statements = statements
	return &requoted, &requotedResults{ResultWriter: results, remaining: request.Statements}
}

// requoteStatement is requoteNames for a statement of an interactive transaction.
func requoteStatement(statement *query.Statement, results query.ResultWriter) (*query.Statement, query.ResultWriter) {
	sql := syntax.GetAnalysis(statement).RequotedSQL
	if statement.EnforcesTypes {
		sql = syntax.RequoteAllNames(statement.SQL)
	}
	if sql == "" || statement.IsPostgres() || sql == statement.SQL {
		return statement, results
	}
	requoted := *statement
	requoted.SQL, requoted.Analysis.RequotedSQL = sql, ""
	return &requoted, &requotedResults{ResultWriter: results, remaining: []query.Statement{*statement}}
}

// requotedResults describes results in terms of the SQL that the client sent.
type requotedResults struct {
	query.ResultWriter
	// remaining holds the client's statements, from the one whose result is being written.
	remaining []query.Statement
}

// BeginRows restores the names of expression columns, which SQLite copies from the SQL text.
func (r *requotedResults) BeginRows(columns []query.Column) error {
	columns = slices.Clone(columns)
	for index, column := range columns {
		if name := syntax.RestoreDoubleQuotes(column.Name); name != column.Name && strings.Contains(r.remaining[0].SQL, name) {
			columns[index].Name = name
		}
	}
	return r.ResultWriter.BeginRows(columns)
}

// EndStatement explains the failure of a double-quoted name.
func (r *requotedResults) EndStatement(outcome query.Outcome) error {
	if outcome.Error != nil {
		name, found := strings.CutPrefix(outcome.Error.Message, "no such column: ")
		if found && strings.Contains(r.remaining[0].SQL, syntax.QuoteIdentifier(name)) {
			explained := *outcome.Error
			explained.Message += " (double quotes enclose a name here; write a string in single quotes)"
			outcome.Error = &explained
		}
	}
	r.remaining = r.remaining[1:]
	return r.ResultWriter.EndStatement(outcome)
}
