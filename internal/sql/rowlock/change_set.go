package rowlock

import (
	"math/bits"
	"slices"

	"github.com/bits-and-blooms/bitset"
)

// filterBitCount gives a filter of 16 MiB, with 2% of false matches at 10 million keys.
const filterBitCount = 1 << 27

// maxCompactKeyCount is the number of keys that ChangeSet.Compact leaves exact.
const maxCompactKeyCount = 20000

// Request names a lock and the mode in which it is needed.
type Request struct {
	Key  Key
	Mode Mode
}

// ChangeSet holds the keys that a write has changed or depends on, in bounded memory.
type ChangeSet struct {
	// MaxExactCount applies if it exceeds MaxOwnerLockCount.
	MaxExactCount int
	// Keys lists the first MaxExactCount updated or deleted rows, and those further ones that Table.AdmitChanges has found locked.
	Keys []Key
	// Others lists the written tables, and about the first MaxExactCount values of unique keys.
	Others []Request
	// ChangesDefinition says that the write changes the definition of a table in Others.
	ChangesDefinition bool
	// IsLockedByOwner says that the owner of the write holds the locks of all keys, so that any match of filter is false.
	IsLockedByOwner bool
	// LacksSharedKeys says that Others omits a request in ModeShared.
	LacksSharedKeys bool
	// Blocker is the element of Others for which Table.AdmitChanges has refused the write, or nil.
	Blocker *Request
	// filter is a Bloom filter of all further keys, or nil. A false match causes only a wait.
	filter *bitset.BitSet
	// filteredTables has the bits in TableMask of those keys, so that few rows of other tables match.
	filteredTables *bitset.BitSet
}

// AddKey adds a row, which may be repeated.
func (c *ChangeSet) AddKey(key Key) {
	if len(c.Keys) < max(c.MaxExactCount, MaxOwnerLockCount) {
		c.Keys = append(c.Keys, key)
		return
	}
	c.addToFilter(key)
}

// AddOther adds an element of Others, which may be repeated.
func (c *ChangeSet) AddOther(request Request) {
	if len(c.Others) < max(c.MaxExactCount, MaxOwnerLockCount) || request.Mode == ModeCommutative {
		c.Others = append(c.Others, request)
	} else {
		c.addOtherToFilter(request)
	}
}

// Compact bounds the time of Table.AdmitChanges by the number of held locks, if the set has many keys. The locks of all
// keys then report a recent change.
func (c *ChangeSet) Compact() {
	if len(c.Keys)+len(c.Others) <= maxCompactKeyCount {
		return
	}
	for _, key := range c.Keys {
		c.addToFilter(key)
	}
	c.Keys, c.Others = nil, slices.DeleteFunc(c.Others, func(request Request) bool {
		if request.Mode != ModeCommutative {
			c.addOtherToFilter(request)
		}
		return request.Mode != ModeCommutative
	})
}

// addOtherToFilter keeps the uses of a key apart from its changes, because only the latter conflict with ModeShared.
func (c *ChangeSet) addOtherToFilter(request Request) {
	if request.Mode == ModeShared {
		request.Key, c.LacksSharedKeys = request.Key^useMask, true
	}
	c.addToFilter(request.Key)
}

// IsApproximate reports whether some keys are in neither Keys nor Others.
func (c *ChangeSet) IsApproximate() bool { return c.filter != nil }

// IsEmpty reports whether no key has been added.
func (c *ChangeSet) IsEmpty() bool { return len(c.Keys) == 0 && len(c.Others) == 0 && c.filter == nil }

func (c *ChangeSet) addToFilter(key Key) {
	if c.filter == nil {
		c.filter = bitset.New(filterBitCount)
		c.filteredTables = new(bitset.BitSet)
	}
	c.filteredTables.Set(key.getTableBits())
	c.filter.Set(uint(key % filterBitCount)).Set(uint(key / filterBitCount % filterBitCount))
}

// RemoveLastKey undoes the last call of AddKey if that added key, unless the set has outgrown Keys.
func (c *ChangeSet) RemoveLastKey(key Key) {
	if last := len(c.Keys) - 1; last >= 0 && c.Keys[last] == key && c.filter == nil {
		c.Keys = c.Keys[:last]
	}
}

func (c *ChangeSet) matchesFilter(key Key) bool {
	return c.filteredTables.Test(key.getTableBits()) && c.filter.Test(uint(key%filterBitCount)) && c.filter.Test(uint(key/filterBitCount%filterBitCount))
}

func (k Key) getTableBits() uint { return uint(k >> bits.TrailingZeros64(uint64(TableMask))) }
