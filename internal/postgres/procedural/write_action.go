package procedural

import (
	"quorate/internal/postgres/lower"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// RunWriteAction runs the action of the step with the given index, which belongs to a write.
func (r *Runner) RunWriteAction(action any, index int, inputs *lower.Inputs) (changedRowCount int64, err error) {
	switch action := action.(type) {
	case *lower.RowCount:
		var row []query.Value
		for rest := inputs.Buffers[action.Step]; len(rest) > 0; changedRowCount++ {
			row, rest = types.CutRow(row[:0], rest)
		}
	case *lower.RowWrite:
		w := &rowWriter{Runner: r, RowWrite: action, inputs: inputs}
		err = w.writeRows()
		inputs.Buffers[index], changedRowCount = w.output, w.rowCount
	}
	return changedRowCount, err
}
