package vector

import "slices"

// groupTable numbers the distinct keys of the rows that one worker adds.
type groupTable struct {
	memory *account
	keys   []*Column
	// values has the keys of each group.
	values []*growingVector
	hashes []uint64
	// slots has the number of a group plus 1, or 0. At most half are used.
	slots []int32
	// isExact says that equal hashes prove equal keys.
	isExact bool
}

func newGroupTable(m *account, keys []*Column) *groupTable {
	t := &groupTable{memory: m, keys: keys, isExact: hasExactHash(keys)}
	for _, key := range keys {
		t.values = append(t.values, newGrowingVector(m, key.class))
	}
	return t
}

func (t *groupTable) countGroups() int { return len(t.hashes) }

func (t *groupTable) measureBytes() int {
	byteCount := 8*cap(t.hashes) + 4*len(t.slots)
	for _, values := range t.values {
		byteCount += values.measureBytes()
	}
	return byteCount
}

func (t *groupTable) removeGroups() {
	clear(t.slots)
	t.hashes = t.hashes[:0]
	for _, values := range t.values {
		values.removeRows()
	}
}

// free follows the last use of t.
func (t *groupTable) free() {
	free(t.memory, t.slots)
	free(t.memory, t.hashes)
	for _, values := range t.values {
		values.free()
	}
}

// reserveSlots makes room for groupCount groups.
func (t *groupTable) reserveSlots(groupCount int) {
	if 2*groupCount <= len(t.slots) {
		return
	}
	free(t.memory, t.slots)
	t.slots = allocateZeros[int32](t.memory, roundUpToPowerOfTwo(2*groupCount))
	mask := uint64(len(t.slots) - 1)
	for group, slot := range t.hashes {
		for t.slots[slot&mask] != 0 {
			slot++
		}
		t.slots[slot&mask] = int32(group + 1)
	}
}

// findGroups returns the group of each row. New groups are numbered in the order of their first rows, unless hashes collide.
func (t *groupTable) findGroups(b *batch) []int32 {
	if len(t.keys) == 0 {
		t.hashes = append(t.hashes[:0], 0)
		return b.rows.allocateZeros(b.rowCount)
	}
	return t.findGroupsByHash(b, b.hashKeys(t.keys))
}

func (t *groupTable) findGroupsByHash(b *batch, hashes []uint64) []int32 {
	a, vectors := b.arena, b.getColumns(t.keys)
	t.reserveSlots(len(t.hashes) + b.rowCount)
	groups, firstRows, slots, mask := a.rows.allocate(b.rowCount), a.rows.allocate(b.rowCount)[:0], t.slots, uint64(len(t.slots)-1)
	groupCount := len(t.hashes)
	known := grow(t.memory, t.hashes, b.rowCount)[:groupCount+b.rowCount]
	for row, hash := range hashes {
		slot := hash & mask
		for slots[slot] != 0 && known[slots[slot]-1] != hash {
			slot = (slot + 1) & mask
		}
		if slots[slot] == 0 {
			known[groupCount], firstRows = hash, append(firstRows, int32(row))
			groupCount++
			slots[slot] = int32(groupCount)
		}
		groups[row] = slots[slot] - 1
	}
	t.hashes = known[:groupCount]
	for index, values := range t.values {
		values.appendRows(a, vectors[index], firstRows)
		t.isExact = t.isExact && vectors[index].nulls == nil
	}
	if t.isExact {
		return groups
	}
	differences := a.words.allocateZeros(b.rowCount)
	for index, values := range t.values {
		markDifferences(a, differences, vectors[index], &values.vector, groups, t.keys[index].Type.Collation)
	}
	if collided := a.listRowsWhere(differences, true); len(collided) > 0 { // Another key has their hash, so they try the next.
		nextHashes := gatherElements(&a.hashes, hashes, collided)
		for index, hash := range nextHashes {
			nextHashes[index] = mixBits(hash + 1)
		}
		for index, group := range t.findGroupsByHash(b.deriveBatch(collided, nil), nextHashes) {
			groups[collided[index]] = group
		}
	}
	return groups
}

// MarkFirst adds the Boolean Mark, which is true in the first row with each value of Keys. It changes the order of the rows.
type MarkFirst struct {
	Input Operator
	Keys  []*Column
	Mark  *Column
}

func (m *MarkFirst) hasColumn(column *Column) bool {
	return column == m.Mark || m.Input.hasColumn(column)
}

func (m *MarkFirst) run(x *Execution, r request, consume consumer) {
	rows := x.spoolInput(m.Input, r.restrictTo(m.Input, m.Keys), m.Keys)
	rows.forEachPartition(groupOverheadBytes, func(w *worker, part *spool, partition int) {
		var held reservation
		var isSeen []bool
		table := newGroupTable(&x.memory, m.Keys)
		part.scanBatches(w, part.runs, partition, func(b *batch) {
			groups, isFirst := table.findGroups(b), b.newWords(b.rowCount, classInteger)
			isSeen = extend(&x.memory, isSeen, table.countGroups())
			for row, group := range groups {
				isFirst.words[row], isSeen[group] = convertBool(!isSeen[group]), true
			}
			held.resize(&x.memory, table.measureBytes()+cap(isSeen))
			b.columns[m.Mark.id] = isFirst
			consume(b)
		})
		table.free()
		free(&x.memory, isSeen)
		held.resize(&x.memory, 0)
	})
}

// restrictTo returns the columns of r that input has, and the filters on keys.
func (r request) restrictTo(input Operator, keys []*Column) (restricted request) {
	for _, column := range r.columns {
		if input.hasColumn(column) {
			restricted.columns = append(restricted.columns, column)
		}
	}
	for _, filter := range r.filters {
		if slices.Contains(keys, filter.column) {
			restricted.filters = append(restricted.filters, filter)
		}
	}
	return restricted
}
