package transaction

import (
	"time"

	"quorate/internal/query"
	"quorate/internal/sql/rowid"
	"quorate/internal/sql/rowlock"
)

// keptLockDuration is how long the row locks of a transaction outlast the connection from its origin. An origin can
// close that for a new term before this leader learns of it. A waiter that got the row then would be a second holder.
const keptLockDuration = 250 * time.Millisecond

// keptLocks holds the locks of an ended transaction, which are valid during epoch.
type keptLocks struct {
	owner   *rowlock.Owner
	epoch   *epoch
	release func()
}

// releaseLocksLocked follows the end of t. outcome is nil if it has committed with writes or with locks at read committed.
func (t *Transaction) releaseLocksLocked(outcome error) {
	m, c := t.manager, &t.claims
	switch {
	case outcome == nil:
		m.database.RowLocks.Release(c.owner, m.database.Store.Sequence()-1)
	case c.epoch == nil || !c.hasExclusiveLocks || t.isEndedByOrigin:
		m.database.RowLocks.Release(c.owner, 0)
	case !mayResumeAfter(outcome): // The origin may not receive that outcome.
		t.newLockRelease()()
	default:
		kept := &keptLocks{c.owner, c.epoch, t.newLockRelease()}
		if earlier, found := m.keptLocks.Swap(t.id, kept); found {
			earlier.(*keptLocks).release()
		}
		time.AfterFunc(keptLockDuration, func() {
			if m.keptLocks.CompareAndDelete(t.id, kept) {
				kept.release()
			}
		})
	}
}

func mayResumeAfter(failure error) bool {
	class := query.GetClass(failure)
	return class == query.ClassUnavailable || class == query.ClassCanceled || class == query.ClassOutcomeUnknown
}

// takeKeptLocks precedes a resumption of t on this node, and reports whether t has received the locks of its earlier
// instance. A serializable transaction takes its locks again instead, so that it does not keep unneeded ones.
func (t *Transaction) takeKeptLocks() bool {
	value, found := t.manager.keptLocks.LoadAndDelete(rowid.WriteID(t.log.Environment.Seed))
	if !found {
		return false
	}
	kept := value.(*keptLocks)
	if kept.epoch != t.readCommitted.epoch {
		kept.release()
		return false
	}
	t.claims.owner = kept.owner
	return true
}
