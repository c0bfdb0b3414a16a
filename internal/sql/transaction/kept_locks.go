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

// releaseLocksLocked follows the end of t. outcome is nil if it has written and committed.
func (t *Transaction) releaseLocksLocked(outcome error) {
	m, c := t.manager, &t.claims
	switch {
	case outcome == nil:
		m.database.RowLocks.Release(&c.owner, m.database.Store.Sequence()-1)
	case c.epoch == nil || !c.hasExclusiveLocks || t.isEndedByOrigin || !mayResumeAfter(outcome):
		m.database.RowLocks.Release(&c.owner, 0)
	default:
		if earlier, found := m.keptLocks.Swap(t.id, &c.owner); found {
			m.database.RowLocks.Release(earlier.(*rowlock.Owner), 0)
		}
		time.AfterFunc(keptLockDuration, func() {
			if m.keptLocks.CompareAndDelete(t.id, &c.owner) {
				m.database.RowLocks.Release(&c.owner, 0)
			}
		})
	}
}

func mayResumeAfter(failure error) bool {
	class := query.GetClass(failure)
	return class == query.ClassUnavailable || class == query.ClassCanceled || class == query.ClassOutcomeUnknown
}

// releaseKeptLocks precedes a resumption of the transaction id on this node.
func (m *Manager) releaseKeptLocks(id rowid.WriteID) {
	if owner, found := m.keptLocks.LoadAndDelete(id); found {
		m.database.RowLocks.Release(owner.(*rowlock.Owner), 0)
	}
}
