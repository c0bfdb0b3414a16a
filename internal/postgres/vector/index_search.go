package vector

import (
	"math"
	"slices"
	"sync/atomic"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/btree"
)

// The costs are in rows of a scan. A row is near if it is probably on the leaf of the previous one.
const seekCost, fetchCost, nearFetchCost, maxNearDistance = 10, 8, 2, 8

// restriction is what the conditions of a scan and the filters of joins say about one field. It may admit more rows.
type restriction struct {
	collation types.Collation
	// A bound is inclusive, or NULL.
	lower, upper query.Value
	// listKeys is nil, or returns the at most keyCount values of the field in ascending order.
	listKeys   func() []query.Value
	keyCount   int
	conditions []Expression
}

func (r *restriction) isFixed() bool {
	return !isNullValue(r.lower) && r.collation.CompareValues(r.lower, r.upper) == 0
}

func (r *restriction) offerKeys(keyCount int, listKeys func() []query.Value) {
	if r.listKeys == nil || keyCount < r.keyCount {
		r.keyCount, r.listKeys = keyCount, listKeys
	}
}

// AsRestriction returns the column that condition restricts in a way that an index can serve, or nil.
func AsRestriction(condition Expression) *Column {
	switch condition := condition.(type) {
	case *Comparison:
		column, isColumn := condition.operands[0].(*Column)
		if _, isConstant := condition.operands[1].(*Constant); isColumn && isConstant && condition.Outcomes != Less|Greater && column.Type.Collation == condition.Collation {
			return column
		}
	case *membership:
		if column, isColumn := condition.operands[0].(*Column); isColumn && column.Type.Collation == condition.key.Type.Collation {
			return column
		}
	}
	return nil
}

func (s *Scan) findRestriction(field int, filters []keyFilter) (r restriction) {
	for _, condition := range s.Conditions {
		column := AsRestriction(condition)
		if column == nil || s.getField(column) != field {
			continue
		}
		r.collation, r.conditions = column.Type.Collation, append(r.conditions, condition)
		if list, isList := condition.(*membership); isList {
			r.offerKeys(len(list.values), func() []query.Value { return list.values })
			continue
		}
		comparison := condition.(*Comparison)
		bound := comparison.operands[1].(*Constant).Value
		if isNullValue(bound) {
			r.offerKeys(0, func() []query.Value { return nil })
			continue
		}
		if comparison.Outcomes&Less == 0 && (isNullValue(r.lower) || r.collation.CompareValues(bound, r.lower) > 0) {
			r.lower = bound
		}
		if comparison.Outcomes&Greater == 0 && r.collation.CompareValues(bound, r.upper) < 0 {
			r.upper = bound
		}
	}
	for _, filter := range filters {
		if s.getField(filter.column) == field {
			r.collation = filter.column.Type.Collation
			r.offerKeys(filter.keys.rows.rowCount, filter.keys.listValues)
		}
	}
	return r
}

func (s *Scan) findRowidRange() btree.RowidRange {
	r, rowids := s.findRestriction(RowidField, nil), btree.AllRowids
	if !isNullValue(r.lower) {
		rowids.First = r.lower.Integer()
	}
	if !isNullValue(r.upper) {
		rowids.Last = r.upper.Integer()
	}
	return rowids
}

// indexSearch finds the entries that start with the values of prefix, followed by a value that last admits.
type indexSearch struct {
	tree   btree.Tree
	prefix []restriction
	last   restriction
	// keys is the result of last.listKeys.
	keys []query.Value
	cost float64
}

// searchIndexes returns, in ascending order, a superset of the rows that the scan needs, unless reading all costs less.
func (s *Scan) searchIndexes(x *Execution, filters []keyFilter, held *reservation) (rowids []int64, isFound bool) {
	const keyBytes, rowidBytes = 80, 24
	rowidRange, rowCount := s.findRowidRange(), s.Table.RowCount
	best := indexSearch{cost: min(rowCount, float64(rowidRange.Last)-float64(rowidRange.First))}
	maxKeyCount := x.memory.ceilingBytes / 8 / keyBytes
	if r := s.findRestriction(RowidField, filters); r.listKeys != nil && r.keyCount <= maxKeyCount && float64(r.keyCount*fetchCost) < best.cost {
		best = indexSearch{last: r, cost: float64(r.keyCount * fetchCost)}
	}
	for _, index := range s.Table.Indexes {
		search := indexSearch{tree: btree.Tree{File: x.file, Root: index.Root}}
		for _, field := range index.Fields {
			if search.last = s.findRestriction(field, filters); !search.last.isFixed() || len(search.prefix) == len(index.Fields)-1 {
				break
			}
			search.prefix = append(search.prefix, search.last)
		}
		if last := &search.last; last.isFixed() || last.keyCount > maxKeyCount || float64(last.keyCount*(seekCost+fetchCost)) >= best.cost {
			last.listKeys = nil
		}
		if search.estimateCost(x, s, best.cost); search.cost < best.cost {
			best = search
		}
	}
	switch {
	case best.tree.File != nil:
		maxCount := min(int(rowCount)/2, x.memory.ceilingBytes/8/rowidBytes)
		if rowids, isFound = best.listRowids(x, maxCount); isFound {
			held.resize(&x.memory, 8*len(rowids))
		}
	case best.last.listKeys != nil:
		for _, key := range best.last.listKeys() {
			rowids = append(rowids, key.Integer())
		}
		isFound = true
	}
	return rowids, isFound
}

// estimateCost sets cost. Its work is a small part of maxCost.
func (i *indexSearch) estimateCost(x *Execution, s *Scan, maxCost float64) {
	const sampledKeyCount = 32
	if i.cost = math.Inf(1); i.last.listKeys == nil {
		var conditions []Expression
		for _, r := range i.prefix {
			conditions = append(conditions, r.conditions...)
		}
		if !isNullValue(i.last.lower) || !isNullValue(i.last.upper) {
			conditions = append(conditions, i.last.conditions...)
		}
		if conditions != nil {
			selectivity, err := s.EstimateSelectivity(x, conditions...)
			requireSuccess(err)
			i.cost = selectivity * s.Table.RowCount * fetchCost
		}
		return
	}
	i.keys = i.last.listKeys()
	cursor, count, matchCount, matchCost := btree.NewCursor(i.tree), min(sampledKeyCount, len(i.keys)), 0, 0
	var previousRowid int64
	weight := float64(len(i.keys)) / float64(max(count, 1))
	for index := range count {
		key := i.keys[(2*index+1)*len(i.keys)/(2*count)]
		i.visitEntries(cursor, key, key, func(rowid int64) bool {
			if matchCost += fetchCost; uint64(rowid-previousRowid) <= maxNearDistance {
				matchCost += nearFetchCost - fetchCost
			}
			previousRowid = rowid
			if matchCount++; matchCount%maxRowCount == 0 {
				x.workers[0].checkProgress()
			}
			return weight*float64(matchCost) < maxCost
		})
	}
	i.cost = float64(len(i.keys)*seekCost) + weight*float64(matchCost)
}

// visitEntries passes the rowids of the entries from lower to upper to visit, until that returns false.
func (i *indexSearch) visitEntries(cursor *btree.Cursor, lower, upper query.Value, visit func(rowid int64) bool) {
	// compare orders an entry and the prefix followed by bound. SQLite sorts NULL first.
	compare := func(reader *btree.RecordReader, bound query.Value) int {
		for index := 0; ; index++ {
			r, expected := &i.last, bound
			if index < len(i.prefix) {
				r, expected = &i.prefix[index], i.prefix[index].lower
			} else if isNullValue(bound) {
				return 0
			}
			value := reader.ReadValue()
			if isNullValue(value) {
				return -1
			}
			if order := r.collation.CompareValues(value, expected); order != 0 || index == len(i.prefix) {
				return order
			}
		}
	}
	requireSuccess(cursor.ScanEntries(func(record []byte) bool {
		reader := btree.NewRecordReader(record)
		return compare(&reader, lower) < 0
	}, func(record []byte) bool {
		reader := btree.NewRecordReader(record)
		if compare(&reader, upper) > 0 {
			return false
		}
		var rowid query.Value
		for reader.HasField() {
			rowid = reader.ReadValue()
		}
		return visit(rowid.Integer())
	}))
}

// listRowids fails if it finds more than maxCount.
func (i *indexSearch) listRowids(x *Execution, maxCount int) (rowids []int64, isComplete bool) {
	const minKeysPerTask, maxKeysPerTask, rowsPerCheck = 16, 1024, 256
	chunks := [][]query.Value{nil}
	if i.last.listKeys != nil {
		chunks = slices.Collect(slices.Chunk(i.keys, min(max(len(i.keys)/(tasksPerWorker*len(x.workers)), minKeysPerTask), maxKeysPerTask)))
	}
	lists, cursors := make([][]int64, len(chunks)), make([]*btree.Cursor, len(x.workers))
	var totalCount atomic.Int64
	tree := x.openTree(i.tree.Root, len(i.keys))
	x.runTasks(len(chunks), func(w *worker, index int) {
		if cursors[w.index] == nil {
			cursors[w.index] = btree.NewCursor(tree)
		}
		var found []int64
		addRowid := func(rowid int64) bool {
			if found = append(grow(w.memory, found, 1), rowid); len(found)%rowsPerCheck == 0 {
				totalCount.Add(rowsPerCheck)
				w.checkProgress()
			}
			return totalCount.Load() <= int64(maxCount)
		}
		if i.last.listKeys == nil {
			i.visitEntries(cursors[w.index], i.last.lower, i.last.upper, addRowid)
		}
		for _, key := range chunks[index] {
			i.visitEntries(cursors[w.index], key, key, addRowid)
		}
		lists[index] = found
	})
	for _, list := range lists {
		if isComplete = totalCount.Load() <= int64(maxCount); isComplete {
			rowids = append(grow(&x.memory, rowids, len(list)), list...)
		}
		free(&x.memory, list)
	}
	sortRowids(&x.memory, rowids)
	return rowids, isComplete || len(lists) == 0
}

// sortRowids takes distinct rowids.
func sortRowids(m *account, rowids []int64) {
	const maxBitsPerRowid = 128
	if slices.IsSorted(rowids) {
		return
	}
	lowest := slices.Min(rowids)
	span := uint64(slices.Max(rowids) - lowest)
	if span/maxBitsPerRowid > uint64(len(rowids)) {
		slices.Sort(rowids)
		return
	}
	bitmap := allocateZeros[uint64](m, int(span/64+1))
	for _, rowid := range rowids {
		bit := uint64(rowid - lowest)
		bitmap[bit/64] |= 1 << (bit % 64)
	}
	_ = slices.AppendSeq(rowids[:0], iterateSetBits(bitmap, lowest)) // It overwrites all of rowids.
	free(m, bitmap)
}
