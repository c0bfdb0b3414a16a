package pagestore

import (
	"slices"
	"sync/atomic"
)

const (
	// retainedChangeSetCount is the number of recent versions whose written pages are known.
	retainedChangeSetCount = 256
	// maxChangedPages limits one change set, and the pages that one call of VisitChangedPages examines.
	maxChangedPages = 4096
)

// changeSet lists the pages in which the version with sequence may differ from its predecessor. It is immutable.
type changeSet struct {
	sequence uint64
	keys     []pageKey
}

// changeLog lets readers keep their copies of unchanged pages (journal/processor-cache.md).
type changeLog struct {
	// sets is indexed by sequence. A version that was spilled or had untracked changes has no set.
	sets [retainedChangeSetCount]atomic.Pointer[changeSet]

	// Only the writer uses the remaining fields. They may include changes that were rolled back.
	pendingKeys         []pageKey
	hasUntrackedChanges bool
}

func (l *changeLog) recordWrite(key pageKey) {
	if len(l.pendingKeys) < maxChangedPages {
		l.pendingKeys = append(l.pendingKeys, key)
	} else {
		l.hasUntrackedChanges = true
	}
}

func (l *changeLog) publishSet(sequence uint64) {
	if !l.hasUntrackedChanges {
		l.sets[sequence%retainedChangeSetCount].Store(&changeSet{sequence: sequence, keys: slices.Clone(l.pendingKeys)})
	}
	l.pendingKeys, l.hasUntrackedChanges = l.pendingKeys[:0], false
}

// VisitChangedPages calls visit at least once for each page of space that differs between v and the
// version with oldSequence. It returns false if it does not know them all.
func (v *Version) VisitChangedPages(space Space, oldSequence uint64, visit func(number uint32)) bool {
	keyCount := 0
	for sequence := oldSequence + 1; sequence <= v.sequence; sequence++ {
		set := v.store.writer.changes.sets[sequence%retainedChangeSetCount].Load()
		if set == nil || set.sequence != sequence {
			return false
		}
		if keyCount += len(set.keys); keyCount > maxChangedPages {
			return false
		}
		for _, key := range set.keys {
			if number := uint32(key); key == makePageKey(space, number) {
				visit(number)
			}
		}
	}
	return oldSequence <= v.sequence
}
