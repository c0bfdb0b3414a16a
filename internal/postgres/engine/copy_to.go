package engine

import (
	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/copyformat"
	"quorate/internal/postgres/scan"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// copyColumns describes the result of COPY TO: one row for each CopyData message.
var copyColumns = []query.Column{{Name: "data", DeclaredType: "bytea", TypeOID: types.Bytea.OID, TypeModifier: types.NoModifier}}

func (e *Executor) compileCopyQuery(statement *ast.CopyStmt) (*compiledPlan, error) {
	node, sql := statement.Query, e.statement.SQL
	if node == nil {
		table, columns, err := e.resolveCopyColumns(statement)
		if err != nil {
			return nil, err
		}
		sql = "SELECT"
		for index, column := range columns {
			sql += map[bool]string{true: " ", false: ", "}[index == 0] + types.QuoteIdentifier(column.Name)
		}
		sql += " FROM ONLY " + e.names.scope.QualifyName(table.Schema, table.Name)
		if node, err = scan.Parse(sql); err != nil {
			return nil, err
		}
	}
	if !isPlanned(node) {
		return nil, query.NewSQLError(sqlstate.FeatureNotSupported, "COPY supports only SELECT, INSERT, UPDATE and DELETE as its query")
	}
	plan, err := e.compileNode(node, sql, nil)
	if err != nil {
		return nil, err
	} else if !plan.ReturnsRows {
		return nil, query.NewSQLError(sqlstate.FeatureNotSupported, "COPY query must have a RETURNING clause")
	}
	plan.textTypes = nil
	return plan, nil
}

func (e *Executor) runCopyTo(statement *ast.CopyStmt, options *copyformat.Options, results query.ResultWriter) (rowCount int64, err error) {
	plan, err := e.compileCopyQuery(statement)
	if err != nil {
		return 0, err
	}
	encoder := &copyEncoder{executor: e, options: options, plan: plan, results: results, fields: make([]copyformat.Field, len(plan.Columns))}
	for index, column := range plan.Columns {
		encoder.names, encoder.fields[index].IsQuoted = append(encoder.names, column.Name), options.ForceQuote.HasColumn(column.Name)
	}
	if err := checkForcedColumns("FORCE_QUOTE", options.ForceQuote, encoder.names); err != nil {
		return 0, err
	}
	if _, err := e.runPlan(boundPlan{compiledPlan: plan}, encoder); encoder.failure != nil {
		return 0, encoder.failure
	} else if err != nil {
		return 0, err
	}
	if err := encoder.writeMessage(options.AppendTrailer(encoder.message)); err != nil {
		return 0, DeliveryError{err}
	}
	return encoder.rowCount, nil
}

// copyEncoder is the query.ResultWriter of the query of COPY TO.
type copyEncoder struct {
	executor *Executor
	options  *copyformat.Options
	plan     *compiledPlan
	results  query.ResultWriter
	names    []string
	fields   []copyformat.Field
	// message holds what precedes the next row in its message.
	message, content []byte
	row              [1]query.Value
	rowCount         int64
	failure          error
}

func (c *copyEncoder) writeMessage(message []byte) error {
	if c.message, c.row[0] = message[:0], query.NewBlob(message); len(message) == 0 {
		return nil
	}
	return c.results.WriteRow(c.row[:])
}

// BeginRows implements query.ResultWriter.
func (c *copyEncoder) BeginRows([]query.Column) error {
	c.message = c.options.AppendHeader(nil, c.names)
	// As in PostgreSQL, the binary header shares a message with the first row. Drivers rely on that.
	if err := c.results.BeginRows(copyColumns); err != nil || c.options.Format == copyformat.Binary {
		return err
	}
	return c.writeMessage(c.message)
}

// WriteRow implements query.ResultWriter.
func (c *copyEncoder) WriteRow(row []query.Value) error {
	c.content = c.content[:0]
	context := &c.executor.environment.Context
	for index, value := range row {
		field, dataType, start := &c.fields[index], c.plan.Columns[index].Type, len(c.content)
		if field.IsNull = value.Kind() == query.KindNull; field.IsNull {
			continue
		} else if c.options.Format == copyformat.Binary {
			c.content, c.failure = dataType.AppendBinary(context, c.content, value)
		} else {
			c.content, c.failure = dataType.AppendText(context, c.content, value)
		}
		if field.Data = c.content[start:]; c.failure != nil {
			return c.failure
		}
	}
	c.rowCount++
	return c.writeMessage(c.options.AppendRow(c.message, c.fields))
}

// EndStatement implements query.ResultWriter.
func (*copyEncoder) EndStatement(query.Outcome) error { return nil }
