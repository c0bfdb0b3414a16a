package scheduler

import (
	"sync"
	"sync/atomic"
)

// table maps small integers to values. A direct-mapped cache spares most lookups the cache misses of the map.
type table[Value any] struct {
	recent  [8192]atomic.Pointer[tableEntry[Value]]
	entries sync.Map
}

// tableEntry is a field of its value, so that reading it loads memory that the caller needs anyway.
type tableEntry[Value any] struct {
	key   uint64
	value *Value
}

func (t *table[Value]) getSlot(key uint64) *atomic.Pointer[tableEntry[Value]] {
	return &t.recent[key%uint64(len(t.recent))]
}

func (t *table[Value]) addEntry(entry *tableEntry[Value]) {
	t.entries.Store(entry.key, entry.value)
	t.getSlot(entry.key).Store(entry)
}

func (t *table[Value]) removeEntry(entry *tableEntry[Value]) {
	t.entries.Delete(entry.key)
	t.getSlot(entry.key).CompareAndSwap(entry, nil)
}

// findValue returns nil if key has no entry.
func (t *table[Value]) findValue(key uint64) *Value {
	if entry := t.getSlot(key).Load(); entry != nil && entry.key == key {
		return entry.value
	}
	found, _ := t.entries.Load(key)
	value, _ := found.(*Value)
	return value
}
