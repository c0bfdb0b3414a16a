package vector

import (
	"math"
	"slices"

	"quorate/internal/query"
	"quorate/internal/sql/btree"
	"quorate/internal/sql/fileformat"
)

// sampleLeafCount leaves stand for a table.
const sampleLeafCount = 64

// Table is a b-tree of rows, with a sample of them.
type Table struct {
	// Defaults has, for each field, the value of the rows that end before it.
	Defaults []query.Value
	Indexes  []Index
	// The counts are estimates.
	RowCount, LeafCount float64

	tree btree.Tree
	// sample holds leaves.
	sample []byte
}

// Index has an entry for each row of its table.
type Index struct {
	Root uint32
	// Fields lists the first keys, which ascend in the collations of their types. It may hold RowidField.
	Fields []int
}

// ListRootPages returns the zero-based root page of each table and index, by its name.
func (x *Execution) ListRootPages() (map[string]uint32, error) {
	const nameField, rootField = 1, 3
	roots := map[string]uint32{}
	var values []query.Value
	err := btree.Tree{File: x.file}.ScanRows(math.MinInt64, func(_ int64, record []byte) bool {
		if values = btree.AppendValues(values[:0], record); len(values) > rootField && values[rootField].Integer() > 0 {
			roots[string(values[nameField].Bytes())] = uint32(values[rootField].Integer() - 1)
		}
		return true
	})
	return roots, err
}

// OpenTable samples the table at root.
func (x *Execution) OpenTable(root uint32, defaults []query.Value) (*Table, error) {
	t := &Table{Defaults: defaults, tree: btree.Tree{File: x.file, Root: root}}
	return t, catchFailure(func() {
		leaves, leafCount, err := t.tree.SampleLeaves(sampleLeafCount)
		requireSuccess(err)
		x.memory.reserve(len(leaves) * len(fileformat.Page{}))
		t.sample, t.LeafCount = allocate[byte](&x.memory, len(leaves)*len(fileformat.Page{})), leafCount
		requireSuccess(x.storage.ReadPages(leaves, t.sample, len(leaves)))
		rowCount := (&Scan{Table: t}).scanSample(x, nil, func(*batch) {})
		t.RowCount = float64(rowCount) * leafCount / float64(len(leaves))
	})
}

// scanSample returns the number of rows that it has passed to consume.
func (s *Scan) scanSample(x *Execution, columns []*Column, consume consumer) (rowCount int) {
	w, reader := x.workers[0], s.newReader(x.workers[0], columns)
	defer w.release(w.getMark())
	defer reader.memory.resize(&x.memory, 0)
	for pages := range slices.Chunk(s.Table.sample, leavesPerRead/4*len(fileformat.Page{})) {
		leafCount := len(pages) / len(fileformat.Page{})
		copy(reader.ReplacePages(leafCount), pages)
		reader.emitLeaves(w, leafCount, func(b *batch) {
			rowCount += b.rowCount
			consume(b)
		})
	}
	return rowCount
}

// EstimateSelectivity returns the share of the table that meets conditions. It is above 0.
func (s *Scan) EstimateSelectivity(x *Execution, conditions ...Expression) (selectivity float64, _ error) {
	matchCount := 0
	err := catchFailure(func() {
		rowCount := s.scanSample(x, ListColumns(nil, conditions...), func(b *batch) {
			if b = b.filterRows(conditions); b != nil {
				matchCount += b.rowCount
			}
		})
		selectivity = max(float64(matchCount), 0.5) / max(float64(rowCount), 1)
	})
	return selectivity, err
}

// EstimateDistinctCount returns the number of different values of column, which has a key type, in the table.
func (s *Scan) EstimateDistinctCount(x *Execution, column *Column) (distinctCount float64, _ error) {
	var hashes []uint64
	columns, lowest, highest := []*Column{column}, int64(math.MaxInt64), int64(math.MinInt64)
	rowCount := 0
	err := catchFailure(func() {
		rowCount = s.scanSample(x, columns, func(b *batch) {
			// Adjacent rows of one value count once, since the rows of a leaf are no random sample.
			hashes = append(hashes, slices.Compact(b.hashKeys(columns))...)
			if words := b.getColumn(column).words; column.class == classInteger {
				lowest, highest = min(lowest, slices.Min(words)), max(highest, slices.Max(words))
			}
		})
	})
	if err != nil || rowCount == 0 {
		return 1, err
	}
	slices.Sort(hashes)
	var valueCount, singletonCount float64
	for index, hash := range hashes {
		if index == 0 || hashes[index-1] != hash {
			valueCount++
			singletonCount += float64(convertBool(index+1 == len(hashes) || hashes[index+1] != hash))
		}
	}
	// This is the estimator Duj1 of Haas and Stokes.
	count, sampledShare := float64(len(hashes)), min(float64(rowCount)/s.Table.RowCount, 1)
	distinctCount = count * valueCount / (count - singletonCount + singletonCount*sampledShare)
	if column.class == classInteger {
		distinctCount = min(distinctCount, float64(highest)-float64(lowest)+1)
	}
	return distinctCount, nil
}
