package plan

import (
	"encoding/json"
	"slices"
	"strings"
	"sync/atomic"

	"quorate/internal/platform/memory"
	"quorate/internal/protocol/pgwire/datatype"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/translate"
	"quorate/internal/sql/types"
)

// Plan is a statement translated under one schema. It is safe for concurrent use.
type Plan struct {
	translate.Result
	// Analysis describes SQL.
	Analysis query.Analysis
	// ParameterTypes has the types in which the client sends the parameters.
	ParameterTypes []datatype.OID
	// Description is set once SQLite has compiled SQL.
	Description atomic.Pointer[query.Description]
	// schemaID identifies the Schema under which the plan is valid. It is 0 if the plan is valid under all.
	schemaID uint64
	change   schemaChange
	// Holders counts the prepared statements that keep the plan in memory.
	Holders memory.SharedReservation
}

func newPlan(result translate.Result, declaredTypes []datatype.OID) *Plan {
	p := &Plan{Result: result, Analysis: syntax.Analyze(result.SQL), ParameterTypes: slices.Clone(declaredTypes)}
	for index, oid := range declaredTypes {
		if oid.GetKind() == types.Any {
			p.ParameterTypes[index] = datatype.GetOID(result.Parameters[index].Kind)
		}
	}
	return p
}

func convertDeclaredTypes(declaredTypes []datatype.OID) []translate.Parameter {
	parameters := make([]translate.Parameter, len(declaredTypes))
	for index, oid := range declaredTypes {
		parameters[index] = translate.Parameter{Kind: oid.GetKind(), IsFloat4: oid == datatype.Float4}
	}
	return parameters
}

// NewStatement returns the statement that runs p, without parameters.
func (p *Plan) NewStatement() query.Statement {
	return query.Statement{SQL: p.SQL, Precondition: p.Precondition, Analysis: p.Analysis}
}

// EstimateBytes returns the approximate memory use of p.
func (p *Plan) EstimateBytes() int {
	const overheadBytes, columnBytes, parameterBytes = 384, 128, 8
	return overheadBytes + len(p.SQL) + len(p.Precondition) + columnBytes*len(p.Columns) + parameterBytes*len(p.Parameters)
}

// GetIndexedColumns returns the key columns of the index that the statement creates, if any.
func (p *Plan) GetIndexedColumns() []translate.ColumnName { return p.change.indexedColumns }

// DecodeParameter returns the value to bind for the parameter at index, which is not NULL.
func (p *Plan) DecodeParameter(index int, data []byte, isBinary bool) (query.Value, error) {
	if p.Parameters[index].IsAmbiguous && len(data) > 0 && strings.IndexByte("-0123456789tf", data[0]) >= 0 && json.Valid(data) {
		return query.Value{}, sqlstate.NewError(sqlstate.IndeterminateDatatype,
			"cannot tell whether %.64q is text, because it is compared with a value from JSON", data).
			WithHint("Write CAST($1 AS INTEGER), CAST($1 AS REAL), CAST($1 AS BOOLEAN) or CAST($1 AS TEXT).")
	}
	return datatype.DecodeValue(data, p.ParameterTypes[index], isBinary)
}

// GetColumns returns the result columns for the client, given those that SQLite reports.
func (p *Plan) GetColumns(reported []query.Column) []translate.Column {
	if len(p.Columns) == len(reported) {
		return p.Columns
	}
	return convertColumns(reported)
}

// GetReturningColumns is GetColumns for a write. The stored result of a retried write may come from
// another schema, in which RETURNING * had other columns than those of p.
func (p *Plan) GetReturningColumns(reported []query.Column) []translate.Column {
	if p.HasReturningStar && !slices.EqualFunc(p.Columns, reported, func(planned translate.Column, actual query.Column) bool { return planned.Name == actual.Name }) {
		return convertColumns(reported)
	}
	return p.GetColumns(reported)
}

func convertColumns(reported []query.Column) (columns []translate.Column) {
	for _, column := range reported {
		declared := types.ParseDeclared(column.DeclaredType)
		columns = append(columns, translate.Column{Name: column.Name, Type: declared, IsDynamic: declared.Kind == types.Any})
	}
	return columns
}
