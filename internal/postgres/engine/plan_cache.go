package engine

import (
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

const (
	planSetCount, planWayCount = 8192, 4
	// maxPlanCacheBytes bounds the estimated memory of all plans, and maxCachedKeyBytes the text of one.
	maxPlanCacheBytes = 64 << 20
	maxCachedKeyBytes = 256 << 10
)

// planCache is set-associative, so a hit takes no lock and writes no shared memory. It evicts by second chance.
type planCache struct {
	slots     [planSetCount * planWayCount]atomic.Pointer[planEntry]
	sizeBytes atomic.Int64
	// hand is the next slot that evictPlans examines.
	hand atomic.Uint32
}

var plans planCache

// planEntry is immutable apart from wasReused.
type planEntry struct {
	key  string
	hash uint64
	// version is that of the database. It is not part of key, so a new plan replaces the outdated one.
	version   uint64
	value     boundPlan
	sizeBytes int64
	wasReused atomic.Bool
}

func (c *planCache) getSet(hash uint64) []atomic.Pointer[planEntry] {
	return c.slots[hash%planSetCount*planWayCount:][:planWayCount]
}

// findPlan returns nil if key has no plan for version.
func (c *planCache) findPlan(key []byte, version uint64) *boundPlan {
	hash := xxh3.Hash(key)
	set := c.getSet(hash)
	for way := range set {
		if entry := set[way].Load(); entry != nil && entry.hash == hash && entry.version == version && entry.key == string(key) {
			if !entry.wasReused.Load() {
				entry.wasReused.Store(true)
			}
			return &entry.value
		}
	}
	return nil
}

func (c *planCache) addPlan(key []byte, version uint64, value boundPlan) {
	const bytesPerKeyByte, bytesPerPlan = 16, 1024
	if len(key) > maxCachedKeyBytes {
		return
	}
	added := &planEntry{key: string(key), hash: xxh3.Hash(key), version: version, value: value, sizeBytes: bytesPerPlan + bytesPerKeyByte*int64(len(key))}
	for _, step := range value.Steps {
		added.sizeBytes += int64(len(step.SQL))
	}
	c.replaceEntry(selectVictim(c.getSet(added.hash), added.hash), added)
	c.evictPlans()
}

// selectVictim prefers the slot with the same key, then an empty one, then one that was not reused.
func selectVictim(set []atomic.Pointer[planEntry], hash uint64) *atomic.Pointer[planEntry] {
	best, bestRank := int(hash>>32)%len(set), 0
	for way := range set {
		rank := 0
		switch entry := set[way].Load(); {
		case entry == nil:
			rank = 2
		case entry.hash == hash:
			return &set[way]
		case !entry.wasReused.Load():
			rank = 1
		}
		if rank > bestRank {
			best, bestRank = way, rank
		}
	}
	return &set[best]
}

func (c *planCache) replaceEntry(slot *atomic.Pointer[planEntry], entry *planEntry) {
	if entry != nil {
		c.sizeBytes.Add(entry.sizeBytes)
	}
	if replaced := slot.Swap(entry); replaced != nil {
		c.sizeBytes.Add(-replaced.sizeBytes)
	}
}

func (c *planCache) evictPlans() {
	for c.sizeBytes.Load() > maxPlanCacheBytes {
		slot := &c.slots[c.hand.Add(1)%uint32(len(c.slots))]
		if entry := slot.Load(); entry != nil && !entry.wasReused.Swap(false) {
			c.replaceEntry(slot, nil)
		}
	}
}
