package rowchange

import (
	"quorate/internal/query"
	"quorate/internal/sql/rowlock"
)

// VisitValuesOfRow passes to visit the lock of each value of a unique key that a row of table would have.
func (r *Recorder) VisitValuesOfRow(table *Table, row []query.Value, visit func(rowlock.Key)) error {
	layout, err := r.GetLayout(table)
	if err != nil {
		return err
	}
	getColumn := func(column int) query.Value {
		if column >= len(row) { // A rowid that is no column never has a duplicate.
			return query.Value{}
		}
		return row[column]
	}
	for index := 0; err == nil && index < len(layout.UniqueKeys); index++ {
		var hash uint64
		var hasValue bool
		if key := &layout.UniqueKeys[index]; key.IsComputed() {
			hash, hasValue, err = r.hashComputedValues(key, getColumn)
		} else {
			hash, hasValue = key.hashValues(func(position int) query.Value { return getColumn(key.Columns[position]) })
		}
		if hasValue {
			visit(rowlock.Key(hash))
		}
	}
	return err
}

// VisitFormerParentValues is VisitParentValues for the values to which change makes the row stop referring.
func (r *Recorder) VisitFormerParentValues(change *Change, visit func(rowlock.Key)) error {
	return r.visitParentValues(change, Old, visit)
}
