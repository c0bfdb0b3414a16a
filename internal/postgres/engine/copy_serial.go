package engine

import (
	"slices"

	"quorate/internal/postgres/analyze"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// serialKeys supplies a serial primary key that a staged COPY omits. The records are numbered from the value that the
// sequence is expected to give next. The statement draws the values, and inserts the rows with them if they differ.
type serialKeys struct {
	executor *Executor
	column   *catalog.Column
	sequence *catalog.Relation
	// The values from next to end, and then those in others, have been drawn and not used.
	next, end int64
	others    []int64
}

// Only SQLite's instructions lead to a poll, which can cancel the statement or move it off the writer.
const pollingValueCount, pollingSQL = 4096, "SELECT sum(value) FROM generate_series(1, 1500)"

var maxValueByType = map[types.OID]int64{types.Int2.OID: 1<<15 - 1, types.Int4.OID: 1<<31 - 1, types.Int8.OID: 1<<63 - 1}

// findSerialKeys returns nil unless the rowid is not among copied, and is the next value of a sequence that counts upward by 1.
func (e *Executor) findSerialKeys(table *catalog.Relation, copied []*catalog.Column) (*serialKeys, error) {
	if table.RowidColumn == 0 || slices.Contains(copied, table.GetColumn(table.RowidColumn)) {
		return nil, nil
	}
	column := table.GetColumn(table.RowidColumn)
	expression, err := analyze.AnalyzeColumnDefault(e.getAnalysisContext(), column)
	if cast, isCast := expression.(*ir.Cast); isCast {
		expression = cast.Operand
	}
	call, isCall := expression.(*ir.Call)
	if !isCall || call.Function.Name != "nextval" || len(call.Arguments) != 1 {
		return nil, err
	}
	name, isConstant := call.Arguments[0].(*ir.Const)
	if !isConstant || name.Value.Kind() != query.KindInteger {
		return nil, nil
	}
	relation := e.names.scope.FindRelationByOID(catalog.OID(name.Value.Integer()))
	if relation == nil || relation.Sequence == nil || relation.Sequence.Increment != 1 || relation.Sequence.Min < 0 || relation.Sequence.Max > maxValueByType[column.Type] {
		return nil, nil
	}
	return &serialKeys{executor: e, column: column, sequence: relation}, nil
}

// predictLastValue returns the predecessor of the next value, by the stored state of the sequence.
func (k *serialKeys) predictLastValue() (int64, error) {
	row, err := k.executor.sequences.loadRow(k.sequence.Storage)
	if !row.IsCalled {
		row.LastValue--
	}
	return row.LastValue, err
}

func (k *serialKeys) drawValue() (query.Value, error) {
	return k.executor.callNextval([]query.Value{query.NewInteger(int64(k.sequence.OID))})
}

// drawRange draws values for as long as they are those from first to last, and reports whether all were.
func (k *serialKeys) drawRange(first, last int64) (isDrawn bool, _ error) {
	for k.next, k.end = first, first; k.end <= last; k.end++ {
		value, err := k.drawValue()
		if err == nil && k.end%pollingValueCount == 0 {
			_, err = k.executor.QueryRow(pollingSQL)
		}
		if err != nil {
			return false, err
		}
		if value.Integer() != k.end {
			k.others = append(k.others, value.Integer())
			return false, nil
		}
	}
	return true, nil
}

// takeValue returns the key of the next inserted row.
func (k *serialKeys) takeValue() (value query.Value, _ error) {
	switch {
	case k.next < k.end:
		value, k.next = query.NewInteger(k.next), k.next+1
	case len(k.others) > 0:
		value, k.others = query.NewInteger(k.others[0]), k.others[1:]
	default:
		return k.drawValue()
	}
	return value, nil
}
