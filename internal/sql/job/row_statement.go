package job

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"quorate/internal/query"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
)

// maxListedKeyCount limits the keys in one statement.
const maxListedKeyCount = 2048

// rowStatement is an UPDATE or DELETE that can run for a part of the rows of its table, because its effect on a row does
// not depend on its changes to others. It is valid for one schema.
type rowStatement interface {
	getTarget() *table
	isDeletion() bool
	// restrictToNothing returns the statement for no row, with only its own parameters.
	restrictToNothing() query.Statement
	restrictToRange(keys keyRange) query.Statement
	// selectKeys returns the query for the keys of the rows that the statement would change, in any order and possibly
	// repeated. They start each row. keys may be nil, which lets the query use any index. It returns false if the statement
	// has no condition, or if that may have another result when it is evaluated again.
	selectKeys(keys keyRange) (query.Statement, bool)
}

func newBatchingError(format string, arguments ...any) *query.Error {
	return query.NewError(query.ClassInvalid, "cannot run in batches: "+format, arguments...)
}

// checkRowStatementSyntax makes those checks of prepareRowStatement that need no schema.
func checkRowStatementSyntax(request *query.Request) (err error) {
	switch {
	case len(request.Statements) != 1:
		return newBatchingError("the request must have exactly one statement")
	case !request.Statements[0].IsPostgres():
		_, err = parseSQLiteStatement(request.Statements[0])
	}
	return err
}

// prepareRowStatement returns a *query.Error if request is no rowStatement in the schema of connection.
func prepareRowStatement(connection *session.Session, request *query.Request) (rowStatement, error) {
	if err := checkRowStatementSyntax(request); err != nil {
		return nil, err
	}
	if request.Statements[0].IsPostgres() {
		return preparePostgresStatement(connection, request.Statements[0])
	}
	return prepareSQLiteStatement(connection, request.Statements[0])
}

func describeTarget(connection *session.Session, name string) (*table, error) {
	target, err := describeTable(connection, name)
	if errors.Is(err, errUnsupported) {
		return nil, newBatchingError("there is no ordinary table named %q", name)
	}
	return target, err
}

// restrictToKeys returns the statements for the rows with keys.
func restrictToKeys(statement rowStatement, keys [][]query.Value) (statements []query.Statement) {
	key := statement.getTarget().key
	if !key.isRowid() {
		for _, values := range keys {
			statements = append(statements, statement.restrictToRange(keyRange{{key, "=", values}}))
		}
		return statements
	}
	for chunk := range slices.Chunk(keys, maxListedKeyCount) {
		// Repeating the last rowid leaves few different texts to compile.
		step := max(1<<bits.Len(uint(len(chunk)))/8, 1)
		rowids := make([]query.Value, (len(chunk)+step-1)/step*step)
		for index := range rowids {
			rowids[index] = chunk[min(index, len(chunk)-1)][0]
		}
		statements = append(statements, statement.restrictToRange(keyRange{{key, operatorIn, rowids}}))
	}
	return statements
}

// queryKeys passes to visit each key of a result of rowStatement.selectKeys, which it must not retain.
func queryKeys(connection *session.Session, statement rowStatement, keyQuery query.Statement, environment session.Environment,
	visit func(key []query.Value) error) error {
	// An interruption or a refused allocation would otherwise fail every later statement of connection.
	defer connection.SetLimits(sqlite.NoLimits)
	outcome, err := connection.Run(&keyQuery, &environment, keyVisitor{len(statement.getTarget().key), visit})
	if outcome.Error != nil {
		return outcome.Error
	}
	return err
}

// keyVisitor is the query.ResultWriter of queryKeys.
type keyVisitor struct {
	valueCount int
	visit      func(key []query.Value) error
}

func (keyVisitor) BeginRows([]query.Column) error     { return nil }
func (v keyVisitor) WriteRow(row []query.Value) error { return v.visit(row[:v.valueCount]) }
func (keyVisitor) EndStatement(query.Outcome) error   { return nil }

// formatKeyColumns returns the key of target as result columns of the table named qualifier.
func formatKeyColumns(target *table, qualifier string) (columns string) {
	for index, part := range target.key {
		if index > 0 {
			columns += ", "
		}
		columns += fmt.Sprint(syntax.QuoteIdentifier(qualifier), ".", syntax.QuoteIdentifier(part.name))
	}
	return columns
}
