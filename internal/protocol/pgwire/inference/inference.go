// Package inference derives PostgreSQL types for the parameters and result expressions of a SQLite
// statement. SQLite reports neither, and drivers need both before the statement runs.
//
// The parser validates nothing: it skips what it does not recognize and leaves the affected types
// unspecified. SQLite reports syntax errors.
package inference

import (
	"cmp"
	"slices"

	"quorate/internal/protocol/pgwire/datatype"
	"quorate/internal/sql/query"
)

// Limits on the statements that are analyzed.
const (
	maxTokenCount = 1 << 20
	// maxDepth exceeds SQLite's limit of 1,000 on the depth of an expression.
	maxDepth = 2048
	// maxStepCount bounds the work of parsing, name resolution and star expansion.
	maxStepCount = 1 << 22
)

// Schema gives access to the tables that a statement names.
type Schema interface {
	// GetColumns returns the columns of a table or view, or none if it does not exist.
	GetColumns(table string) ([]query.Column, error)
	// QueryStrings returns the first column of a read-only query that has one text parameter.
	QueryStrings(sql, parameter string) ([]string, error)
}

// Types is the result of InferTypes.
type Types struct {
	// Parameters has no unspecified element: a parameter without any context is text.
	Parameters []datatype.OID
	// timeUses has an entry for the index of each parameter that is a date or a timestamp.
	timeUses map[int]timeUses
	// expressions has the type of each result column, or Unspecified.
	expressions []datatype.OID
	// isCompound is set if the statement combines SELECTs. SQLite then reports the declared types
	// of only one of them.
	isCompound bool
}

// InferTypes analyzes one statement. declaredTypes has an element for each parameter: the type that
// the client chose, which is kept, or Unspecified.
func InferTypes(sql string, declaredTypes []datatype.OID, schema Schema) (Types, error) {
	shared := &analyzer{schema: schema, relations: map[string]*relation{}}
	shared.variables = make([]variable, len(declaredTypes))
	for index, oid := range declaredTypes {
		shared.variables[index].oid = oid.GetResultType()
	}
	fields := newParser(shared, sql).parseStatement(nil, nil)
	types := Types{Parameters: slices.Clone(declaredTypes), isCompound: shared.isCompound, timeUses: map[int]timeUses{}}
	for index, oid := range declaredTypes {
		types.Parameters[index] = cmp.Or(oid, shared.variables[index].findRoot().oid, datatype.Text)
		if types.Parameters[index].IsDateOrTimestamp() {
			types.timeUses[index] = shared.variables[index].timeUses
		}
	}
	for _, field := range fields {
		if field.getType() == datatype.Unknown {
			field = term{}
		}
		types.expressions = append(types.expressions, field.getType())
	}
	return types, shared.err
}

// GetColumnType returns the type of columns[index], where columns is what SQLite reports for the
// statement, and whether a table declares that type.
func (t *Types) GetColumnType(columns []query.Column, index int) (oid datatype.OID, isDeclared bool) {
	declared := datatype.ParseDeclaredType(columns[index].DeclaredType)
	if len(t.expressions) != len(columns) {
		return declared, declared != datatype.Unspecified
	}
	if inferred := t.expressions[index]; declared == datatype.Unspecified || t.isCompound && inferred != declared {
		return inferred, false
	}
	return declared, true
}
