package readset

import (
	"math"
	"sync/atomic"
)

// slotCount gives each page of the first GiB its own slot. The pages that share a slot seem to change together.
const slotCount = 1 << 18

// ChangeIndex knows which pages of the live database the writer has changed since a version. Versions are
// identified by pagestore.Version.Sequence. It has one writer and is safe for concurrent readers.
type ChangeIndex struct {
	// minSequence is the first version of which all later changes are recorded.
	minSequence atomic.Uint64
	// slots holds, for the pages that share a slot, the last version that may lack a change.
	slots      [slotCount]atomic.Uint64
	writeCount uint64
}

// NewChangeIndex returns an index in which every page may have changed.
func NewChangeIndex() *ChangeIndex {
	index := new(ChangeIndex)
	index.StopRecording()
	return index
}

// StartRecording declares that RecordWrite precedes every change after the version with sequence. Every page of
// an earlier version may have changed.
func (c *ChangeIndex) StartRecording(sequence uint64) { c.minSequence.Store(sequence) }

// StopRecording precedes changes that are not recorded, such as those of another leader.
func (c *ChangeIndex) StopRecording() { c.minSequence.Store(math.MaxUint64) }

// RecordWrite takes a page, and the last version that lacks its new content.
func (c *ChangeIndex) RecordWrite(number uint32, outdatedSequence uint64) {
	c.writeCount++
	if slot := &c.slots[number%slotCount]; slot.Load() != outdatedSequence { // A store would wait for earlier ones.
		slot.Store(outdatedSequence)
	}
}

// WriteCount counts the calls of RecordWrite. Only their caller may use it.
func (c *ChangeIndex) WriteCount() uint64 { return c.writeCount }

// MayHaveChanged reports whether a page may differ between the version with sequence and any later one.
func (c *ChangeIndex) MayHaveChanged(number uint32, sequence uint64) bool {
	return c.slots[number%slotCount].Load() >= sequence || sequence < c.minSequence.Load()
}

// MayAnyHaveChanged is MayHaveChanged for several pages.
func (c *ChangeIndex) MayAnyHaveChanged(numbers []uint32, sequence uint64) bool {
	for _, number := range numbers {
		if c.MayHaveChanged(number, sequence) {
			return true
		}
	}
	return false
}
