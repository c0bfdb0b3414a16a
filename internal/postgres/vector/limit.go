package vector

import (
	"errors"
	"sync/atomic"
)

// errLimitReached ends a task, and then the operators below a Limit. Their memory stays reserved until the query ends.
var errLimitReached = errors.New("a limit has all of its rows")

// Limit skips Offset rows, and passes up to Count.
type Limit struct {
	Input         Operator
	Offset, Count int64
}

func (l *Limit) hasColumn(column *Column) bool { return l.Input.hasColumn(column) }

func (l *Limit) run(x *Execution, r request, consume consumer) {
	rows, skippedCount, remainingCount := l.spoolFirstRows(x, r.columns), l.Offset, l.Count
	x.runTasks(1, func(w *worker, _ int) {
		for index := 0; index < len(rows.runs) && remainingCount > 0; index++ {
			rows.scanBatches(w, rows.runs[index:index+1], 0, func(b *batch) {
				start := min(skippedCount, int64(b.rowCount))
				count := min(remainingCount, int64(b.rowCount)-start)
				if skippedCount, remainingCount = skippedCount-start, remainingCount-count; count > 0 {
					consume(b.selectRows(identityRows[start : start+count]))
				}
			})
		}
	})
	rows.release()
}

// spoolFirstRows starts no further task once it has enough rows. Tasks start in order, and each that has started runs until
// it ends or has enough by itself, so the first rows do not depend on timing.
func (l *Limit) spoolFirstRows(x *Execution, columns []*Column) *spool {
	if _, isSorted := l.Input.(*Sort); isSorted { // It omits most later rows.
		return x.spoolInOrder(l.Input, columns)
	}
	rows, neededCount := x.newSpool(columns, unpartitioned), l.Offset+l.Count
	var totalCount atomic.Int64
	err := catchFailure(func() {
		l.Input.run(x, request{columns: addColumns(nil, columns...)}, func(b *batch) {
			rows.writeRows(b, b.getColumns(columns), nil)
			if totalCount.Add(int64(b.rowCount)) >= neededCount {
				x.hasReachedLimit.Store(true)
			}
			if b.takePositions(b.rowCount); int64(b.positionCount) >= neededCount {
				panic(failure{errLimitReached})
			}
		})
	})
	if x.hasReachedLimit.Store(false); !errors.Is(err, errLimitReached) {
		requireSuccess(err)
	}
	rows.finish()
	return rows
}
