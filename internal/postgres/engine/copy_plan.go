package engine

import (
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"quorate/internal/platform/codec"
	"quorate/internal/postgres/analyze"
	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/copyformat"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/lower"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/staged"
)

// CopyPlan lets a node that does not see the catalog of a transaction convert the rows of its COPY to records.
type CopyPlan struct {
	Target staged.Target
	// Fields has an element for each field of the input. It is empty unless Target.TakesRecords is set.
	Fields []CopyField
	// NotNullColumns holds indexes in a record.
	NotNullColumns []int
	// Defaults holds, in the encoding of query.AppendValues, the record of a row without fields.
	Defaults []byte
	// HasSerialKey says that the rowid is no field, and that the rows are numbered after Target.LastRowid.
	HasSerialKey bool
}

// CopyField describes the column of one field.
type CopyField struct {
	Name string
	// Column is the index in a record.
	Column   int
	Type     types.OID
	Modifier types.Modifier
	// Labels is set for an enum.
	Labels []types.EnumLabel
}

// ComputeHash omits the defaults, which may depend on the time, and the target, which has its own hash.
func (p CopyPlan) ComputeHash() uint64 {
	return xxh3.Hash(staged.Encode([]any{p.Fields, p.HasSerialKey}))
}

// listCopyFields returns false if a conversion needs the catalog.
func (e *Executor) listCopyFields(columns []*catalog.Column) (fields []CopyField, isSelfContained bool) {
	for _, column := range columns {
		dataType := e.names.scope.GetType(column.Type)
		if dataType.Kind != types.KindEnum && (types.FindByOID(column.Type) == nil || dataType.NeedsCatalog()) || dataType.Base != nil {
			return nil, false
		}
		fields = append(fields, CopyField{Name: column.Name, Column: column.Number - 1, Type: column.Type, Modifier: column.Modifier, Labels: dataType.Labels})
	}
	return fields, len(fields) > 0
}

func (e *Executor) planCopy(table *catalog.Relation, columns []*catalog.Column, isRowByRow bool) (plan CopyPlan, err error) {
	if plan.Target, err = staged.DescribeTarget(e.connection, table.GetSource()); err != nil {
		return plan, err
	}
	fields, takesRecords := e.listCopyFields(columns)
	takesRecords = takesRecords && plan.Target.TakesRecords && !isRowByRow && !e.checksChangedRows(table)
	if e.statement.TransactionTime != 0 { // No append is possible, and a repetition should have the same result.
		plan.Target.LastRowid = 0
	}
	keys, err := e.findSerialKeys(table, columns)
	if plan.HasSerialKey = keys != nil && takesRecords; plan.HasSerialKey && (plan.Target.IsEmpty || e.statement.TransactionTime == 0) {
		plan.Target.LastRowid, err = keys.predictLastValue()
	}
	if err != nil {
		return plan, err
	}
	defaults := make([]query.Value, plan.Target.ColumnCount)
	for _, column := range table.ListColumns() {
		if plan.HasSerialKey && column == keys.column {
			continue
		}
		if column.IsNotNull || column.Number == table.RowidColumn {
			plan.NotNullColumns = append(plan.NotNullColumns, column.Number-1)
		}
		if takesRecords && !slices.Contains(columns, column) {
			if defaults[column.Number-1], takesRecords, err = e.evaluateDefault(column); err != nil {
				return plan, err
			}
		}
	}
	if !takesRecords {
		plan.Target.TakesRecords, plan.Target.IsEmpty = false, false
		return plan, nil
	}
	plan.Fields, plan.Defaults = fields, query.AppendValues(nil, defaults)
	return plan, nil
}

// evaluateDefault returns false if the rows can have different values.
func (e *Executor) evaluateDefault(column *catalog.Column) (value query.Value, isConstant bool, _ error) {
	if column.Identity != "" || e.names.scope.GetType(column.Type).Base != nil {
		return value, false, nil
	}
	expression, err := analyze.AnalyzeColumnDefault(e.getAnalysisContext(), column)
	if err != nil || ir.Contains(expression, isVolatileCall) {
		return value, false, err
	}
	sql, err := lower.LowerSchemaExpression(expression)
	if err != nil {
		return value, false, err
	}
	row, err := e.QueryRow("SELECT " + sql)
	if err != nil {
		return value, false, err
	}
	return row[0], true, nil
}

func isVolatileCall(expression ir.Expr) bool {
	call, isCall := expression.(*ir.Call)
	return isCall && call.Function.Volatility == builtin.Volatile
}

// CopyConverter converts the input of a COPY FROM by its plan. It is safe for concurrent use.
type CopyConverter struct {
	plan        CopyPlan
	options     *copyformat.Options
	context     types.Context
	columns     []copyColumn
	defaults    []query.Value
	rowidColumn int
	// hintsRowids makes the first column the hidden rowid, for as long as it ascends. pg_dump and pgbench add the primary
	// key after the rows, which then need not be rewritten.
	hintsRowids atomic.Bool
}

// NewConverter takes the options of the statement, and the formats and times of its session.
func (p CopyPlan) NewConverter(options *copyformat.Options, context types.Context) *CopyConverter {
	reader := codec.NewReader(p.Defaults)
	c := &CopyConverter{plan: p, options: options, context: context, defaults: query.ReadValues(&reader, nil), rowidColumn: p.Target.RowidColumn}
	if p.HasSerialKey {
		c.rowidColumn = -1
	}
	c.hintsRowids.Store(p.Target.IsEmpty && p.Target.RowidColumn < 0 && len(p.Target.Indexes) == 0)
	for _, field := range p.Fields {
		dataType := types.FindByOID(field.Type)
		if dataType == nil {
			dataType = types.NewEnum(types.UserType{OID: field.Type}, field.Labels)
		}
		c.columns = append(c.columns, newCopyColumn(&catalog.Column{Name: field.Name, Number: field.Column + 1, Modifier: field.Modifier}, dataType, options))
	}
	return c
}

// errInvalidRow is no message for a client. Running the chunk with query.LoadExplain yields PostgreSQL's.
var errInvalidRow = errors.New("a row violates a NOT NULL constraint")

// AppendRecords adds the rows of chunk. It returns false if their rowids do not ascend.
func (c *CopyConverter) AppendRecords(rows *staged.RowBuffer, chunk []byte, isFirst bool) (isConverted bool, _ error) {
	context := c.context
	source := &copySource{options: c.options, context: &context, table: &catalog.Relation{}, columns: c.columns}
	if err := source.startChunk(chunk, isFirst); err != nil {
		return false, err
	}
	for record, lastHint := make([]query.Value, len(c.defaults)), int64(0); ; {
		values, found, err := source.parseRow()
		if !found || err != nil {
			return err == nil, err
		}
		copy(record, c.defaults)
		for index, value := range values {
			record[c.plan.Fields[index].Column] = value
		}
		for _, column := range c.plan.NotNullColumns {
			if record[column].Kind() == query.KindNull {
				return false, errInvalidRow
			}
		}
		if c.hintsRowids.Load() {
			if key := record[0].Integer(); record[0].Kind() == query.KindInteger && lastHint < key && key <= math.MaxInt32 {
				lastHint = key
				rows.AddRowWithHint(record, key)
				continue
			}
			c.hintsRowids.Store(false)
		}
		if !rows.AddRow(record, c.rowidColumn) {
			return false, nil
		}
	}
}

// EncodeCopyChunk returns the form in which a chunk of the input is staged.
func EncodeCopyChunk(chunk []byte, isFirst bool) []byte {
	return append(codec.AppendBool(make([]byte, 0, 1+len(chunk)), isFirst), chunk...)
}
