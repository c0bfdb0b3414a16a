package rowvm

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"unsafe"

	"quorate/internal/sql/sqlite"
)

// Beyond these limits, private pages are cheaper: an insertion into a WriteSet takes linear time.
const (
	maxChangeCount = 1024
	maxRecordBytes = 256 << 10
	minArenaBytes  = 4 << 10
)

// entry is a row of a table, or an entry of an index. In an index, record is the key, and rowid is 0 except in a sorter.
type entry struct {
	rowid     int64
	record    []byte
	isDeleted bool
}

// searchKey is a rowid if order is nil, and otherwise a record with at least len(order) fields.
type searchKey struct {
	rowid  int64
	record []byte
	order  keyOrder
}

// compareEntry returns the order of other relative to k.
func (k *searchKey) compareEntry(other *entry) int {
	if k.order == nil {
		return cmp.Compare(other.rowid, k.rowid)
	}
	return cmp.Or(k.order.compareRecords(other.record, k.record), cmp.Compare(other.rowid, k.rowid))
}

// changedTree holds the uncommitted entries of one b-tree, in its order. They hide the equal entries of the version.
type changedTree struct {
	root    uint32
	entries []entry
}

// countEntriesBefore counts the entries that precede key, and with includesEqual also those that equal it.
func (t *changedTree) countEntriesBefore(key *searchKey, includesEqual bool) int {
	return sort.Search(len(t.entries), func(index int) bool { return !isBefore(key.compareEntry(&t.entries[index]), includesEqual) })
}

func isBefore(order int, includesEqual bool) bool { return order < 0 || order == 0 && includesEqual }

// change can undo one call of putEntry.
type change struct {
	treeIndex, entryIndex int32
	replaced              entry
	wasPresent            bool
}

// WriteSet holds the uncommitted changes of a transaction. The zero value is empty. It is not safe for concurrent use.
type WriteSet struct {
	// Invariant: the elements beyond len(trees) have no entries.
	trees   []changedTree
	changes []change
	// arena holds the latest records. recordBytes counts all of them, including those of undone changes.
	arena       []byte
	recordBytes int
	// generation counts the users that the pool has had for this WriteSet.
	generation uint64
}

var writeSetPool = sync.Pool{New: func() any { return new(WriteSet) }}

// NewWriteSet returns an empty WriteSet. Its user should call Release.
func NewWriteSet() *WriteSet { return writeSetPool.Get().(*WriteSet) }

// Release ends the use of w.
func (w *WriteSet) Release() {
	const maxPooledChangeCount = 256
	if len(w.changes) <= maxPooledChangeCount {
		w.clear()
		w.generation++
		writeSetPool.Put(w)
	}
}

func (w *WriteSet) clear() {
	for index := range w.trees {
		tree := &w.trees[index]
		clear(tree.entries)
		tree.entries = tree.entries[:0]
	}
	if clear(w.changes); cap(w.arena) > minArenaBytes {
		w.arena = nil
	}
	w.trees, w.changes, w.arena, w.recordBytes = w.trees[:0], w.changes[:0], w.arena[:0], 0
}

// EstimateBytes returns the memory that the changes have added to an empty WriteSet.
func (w *WriteSet) EstimateBytes() int64 {
	return int64(w.recordBytes + len(w.changes)*int(unsafe.Sizeof(change{})+unsafe.Sizeof(entry{})))
}

// CountChanges returns an argument for RollBackTo.
func (w *WriteSet) CountChanges() int { return len(w.changes) }

// Generation distinguishes two results of NewWriteSet that have the same address.
func (w *WriteSet) Generation() uint64 { return w.generation }

// RollBackTo undoes all but the first changeCount changes.
func (w *WriteSet) RollBackTo(changeCount int) {
	for _, undone := range slices.Backward(w.changes[changeCount:]) {
		if tree, index := &w.trees[undone.treeIndex], int(undone.entryIndex); undone.wasPresent {
			tree.entries[index] = undone.replaced
		} else {
			tree.entries = slices.Delete(tree.entries, index, index+1)
		}
	}
	w.changes = slices.Delete(w.changes, changeCount, len(w.changes))
}

// findTree returns nil if the b-tree with root has no changes. The result is valid until the next change.
func (w *WriteSet) findTree(root uint32) *changedTree {
	for index := range w.trees {
		if tree := &w.trees[index]; tree.root == root && len(tree.entries) > 0 {
			return tree
		}
	}
	return nil
}

// putEntry adds or replaces an entry of the b-tree with root and order, and returns it with a copy of its record.
func (w *WriteSet) putEntry(root uint32, order keyOrder, added entry) (entry, error) {
	if len(w.changes) == maxChangeCount || w.recordBytes+len(added.record) > maxRecordBytes {
		return entry{}, sqlite.ErrRefused
	}
	if len(w.arena)+len(added.record) > cap(w.arena) {
		w.arena = make([]byte, 0, max(minArenaBytes, len(added.record)))
	}
	w.arena, w.recordBytes = append(w.arena, added.record...), w.recordBytes+len(added.record)
	added.record = w.arena[len(w.arena)-len(added.record):]
	treeIndex := slices.IndexFunc(w.trees, func(tree changedTree) bool { return tree.root == root })
	if treeIndex < 0 {
		treeIndex, w.trees = len(w.trees), slices.Grow(w.trees, 1)[:len(w.trees)+1]
		w.trees[treeIndex].root = root
	}
	tree, key := &w.trees[treeIndex], searchKey{rowid: added.rowid, record: added.record, order: order}
	index := tree.countEntriesBefore(&key, false)
	made := change{treeIndex: int32(treeIndex), entryIndex: int32(index)}
	if made.wasPresent = index < len(tree.entries) && key.compareEntry(&tree.entries[index]) == 0; made.wasPresent {
		made.replaced, tree.entries[index] = tree.entries[index], added
	} else {
		tree.entries = slices.Insert(tree.entries, index, added)
	}
	w.changes = append(w.changes, made)
	return added, nil
}
