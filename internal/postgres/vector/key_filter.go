package vector

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"

	"quorate/internal/query"
)

// keyFilter says that a join discards the rows in which column is NULL or not among keys.
type keyFilter struct {
	column *Column
	keys   *keySet
}

// keySet holds one key column of the build side of a join. A scan prepares it if it is worth testing.
type keySet struct {
	rows   *spool
	column *Column
	memory reservation

	isPrepared bool
	// bitmap has a bit for each integer from lowest on if isExact, and otherwise for the high bits of each hash.
	bitmap  []uint64
	isExact bool
	lowest  int64
	shift   int
}

func roundUpToPowerOfTwo(count int) int { return 1 << bits.Len(uint(max(count, 1)-1)) }

func (k *keySet) free(x *Execution) {
	free(&x.memory, k.bitmap)
	k.memory.resize(&x.memory, 0)
}

// collectKeys fills keys, which has room for all rows, with the results of extract for those that are not NULL.
func collectKeys[T any](k *keySet, keys []T, extract func(a *arena, keys *vector) []T) []T {
	var lists [partitionCount][]T
	for partition, start := 0, 0; partition < partitionCount; partition++ {
		lists[partition], start = keys[start:start], start+k.rows.rowCounts[partition]
	}
	collect := func(w *worker, partition int) {
		k.rows.scanBatches(w, k.rows.runs, partition, func(b *batch) {
			if b = b.omitNullKeys([]*Column{k.column}); b != nil {
				lists[partition] = append(lists[partition], extract(w.arena, b.getColumn(k.column))...)
			}
		})
	}
	k.rows.execution.runTasks(partitionCount, collect)
	keys = keys[:0]
	for _, list := range lists {
		keys = append(keys, list...)
	}
	return keys
}

// prepare leaves bitmap nil if memory is scarce.
func (k *keySet) prepare(x *Execution) {
	const bitsPerKey, maxExactBitsPerKey, minExactBitCount, wordBytes = 16, 64, 1 << 23, 8
	if k.isPrepared {
		return
	}
	k.isPrepared = true
	if !x.memory.tryReserve(wordBytes * k.rows.rowCount) {
		return
	}
	defer x.memory.release(wordBytes * k.rows.rowCount)
	words := collectKeys(k, allocate[int64](&x.memory, k.rows.rowCount), func(a *arena, keys *vector) []int64 { return keys.reduceToWords(a, k.column) })
	defer free(&x.memory, words)
	bitCount := roundUpToPowerOfTwo(bitsPerKey*len(words) + 64)
	k.shift = 64 - bits.TrailingZeros(uint(bitCount))
	if k.column.class == classInteger && len(words) > 0 {
		k.lowest = slices.Min(words)
		if span := uint64(slices.Max(words) - k.lowest); span < uint64(max(maxExactBitsPerKey*len(words), minExactBitCount)) {
			k.isExact, bitCount = true, int(span)+1
		}
	}
	k.memory.resize(&x.memory, bitCount/8)
	k.bitmap = allocateZeros[uint64](&x.memory, (bitCount+63)/64)
	for _, word := range words {
		bit := k.findBit(word)
		k.bitmap[bit/64] |= 1 << (bit % 64)
	}
}

func (k *keySet) findBit(word int64) uint64 {
	if k.isExact {
		return uint64(word - k.lowest)
	}
	return mixBits(uint64(word)) >> (k.shift & 63)
}

// listValues returns the distinct keys in ascending order.
func (k *keySet) listValues() (values []query.Value) {
	if values = make([]query.Value, 0, k.rows.rowCount); k.isExact {
		for integer := range iterateSetBits(k.bitmap, k.lowest) {
			values = append(values, query.NewInteger(integer))
		}
		return values
	}
	return sortDistinctValues(collectKeys(k, values, func(a *arena, keys *vector) []query.Value {
		copies := newGrowingVector(a.memory, classValue)
		copies.appendRows(a, keys, identityRows[:keys.countRows()])
		return copies.values
	}), k.column.Type.Collation)
}

// iterateSetBits yields lowest plus the index of each bit that is set.
func iterateSetBits(bitmap []uint64, lowest int64) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for index, word := range bitmap {
			for ; word != 0; word &= word - 1 {
				if !yield(lowest + int64(64*index+bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// prepareFilters returns the filters that may help a scan of rowCount rows, those with the fewest keys first.
func prepareFilters(x *Execution, filters []keyFilter, rowCount float64) (prepared []keyFilter) {
	for _, filter := range filters {
		if float64(filter.keys.rows.rowCount) <= rowCount/2 {
			if filter.keys.prepare(x); filter.keys.bitmap != nil {
				prepared = append(prepared, filter)
			}
		}
	}
	slices.SortStableFunc(prepared, func(left, right keyFilter) int { return cmp.Compare(left.keys.rows.rowCount, right.keys.rows.rowCount) })
	return prepared
}

// filterState is what one worker knows about a filter.
type filterState struct {
	keyFilter
	// skippedCount is the number of batches for which the filter stays off, because it has passed most rows.
	skippedCount int
}

func newFilterStates(filters []keyFilter) []filterState {
	states := make([]filterState, len(filters))
	for index, filter := range filters {
		states[index].keyFilter = filter
	}
	return states
}

// applyFilters tests either the filters that cost less than most conditions, or the others. It returns nil if no row passes.
func applyFilters(b *batch, states []filterState, isExact bool) *batch {
	const skippedBatchCount = 16
	for index := 0; index < len(states) && b != nil; index++ {
		state := &states[index]
		if state.keys.isExact != isExact {
			continue
		}
		if state.skippedCount--; state.skippedCount >= 0 {
			continue
		}
		rows, count, keys := b.rows.allocate(b.rowCount), 0, state.keys
		for row, word := range b.getColumn(state.column).reduceToWords(b.arena, state.column) {
			if bit := keys.findBit(word); bit/64 < uint64(len(keys.bitmap)) {
				rows[count] = int32(row)
				count += int(keys.bitmap[bit/64] >> (bit % 64) & 1)
			}
		}
		if 8*count > 7*b.rowCount {
			state.skippedCount = skippedBatchCount
		}
		b = b.selectRows(rows[:count])
	}
	return b
}

// omitNullKeys returns nil if no row is left.
func (b *batch) omitNullKeys(keys []*Column) *batch {
	for index := 0; index < len(keys) && b != nil; index++ {
		if b.getColumn(keys[index]).mayHaveNulls() {
			b = b.selectRows(b.listRowsWhere(NewNullTest(keys[index]).evaluate(b).words, false))
		}
	}
	return b
}
