package transaction

import (
	"context"

	"quorate/internal/platform/codec"
	"quorate/internal/sql/database"
	"quorate/internal/sql/writer"
)

// lockLeadershipKey names the job record that holds, as varints, the leadershipID of a leader that has begun transactions at
// read committed, and its lostHolders. Each leader replaces or removes it in its first batch. A leader that finds the ID of a transaction's
// log there therefore knows that no other leader has committed anything since.
const lockLeadershipKey = "lock-leadership-v1"

// inheritLocks precedes the first write of e.
func (m *Manager) inheritLocks(e *epoch) {
	e.startSequence = m.database.Store.Sequence()
	if encoded, found := e.JobRecords.FindValue(lockLeadershipKey); found {
		reader := codec.NewReader(encoded)
		e.previousLeadershipID = reader.ReadUint()
		e.isLockLeadershipOutdated.Store(true)
		for reader.Len() > 0 && reader.Err() == nil {
			e.previousLostHolders = append(e.previousLostHolders, reader.ReadUint())
		}
		m.database.RowLocks.TrackValues()
		e.tracksValues.Store(true)
	}
}

// trackValues returns once the latest version has every write that the locks of unique values and tables do not know of.
func (m *Manager) trackValues(ctx context.Context, e *epoch) error {
	if e.hasEnded() {
		return writer.ErrStopped
	}
	if e.tracksValues.Load() {
		return nil
	}
	m.database.RowLocks.TrackValues()
	if err := m.waitForPublication(ctx); err != nil {
		return err
	}
	e.tracksValues.Store(true)
	return nil
}

func (m *Manager) waitForPublication(ctx context.Context) error {
	switch err := m.writer.WaitForPublication(ctx); {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return database.NewCanceledError(ctx.Err())
	}
	return writer.ErrStopped
}

// publishLockLeadership returns once the record of lockLeadershipKey names e. Until then a leader change would fail
// every holder of a lock, so no transaction at read committed is answered before.
func (m *Manager) publishLockLeadership(ctx context.Context, e *epoch) error {
	if e.isLockLeadershipPublished.Load() {
		return nil
	}
	e.hasReadCommittedHolders.Store(true)
	e.isLockLeadershipOutdated.Store(true)
	if err := m.waitForPublication(ctx); err != nil {
		return err
	}
	e.isLockLeadershipPublished.Store(true)
	return nil
}

// completeBatch implements writer.Epoch.BeforeSeal.
func (e *epoch) completeBatch(head *writer.Head) error {
	head.SealRowFeed()
	if lossCount := e.lossCount.Load(); e.isLockLeadershipOutdated.Swap(false) || lossCount != e.sealedLossCount {
		e.sealedLossCount = lossCount
		if err := head.SetJobRecords(head.JobRecords().WithValue(lockLeadershipKey, e.encodeLockLeadership())); err != nil {
			return err
		}
	}
	return e.writeNewRevocations(head)
}
