package vector

import (
	"slices"
	"sync/atomic"
)

// SideRows selects the rows of one side that a Join passes by themselves, with NULL for the columns of the other.
type SideRows uint8

// The selections.
const (
	NoRows SideRows = iota
	MatchedRows
	UnmatchedRows
	// MarkedRows is all of them, with Join.Mark.
	MarkedRows
)

// Join finds the pairs of rows with equal keys that meet Conditions, through a hash table of Build. Without keys it tests all pairs.
type Join struct {
	Build, Probe Operator
	// The keys at one index have the same key type, apart from its width. NULL matches nothing.
	BuildKeys, ProbeKeys []*Column
	Conditions           []Expression
	PassesPairs          bool
	BuildRows, ProbeRows SideRows
	// Mark is a Boolean that tells whether a row has a match.
	Mark *Column
	// IsMembership gives Mark the value of IN, which can be NULL. It needs one key, no Conditions and marked ProbeRows.
	IsMembership bool
}

func (j *Join) hasColumn(column *Column) bool {
	return column == j.Mark || (j.PassesPairs || j.BuildRows != NoRows) && j.Build.hasColumn(column) || (j.PassesPairs || j.ProbeRows != NoRows) && j.Probe.hasColumn(column)
}

// joinRun is the state of one run of a Join.
type joinRun struct {
	*Join
	execution *Execution
	consume   consumer
	// hasNullKey says that a row of Build has one.
	hasNullKey   atomic.Bool
	isBuildEmpty bool
}

func (j *Join) run(x *Execution, r request, consume consumer) {
	build, probe := request{columns: addColumns(nil, j.BuildKeys...)}, request{columns: addColumns(nil, j.ProbeKeys...)}
	selectSide := func(column *Column) *request {
		if j.Build.hasColumn(column) {
			return &build
		}
		return &probe
	}
	for _, column := range ListColumns(r.columns, j.Conditions...) {
		if side := selectSide(column); column != j.Mark {
			side.columns = addColumns(side.columns, column)
		}
	}
	for _, filter := range r.filters {
		if side := selectSide(filter.column); filter.column != j.Mark {
			side.filters = append(side.filters, filter)
			j.passFilterAcross(filter, &build, &probe)
		}
	}
	run := &joinRun{Join: j, execution: x, consume: consume}
	rows := run.spoolBuild(build)
	defer rows.release()
	if run.isBuildEmpty = rows.rowCount == 0 && !run.hasNullKey.Load(); !j.ProbeRows.includesUnmatched() {
		if rows.rowCount == 0 {
			return
		}
		for index, key := range j.ProbeKeys {
			keys := &keySet{rows: rows, column: j.BuildKeys[index]}
			defer keys.free(x)
			probe.filters = append(probe.filters, keyFilter{key, keys})
		}
	}
	if tableBytes := rows.rowCount * hashTableRowBytes; !rows.hasSpilled && x.memory.tryReserve(tableBytes) {
		run.joinInMemory(rows, probe)
		x.memory.release(tableBytes)
		return
	}
	probeRows := x.spoolInput(j.Probe, probe, j.ProbeKeys)
	x.runTasks(partitionCount, func(w *worker, partition int) { run.joinPartition(w, rows, probeRows, partition) })
	probeRows.release()
}

// passFilterAcross also applies a filter of a key to the key of the other side, whose other rows could match only discarded ones.
func (j *Join) passFilterAcross(filter keyFilter, build, probe *request) {
	if index := slices.Index(j.ProbeKeys, filter.column); index >= 0 && !j.IsMembership {
		build.filters = append(build.filters, keyFilter{j.BuildKeys[index], filter.keys})
	} else if index := slices.Index(j.BuildKeys, filter.column); index >= 0 {
		probe.filters = append(probe.filters, keyFilter{j.ProbeKeys[index], filter.keys})
	}
}

func (s SideRows) includesUnmatched() bool { return s == UnmatchedRows || s == MarkedRows }

func (j *joinRun) spoolBuild(build request) *spool {
	rows := j.execution.newSpool(build.columns, 0)
	j.Build.run(j.execution, build, func(b *batch) {
		if complete := b.omitNullKeys(j.BuildKeys); complete != b {
			if j.hasNullKey.Store(true); !j.BuildRows.includesUnmatched() {
				b = complete
			}
		}
		if b != nil {
			rows.writeRows(b, b.getColumns(rows.columns), b.hashKeys(j.BuildKeys))
		}
	})
	rows.finish()
	return rows
}

func (j *joinRun) joinInMemory(rows *spool, probe request) {
	const entriesPerTask = 8 * targetRowCount
	x, table := j.execution, newHashTable(&j.execution.memory, rows.columns, rows.rowCount, 0, j.BuildRows != NoRows)
	table.addAllPartitions(rows)
	j.Probe.run(x, probe, func(b *batch) { j.probeBatch(table, b) })
	if j.BuildRows != NoRows {
		x.runTasks((rows.rowCount+entriesPerTask-1)/entriesPerTask, func(w *worker, index int) {
			j.emitBuildRows(w, table, index*entriesPerTask, min((index+1)*entriesPerTask, rows.rowCount))
		})
	}
	table.free(&x.memory)
}

// joinPartition joins one partition of each side in the memory of one worker.
func (j *joinRun) joinPartition(w *worker, build, probe *spool, partition int) {
	if build.rowCounts[partition] == 0 && !j.ProbeRows.includesUnmatched() || probe.rowCounts[partition] == 0 && !j.BuildRows.includesUnmatched() {
		return
	}
	if build.isTooLarge(partition, hashTableRowBytes) && !build.hasOneHash() {
		build, probe = build.dividePartition(w, partition, nil), probe.dividePartition(w, partition, nil)
		for next := range partitionCount {
			j.joinPartition(w, build, probe, next)
		}
		build.release()
		probe.release()
		return
	}
	build.loadPartition(w, partition, hashTableRowBytes, func(source *rowSource) {
		table := newHashTable(w.memory, build.columns, len(source.references), partitionBits*(build.level+1), j.BuildRows != NoRows)
		table.rows.blocks = source.blocks
		table.addRows(source.references, 0, table.offsets[1:])
		probe.scanBatches(w, probe.runs, partition, func(b *batch) { j.probeBatch(table, b) })
		if j.BuildRows != NoRows {
			j.emitBuildRows(w, table, 0, len(table.entries))
		}
		table.free(w.memory)
	})
}

// emitBuildRows passes the selected rows among the entries from start to end.
func (j *joinRun) emitBuildRows(w *worker, table *hashTable, start, end int) {
	for mark := w.getMark(); start < end; w.release(mark) {
		references, isMatched := w.words.allocate(min(end-start, targetRowCount)), w.words.allocate(min(end-start, targetRowCount))
		for index := range references {
			references[index], isMatched[index] = table.entries[start+index].reference, convertBool(table.isMatched(int32(start+index)))
		}
		start += len(references)
		j.emitSideRows(w.newBatch(len(references), table.rows.withRows(references)), j.BuildRows, w.newVector(vector{words: isMatched}))
		w.checkProgress()
	}
}

func (j *joinRun) emitSideRows(b *batch, selection SideRows, isMatched *vector) {
	if selection == MarkedRows {
		b.columns[j.Mark.id] = isMatched
	} else {
		b = b.selectRows(b.listRowsWhere(isMatched.words, selection == MatchedRows))
	}
	if b != nil {
		j.consume(b)
	}
}

// candidates holds pairs of rows with equal hashes.
type candidates struct {
	rows, entries []int32
	count         int
}

func (j *joinRun) probeBatch(table *hashTable, b *batch) {
	hashes, isMatched := b.hashKeys(j.ProbeKeys), b.newVector(vector{words: b.words.allocateZeros(b.rowCount)})
	starts, ends := table.findBuckets(b.arena, hashes)
	for _, key := range j.ProbeKeys {
		if v := b.getColumn(key); v.mayHaveNulls() {
			for row := range ends {
				ends[row] *= int32(convertBool(!v.isNull(row)))
			}
		}
	}
	found := candidates{rows: b.rows.allocate(maxRowCount), entries: b.rows.allocate(maxRowCount)}
	// If only the existence of a match counts, each round tries more candidates for the rows that have none yet.
	isExistenceTest, skipsMatchedEntries, limit := !j.PassesPairs && j.BuildRows == NoRows, !j.PassesPairs && j.ProbeRows == NoRows, len(table.entries)
	if isExistenceTest {
		limit = 1
	}
	for hasMore := true; hasMore; limit *= 4 {
		hasMore = false
		for row, hash := range hashes {
			index, end := starts[row], ends[row]
			if isExistenceTest && isMatched.words[row] != 0 {
				continue
			}
			for remainingCount := limit; index < end && remainingCount > 0; index++ {
				if table.entries[index].hash != hash || skipsMatchedEntries && table.isMatched(index) {
					continue
				}
				found.rows[found.count], found.entries[found.count] = int32(row), index
				if remainingCount, found.count = remainingCount-1, found.count+1; found.count == maxRowCount {
					j.testCandidates(table, b, &found, isMatched.words)
				}
			}
			if end-starts[row] > maxRowCount {
				b.checkProgress()
			}
			starts[row], hasMore = index, hasMore || index < end
		}
		j.testCandidates(table, b, &found, isMatched.words)
	}
	for row := 0; j.IsMembership && !j.isBuildEmpty && row < b.rowCount; row++ {
		if isMatched.words[row] == 0 && (j.hasNullKey.Load() || b.getColumn(j.ProbeKeys[0]).isNull(row)) {
			isMatched.setNull(b.arena, row)
		}
	}
	if j.ProbeRows != NoRows {
		j.emitSideRows(b, j.ProbeRows, isMatched)
	}
}

// testCandidates records and passes the pairs that match, and empties found.
func (j *joinRun) testCandidates(table *hashTable, b *batch, found *candidates, isMatched []int64) {
	rows, entries := found.rows[:found.count], found.entries[:found.count]
	if found.count = 0; len(rows) == 0 {
		return
	}
	defer b.release(b.getMark())
	references := b.words.allocate(len(rows))
	for index, entry := range entries {
		references[index] = table.entries[entry].reference
	}
	all := b.deriveBatch(rows, table.rows.withRows(references))
	pairs := all
	if !hasExactHash(j.BuildKeys) || j.hasNullKey.Load() && j.BuildRows.includesUnmatched() {
		differences := b.words.allocateZeros(len(rows))
		for index, key := range j.BuildKeys {
			markDifferences(b.arena, differences, all.getColumn(key), b.getColumn(j.ProbeKeys[index]), rows, key.Type.Collation)
		}
		pairs = all.selectRows(b.listRowsWhere(differences, false))
	}
	if pairs = pairs.filterRows(j.Conditions); pairs != nil {
		if j.BuildRows != NoRows || j.ProbeRows != NoRows {
			for _, index := range pairs.findOriginRows(all) {
				if isMatched[rows[index]] = 1; j.BuildRows != NoRows && !table.isMatched(entries[index]) {
					atomic.OrUint32(&table.matchBits[entries[index]/32], 1<<(entries[index]%32))
				}
			}
		}
		if j.PassesPairs {
			j.consume(pairs)
		}
	}
	b.checkProgress()
}
