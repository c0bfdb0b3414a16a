package vector

import (
	"bytes"
	"slices"
	"sort"

	"quorate/internal/query"
)

// boundary tells how a row differs from the previous one.
type boundary uint8

const (
	startsPeers boundary = iota + 1
	startsPartition
)

// maxSegmentCount exceeds the number of positions at which a usual window reads: the current row, and those of each function.
const maxSegmentCount = 12

// segment holds consecutive rows in memory.
type segment struct {
	*rowSource
	firstRow int
}

// windowRows gives access by number to whole partitions of a window, which are sorted.
type windowRows struct {
	worker    *worker
	arguments []*Column
	// boundaries has an element for each row.
	boundaries []boundary
	// segments has the most recently used first. If stored is set, they are a cache of its runs, which start at firstRows.
	segments  []segment
	stored    *spool
	firstRows []int
	memory    reservation
}

// sortWindowRows passes the rows of partition to visit. It stores them in order if they are too many for memory.
func sortWindowRows(w *worker, rows *spool, partition int, visit func(*windowRows)) {
	r, memory := &windowRows{worker: w}, &w.execution.memory
	r.memory.resize(memory, rows.rowCounts[partition])
	r.boundaries = make([]boundary, 0, rows.rowCounts[partition])
	var lastKey []byte
	if !rows.isTooLarge(partition, sortRowBytes) {
		visitSorted(w, rows, partition, func(source *rowSource) {
			r.addBoundaries(source, nil)
			r.segments = []segment{{source, 0}}
			visit(r)
		})
		r.memory.resize(memory, 0)
		return
	}
	r.stored = w.execution.newSpool(rows.columns, unpartitioned)
	visitSorted(w, rows, partition, func(source *rowSource) {
		lastKey = slices.Clone(r.addBoundaries(source, lastKey))
		for references := range slices.Chunk(source.references, targetRowCount/8) {
			r.stored.copyRows(w, source.withRows(references), func(rowReference) uint8 { return 0 })
		}
	})
	r.stored.finish()
	firstRow, maxBytes := 0, 0
	for _, stored := range r.stored.runs {
		r.firstRows, firstRow, maxBytes = append(r.firstRows, firstRow), firstRow+stored.rowCount, max(maxBytes, int(stored.offsets[partitionCount]))
	}
	r.memory.resize(memory, r.memory.byteCount+maxSegmentCount*maxBytes)
	visit(r)
	r.stored.release()
	r.memory.resize(memory, 0)
}

// addBoundaries takes the key of the previous row, and returns that of the last.
func (r *windowRows) addBoundaries(source *rowSource, previous []byte) []byte {
	for _, reference := range source.references {
		key, added := source.getBytes(reference, sortKeyField), boundary(0)
		key = key[:len(key)-positionBytes]
		if len(r.boundaries) == 0 || !bytes.HasPrefix(previous, key[:source.getValue(nil, reference, partitionLengthField).Integer()]) {
			added = startsPartition
		} else if !bytes.Equal(previous, key) {
			added = startsPeers
		}
		r.boundaries, previous = append(r.boundaries, added), key
	}
	return previous
}

// findEnd returns the first row after row with at least the boundary minimum.
func (r *windowRows) findEnd(row int, minimum boundary) int {
	for row++; row < len(r.boundaries) && r.boundaries[row] < minimum; {
		row++
	}
	return row
}

// findSegment returns the segment with row. It stays valid after it has left the cache.
func (r *windowRows) findSegment(row int) segment {
	index := slices.IndexFunc(r.segments, func(s segment) bool { return uint(row-s.firstRow) < uint(len(s.references)) })
	if index < 0 {
		runIndex, mark := sort.SearchInts(r.firstRows, row+1)-1, r.worker.getMark()
		loaded := segment{&rowSource{columns: r.stored.columns}, r.firstRows[runIndex]}
		loaded.addBlock(slices.Clone(r.stored.runs[runIndex].readPartition(r.worker, 0)))
		r.worker.release(mark)
		index = min(len(r.segments), maxSegmentCount-1)
		r.segments = append(r.segments[:index], loaded)
	}
	found := r.segments[index]
	copy(r.segments[1:], r.segments[:index])
	r.segments[0] = found
	return found
}

func (r *windowRows) getArgument(row int, column *Column) query.Value {
	s := r.segments[0]
	if uint(row-s.firstRow) >= uint(len(s.references)) {
		s = r.findSegment(row)
	}
	return s.getValue(nil, s.references[row-s.firstRow], partitionLengthField+1+slices.Index(r.arguments, column))
}
