package vector

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"quorate/internal/query"
)

// Sort orders its input by Keys. Equal rows keep their order.
type Sort struct {
	Input Operator
	Keys  []SortKey
	// NeededCount, unless it is 0, permits the omission of any row after that many.
	NeededCount int64
}

const (
	// sortKeyField is the field of a sorted spool with the result of encodeSortKeys.
	sortKeyField = 0
	// sortRowBytes is the memory of sortRows for each row.
	sortRowBytes = 24
	// Up to maxSerialSortCount rows are sorted by one worker.
	maxSerialSortCount = 4096
	// maxHeapCount bounds the NeededCount that has an effect.
	maxHeapCount = 1 << 16
	// positionBytes end each key, and make it unique.
	positionBytes = 8
)

func (s *Sort) hasColumn(column *Column) bool { return s.Input.hasColumn(column) }

func listKeyColumns(keys []SortKey) (columns []*Column) {
	for _, key := range keys {
		columns = append(columns, key.Column)
	}
	return columns
}

// encodeSortKeys returns a blob for each row that sorts by keys and then by the row's position.
func (b *batch) encodeSortKeys(keys []SortKey) *vector {
	a, vectors, encoded := b.arena, b.vectorLists.allocate(len(keys)), b.newValues(b.rowCount)
	for index, key := range keys {
		vectors[index] = b.getColumn(key.Column)
	}
	position := b.takePositions(b.rowCount)
	for row := range encoded.values {
		a.scratch = binary.BigEndian.AppendUint64(appendSortKey(a.scratch[:0], keys, vectors, row), position+uint64(row))
		encoded.values[row] = a.copyValue(query.NewBlob(a.scratch))
	}
	return encoded
}

func (s *Sort) run(x *Execution, r request, consume consumer) {
	input := request{columns: addColumns(r.columns, listKeyColumns(s.Keys)...)}
	if s.NeededCount == 0 {
		input.filters = r.filters
	}
	rows, heaps := x.newSpool(append([]*Column{nil}, r.columns...), unpartitioned), make([]keyHeap, len(x.workers))
	s.Input.run(x, input, func(b *batch) {
		lowest := &heaps[b.index]
		if b = lowest.omitHigherRows(b, s.Keys[0], int(s.NeededCount)); b == nil {
			return
		}
		keys := b.encodeSortKeys(s.Keys)
		if s.NeededCount > 0 && s.NeededCount <= maxHeapCount {
			selected := lowest.selectLowest(b, keys.values, b.getColumn(s.Keys[0].Column), int(s.NeededCount))
			if b, keys = b.selectRows(selected), keys.gather(b.arena, selected); b == nil {
				return
			}
		}
		rows.writeRows(b, append([]*vector{keys}, b.getColumns(r.columns)...), nil)
	})
	for index := range heaps {
		heaps[index].memory.resize(&x.memory, 0)
	}
	if rows.finish(); rows.rowCount <= maxSerialSortCount {
		x.runTasks(1, func(w *worker, _ int) { emitSorted(w, rows, 0, consume) })
		rows.release()
		return
	}
	splitters, divided := sampleSplitters(x.workers[0], rows, 0), x.newSpool(rows.columns, 0)
	x.runTasks(len(rows.runs), func(w *worker, index int) {
		rows.scanRows(w, rows.runs[index:index+1], 0, func(source *rowSource) {
			divided.copyRows(w, source, func(reference rowReference) uint8 { return splitters.choosePartition(source, reference) })
		})
		rows.releaseRun(rows.runs[index])
	})
	rows.release()
	divided.finish()
	x.runTasks(divided.countLeadingPartitions(s.NeededCount), func(w *worker, partition int) { emitSorted(w, divided, partition, consume) })
	divided.release()
}

// countLeadingPartitions returns the number of partitions that hold the first rowCount rows, or all if that is 0.
func (s *spool) countLeadingPartitions(rowCount int64) int {
	for partition, remainingCount := 0, rowCount; partition < partitionCount && rowCount > 0; partition++ {
		if remainingCount -= int64(s.rowCounts[partition]); remainingCount <= 0 {
			return partition + 1
		}
	}
	return partitionCount
}

func emitSorted(w *worker, rows *spool, partition int, consume consumer) {
	visitSorted(w, rows, partition, func(source *rowSource) { source.emitRows(w, func(b *batch, _ int) { consume(b) }) })
}

// visitSorted passes the rows of partition in order. It divides a large one into ranges of keys, and passes one at a time.
func visitSorted(w *worker, rows *spool, partition int, visit func(source *rowSource)) {
	if rows.isTooLarge(partition, sortRowBytes) {
		divided := rows.dividePartition(w, partition, sampleSplitters(w, rows, partition).choosePartition)
		for next := range partitionCount {
			visitSorted(w, divided, next, visit)
		}
		divided.release()
		return
	}
	rows.loadPartition(w, partition, sortRowBytes, func(source *rowSource) {
		source.sortRows(w)
		visit(source)
	})
}

// splitterList holds up to partitionCount-1 keys in ascending order.
type splitterList [][]byte

func (l splitterList) choosePartition(source *rowSource, reference rowReference) uint8 {
	index, _ := slices.BinarySearchFunc(l, source.getBytes(reference, sortKeyField), bytes.Compare)
	return uint8(index)
}

// sampleSplitters returns keys that divide the rows of partition about evenly.
func sampleSplitters(w *worker, rows *spool, partition int) (splitters splitterList) {
	const sampleCount, maxRunCount = 16 * partitionCount, 128
	runs := slices.DeleteFunc(slices.Clone(rows.runs), func(r *run) bool { return r.offsets[partition] == r.offsets[partition+1] })
	runStride := (len(runs) + maxRunCount - 1) / maxRunCount
	rowStride, rowIndex := max(rows.rowCounts[partition]/runStride/sampleCount, 1), 0
	var keys [][]byte
	for index := runStride / 2; index < len(runs); index += runStride {
		rows.scanRows(w, runs[index:index+1], partition, func(source *rowSource) {
			for ; rowIndex < len(source.references); rowIndex += rowStride {
				keys = append(keys, slices.Clone(source.getBytes(source.references[rowIndex], sortKeyField)))
			}
			rowIndex -= len(source.references)
		})
		w.checkProgress()
	}
	slices.SortFunc(keys, bytes.Compare)
	for index := 1; index < partitionCount; index++ {
		splitters = append(splitters, keys[index*len(keys)/partitionCount])
	}
	return splitters
}

type sortEntry struct {
	// high and low are the 16 bytes of the key after those that all keys share.
	high, low uint64
	reference rowReference
}

// sortRows orders the references by sortKeyField.
func (s *rowSource) sortRows(w *worker) {
	const comparisonsPerCheck = 4096
	if len(s.references) < 2 {
		return
	}
	shared := s.getBytes(s.references[0], sortKeyField)
	for _, reference := range s.references {
		for key := s.getBytes(reference, sortKeyField); !bytes.HasPrefix(key, shared); {
			shared = shared[:min(len(shared)-1, len(key))]
		}
	}
	entries := allocate[sortEntry](w.memory, len(s.references))
	defer free(w.memory, entries)
	for index, reference := range s.references {
		var prefix [16]byte
		copy(prefix[:], s.getBytes(reference, sortKeyField)[len(shared):])
		entries[index] = sortEntry{binary.BigEndian.Uint64(prefix[:]), binary.BigEndian.Uint64(prefix[8:]), reference}
	}
	comparisonCount := 0
	slices.SortFunc(entries, func(left, right sortEntry) int {
		if comparisonCount++; comparisonCount%comparisonsPerCheck == 0 {
			w.checkProgress()
		}
		switch {
		case left.high != right.high:
			return cmp.Compare(left.high, right.high)
		case left.low != right.low:
			return cmp.Compare(left.low, right.low)
		}
		return bytes.Compare(s.getBytes(left.reference, sortKeyField), s.getBytes(right.reference, sortKeyField))
	})
	for index := range entries {
		s.references[index] = entries[index].reference
	}
}
