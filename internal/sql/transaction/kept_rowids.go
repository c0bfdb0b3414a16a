package transaction

import (
	"context"
	"time"

	"quorate/internal/sql/database"
	"quorate/internal/sql/rowid"
)

// The origin of a resumable transaction may miss any failure and resume the transaction under a later leader, which
// takes every rowid below the ceiling for unused. Only Rollback shows that the origin has ended it.

// keptRowids belongs to a resumable transaction that has failed within epoch. Manager.mutex guards it.
type keptRowids struct {
	*rowid.Reservation
	id     rowid.WriteID
	epoch  *epoch
	expiry *time.Timer
}

// maxKeptCountFactor times Options.MaxCount bounds the keptRowids. Further ones are shared.
const maxKeptCountFactor = 8

// sharedRowidsID is the ID of the keptRowids that no transaction takes over.
var sharedRowidsID rowid.WriteID

// releaseClaimsLocked follows the end of t. outcome is nil if it has written and committed.
func (t *Transaction) releaseClaimsLocked(outcome error) {
	c := &t.claims
	if outcome != nil && !t.isEndedByOrigin && !c.epoch.hasEnded() && !c.rowids.IsEmpty() {
		id := t.id
		if c.restoresRowids || c.hasLostRowid { // The next resumption must check them again.
			id = sharedRowidsID
		}
		t.kept = t.manager.keepRowids(id, c.epoch, c.rowids)
	}
	t.releaseLocksLocked(outcome)
	c.release(outcome)
}

// keepRowids empties reserved, and keeps its rowids for the resumption timeout. It returns nil if they are shared.
func (m *Manager) keepRowids(id rowid.WriteID, current *epoch, reserved *rowid.Reservation) *keptRowids {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.kept) >= maxKeptCountFactor*m.options.MaxCount {
		id = sharedRowidsID
	}
	kept := m.kept[id]
	if kept != nil && kept.epoch == current && kept.expiry.Stop() {
		kept.expiry.Reset(m.GetResumptionTimeout())
	} else {
		kept = &keptRowids{Reservation: m.database.Rowids.NewReservation(), id: id, epoch: current}
		kept.expiry, m.kept[id] = time.AfterFunc(m.GetResumptionTimeout(), func() { m.releaseKeptRowids(kept) }), kept
	}
	kept.TakeFrom(reserved)
	if id == sharedRowidsID {
		return nil
	}
	return kept
}

// releaseKeptRowids does nothing if a resumption has taken them over.
func (m *Manager) releaseKeptRowids(kept *keptRowids) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.kept[kept.id] == kept {
		delete(m.kept, kept.id)
	}
	kept.expiry.Stop()
	kept.Release()
}

// takeOver ends the earlier instance of the transaction id, and returns its reservation if that is valid in current.
func (m *Manager) takeOver(ctx context.Context, id rowid.WriteID, current *epoch) (*rowid.Reservation, error) {
	m.mutex.Lock()
	earlier := m.open[id]
	m.mutex.Unlock()
	if earlier != nil {
		isSuspended := make(chan struct{})
		go func() { // It waits for a running statement.
			earlier.Suspend()
			close(isSuspended)
		}()
		select {
		case <-isSuspended:
		case <-ctx.Done():
			return nil, database.NewCanceledError(ctx.Err())
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	kept := m.kept[id]
	if kept == nil || id == sharedRowidsID || kept.epoch != current || !kept.expiry.Stop() {
		return nil, nil
	}
	delete(m.kept, id)
	taken := m.database.Rowids.NewReservation()
	taken.TakeFrom(kept.Reservation)
	return taken, nil
}
