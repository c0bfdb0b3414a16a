package rowlock

import "github.com/bits-and-blooms/bitset"

// filterBitCount gives a filter of 16 MiB, with 2% of false matches at 10 million keys.
const filterBitCount = 1 << 27

// ChangeSet holds the rows that a write has updated or deleted, in bounded memory.
type ChangeSet struct {
	// Keys lists the first MaxOwnerLockCount rows, and those further ones that Table.AdmitChanges has found locked.
	Keys []Key
	// filter is a Bloom filter of all further rows, or nil. A false match causes only a wait.
	filter *bitset.BitSet
}

// AddKey adds a row, which may be repeated.
func (c *ChangeSet) AddKey(key Key) {
	if len(c.Keys) < MaxOwnerLockCount {
		c.Keys = append(c.Keys, key)
		return
	}
	if c.filter == nil {
		c.filter = bitset.New(filterBitCount)
	}
	c.filter.Set(uint(key % filterBitCount)).Set(uint(key / filterBitCount % filterBitCount))
}

// RemoveLastKey undoes the last call of AddKey if that added key, unless the set has outgrown Keys.
func (c *ChangeSet) RemoveLastKey(key Key) {
	if last := len(c.Keys) - 1; last >= 0 && c.Keys[last] == key && c.filter == nil {
		c.Keys = c.Keys[:last]
	}
}

func (c *ChangeSet) matchesFilter(key Key) bool {
	return c.filter.Test(uint(key%filterBitCount)) && c.filter.Test(uint(key/filterBitCount%filterBitCount))
}
