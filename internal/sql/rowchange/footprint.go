package rowchange

import (
	"strings"

	"quorate/internal/platform/memory"
	"quorate/internal/query"
	"quorate/internal/sql/rowlock"
)

// A Footprint charges its budget for blockGroupCount blocks at a time.
const blockGroupCount, blockBytes = 4096, 40

// keySet holds blocks of 64 consecutive keys, so that dense rowids take about a byte each.
type keySet map[uint64]uint64

func (s keySet) contains(key uint64) bool { return s[key>>6]>>(key&63)&1 != 0 }

// Footprint holds what a write has changed, as far as another write that searches none of its rows can conflict with it:
// the rows themselves, and both ends of foreign keys. A duplicate in a unique key is not part of it. Its methods that do
// not change it are safe for concurrent use.
type Footprint struct {
	rowsByTable map[string]keySet
	// freedValues holds the removed values to which a foreign key can refer, and parentValues those to which a new row refers.
	freedValues, parentValues keySet
	// referencedTables holds the lowercase names of the parents of foreign keys.
	referencedTables map[string]bool
	lastTable        *Table
	lastRows         keySet
	isLastReferenced bool

	budget       *memory.Budget
	blockCount   int64
	isIncomplete bool
}

// NewFootprint returns an empty Footprint. referencedTables holds the lowercase names of the parents of foreign keys.
// The caller must call Release.
func NewFootprint(referencedTables map[string]bool, budget *memory.Budget) *Footprint {
	return &Footprint{rowsByTable: map[string]keySet{}, freedValues: keySet{}, parentValues: keySet{}, referencedTables: referencedTables, budget: budget}
}

// Release returns the memory to the budget. f may be nil.
func (f *Footprint) Release() {
	if f != nil {
		f.budget.Release(f.blockCount / blockGroupCount * blockGroupCount * blockBytes)
		f.blockCount = 0
	}
}

// IsComplete is false if the budget was exhausted, or if the keys of a change could not be computed.
func (f *Footprint) IsComplete() bool { return !f.isIncomplete }

func (f *Footprint) addKey(set keySet, key uint64) {
	block, found := set[key>>6]
	if !found {
		if (f.blockCount+1)%blockGroupCount == 0 && !f.budget.TryAcquire(blockGroupCount*blockBytes) {
			f.isIncomplete = true
			return
		}
		f.blockCount++
	}
	set[key>>6] = block | 1<<(key&63)
}

// hashKey returns the rowid, or a hash of the stored primary key.
func (c *Change) hashKey(side Side) (hash uint64) {
	if c.HasRowid() {
		return uint64(c.GetRowid(side))
	}
	for index := range c.CountKeyValues() {
		value := c.GetKeyValue(side, index)
		if kind := value.Kind(); kind == query.KindText || kind == query.KindBlob {
			hash += uint64(kind)
		}
		hash = mixBits(mixBits(hash+1) ^ hashValue(value))
	}
	return hash
}

// visitFreedValues passes to visit each value that the row gives up and to which a foreign key can refer.
func (c *Change) visitFreedValues(layout *Layout, visit func(rowlock.Key)) {
	for index := 0; index < len(layout.UniqueKeys) && c.HasSide(Old); index++ {
		if key := &layout.UniqueKeys[index]; !key.IsComputed() && c.changesColumns(layout, key.Columns) {
			if hash, hasValue := key.hashValues(func(position int) query.Value { return c.getColumn(layout, Old, key.Columns[position]) }); hasValue {
				visit(rowlock.Key(hash))
			}
		}
	}
}

// RecordChange implements Consumer.
func (f *Footprint) RecordChange(change *Change) {
	if f.isIncomplete {
		return
	}
	if name := change.Table.Name; change.Table != f.lastTable {
		if f.rowsByTable[name] == nil {
			f.rowsByTable[name] = keySet{}
		}
		f.lastTable, f.lastRows, f.isLastReferenced = change.Table, f.rowsByTable[name], f.referencedTables[strings.ToLower(name)]
	}
	for _, side := range [...]Side{Old, New} {
		if change.HasSide(side) {
			f.addKey(f.lastRows, change.hashKey(side))
		}
	}
	if len(f.referencedTables) == 0 {
		return
	}
	layout, err := change.recorder.GetLayout(change.Table)
	if err == nil && f.isLastReferenced {
		change.visitFreedValues(layout, func(key rowlock.Key) { f.addKey(f.freedValues, uint64(key)) })
	}
	if err == nil {
		err = change.recorder.VisitParentValues(change, func(key rowlock.Key) { f.addKey(f.parentValues, uint64(key)) })
	}
	f.isIncomplete = f.isIncomplete || err != nil || layout.hasUnlockedReference
}

// HasRow reports whether the write has changed the row that change has on either side.
func (f *Footprint) HasRow(change *Change) bool {
	rows := f.rowsByTable[change.Table.Name]
	return len(rows) > 0 && (change.HasSide(Old) && rows.contains(change.hashKey(Old)) || change.HasSide(New) && rows.contains(change.hashKey(New)))
}

// RemoveRow undoes the effect on HasRow of the row that change has on side Old.
func (f *Footprint) RemoveRow(change *Change) {
	key := change.hashKey(Old)
	f.rowsByTable[change.Table.Name][key>>6] &^= 1 << (key & 63)
}

// HasReferences reports whether BreaksReference can be true.
func (f *Footprint) HasReferences() bool { return len(f.freedValues) > 0 || len(f.parentValues) > 0 }

// BreaksReference reports whether change may refer to a value that the write has removed, or remove one to which it refers.
func (f *Footprint) BreaksReference(change *Change) (isBroken bool) {
	if !f.HasReferences() {
		return false
	}
	layout, err := change.recorder.GetLayout(change.Table)
	if err != nil || layout.hasUnlockedReference && change.HasSide(New) {
		return true
	}
	change.visitFreedValues(layout, func(key rowlock.Key) { isBroken = isBroken || f.parentValues.contains(uint64(key)) })
	err = change.recorder.VisitParentValues(change, func(key rowlock.Key) { isBroken = isBroken || f.freedValues.contains(uint64(key)) })
	return isBroken || err != nil
}

// ConflictsWith reports whether HasRow or BreaksReference is true.
func (f *Footprint) ConflictsWith(change *Change) bool {
	return f.HasRow(change) || f.BreaksReference(change)
}
