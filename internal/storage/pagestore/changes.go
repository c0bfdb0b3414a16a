package pagestore

import (
	"slices"
	"sync/atomic"
)

const (
	// trackedVersionCount is the number of recent versions whose written pages are known.
	trackedVersionCount = 1024
	// maxChangedPages limits the pages of one version, and the pages that one call of VisitChangedPages examines.
	maxChangedPages = 4096
)

// changedPages lists the pages in which the version with sequence may differ from its predecessor. It is immutable.
type changedPages struct {
	sequence uint64
	keys     []pageKey
}

// changeLog lets readers keep their copies of unchanged pages (journal/decisions/processor-cache.md).
type changeLog struct {
	// sets is indexed by sequence. A version that was spilled or had untracked changes has no set.
	sets [trackedVersionCount]atomic.Pointer[changedPages]

	// hasUntrackedChanges reports a truncation in the pending version. Only the writer uses it.
	hasUntrackedChanges bool
}

func (l *changeLog) addSet(sequence uint64, keys []pageKey) {
	if !l.hasUntrackedChanges && len(keys) <= maxChangedPages {
		l.sets[sequence%trackedVersionCount].Store(&changedPages{sequence: sequence, keys: slices.Clone(keys)})
	}
	l.hasUntrackedChanges = false
}

// VisitChangedPages calls visit at least once for each page of space that differs between v and the
// version with oldSequence. It returns false if it does not know them all.
func (v *Version) VisitChangedPages(space Space, oldSequence uint64, visit func(number uint32)) bool {
	keyCount := 0
	for sequence := oldSequence + 1; sequence <= v.sequence; sequence++ {
		set := v.store.writer.changes.sets[sequence%trackedVersionCount].Load()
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
