package rowlock

const (
	// A key seems changed once two others have used its slot. At 100,000 keys per second, that must be rare within a transaction.
	changeSlotCount = 1 << 18
	// maxDisplacedKeyCount bounds recentChanges.displaced to about 32 MiB.
	maxDisplacedKeyCount = 1 << 20
	// useMask turns a key into the one under which its uses in ModeShared are recorded.
	useMask Key = 0x5bd1e995
)

// recentChanges knows, for each key, a version from which on the key is unchanged.
type recentChanges struct {
	slots [changeSlotCount]changeSlot
	// definitionSequence is the last version that may lack a write with ChangeSet.ChangesDefinition.
	definitionSequence uint64
	// allKeysSequence is the last version that may lack a write whose keys are not known exactly.
	allKeysSequence uint64
	// displaced, unless it is nil, receives the keys that lose their slots, and displacedSequence their highest sequence.
	// A statement that locks thousands of new rows at each attempt would otherwise always find one that seems changed.
	displaced         map[Key]uint64
	displacedSequence uint64
}

func (c *recentChanges) startKeepingDisplacedKeys() {
	c.stopKeepingDisplacedKeys()
	c.displaced = map[Key]uint64{}
}

func (c *recentChanges) stopKeepingDisplacedKeys() {
	c.recordChangeOfAllKeys(c.displacedSequence)
	c.displaced = nil
}

// changeSlot is exact for the key that changed last. Its sequences name the last version that may lack a change.
type changeSlot struct {
	key                           Key
	keySequence, otherKeySequence uint64
}

// recordChange takes a key that a write has needed in mode.
func (c *recentChanges) recordChange(key Key, mode Mode, outdatedSequence uint64) {
	if mode == ModeShared {
		key ^= useMask
	}
	slot := &c.slots[key%changeSlotCount]
	switch {
	case slot.key == key:
	case c.displaced != nil:
		if len(c.displaced) == maxDisplacedKeyCount {
			c.startKeepingDisplacedKeys()
		}
		c.displaced[slot.key], c.displacedSequence = slot.keySequence, max(c.displacedSequence, slot.keySequence)
		slot.key, slot.keySequence = key, max(slot.otherKeySequence, c.displaced[key])
	default:
		slot.key, slot.keySequence, slot.otherKeySequence = key, slot.otherKeySequence, max(slot.otherKeySequence, slot.keySequence)
	}
	slot.keySequence = max(slot.keySequence, outdatedSequence)
}

func (c *recentChanges) recordChangeOfAllKeys(outdatedSequence uint64) {
	c.allKeysSequence = max(c.allKeysSequence, outdatedSequence)
}

// getOutdatedSequence returns the last version that may lack a write with which a lock in mode would have conflicted.
// An owner in ModeCommutative depends on no earlier write of rows.
func (c *recentChanges) getOutdatedSequence(key Key, mode Mode) uint64 {
	switch mode {
	case ModeCommutative:
		return c.definitionSequence
	case ModeShared:
		return c.findSequence(key)
	default:
		return max(c.findSequence(key), c.findSequence(key^useMask))
	}
}

func (c *recentChanges) findSequence(key Key) uint64 {
	slot := &c.slots[key%changeSlotCount]
	if slot.key == key {
		return max(slot.keySequence, c.allKeysSequence)
	}
	return max(slot.otherKeySequence, c.displaced[key], c.allKeysSequence)
}
