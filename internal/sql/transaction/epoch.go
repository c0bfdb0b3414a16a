package transaction

import (
	"context"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/platform/codec"
	"quorate/internal/sql/database"
	"quorate/internal/sql/rowid"
	"quorate/internal/sql/writer"
)

const (
	// ceilingsKey names the job record that holds pairs of a rowid.TableID and its ceiling, as varints.
	ceilingsKey = "rowid-ceilings-v1"
	// revocationsKey names the job record that holds rowid.Revocations.
	revocationsKey = "rowid-revocations-v1"
	// maxCeilingCount keeps the two records below 200 KiB. The transactions of an omitted table may conflict after a leader change.
	maxCeilingCount = 4096
	// A ceiling leads its table's reservations by a margin, which doubles while it lasts for less than marginLifetime.
	minMargin, maxMargin = 32, 1 << 16
	marginLifetime       = time.Second
	// ceilingRetention is how long a table without reservations keeps its ceiling.
	ceilingRetention = 10 * time.Second
)

// epoch replicates a ceiling of the rowids that the resumable transactions of one writer.Epoch have reserved in
// each table. The next leader generates rowids above it, so those transactions can keep theirs.
type epoch struct {
	*writer.Epoch
	// leadershipID is a result of newLeadershipID.
	leadershipID uint64
	allocator    *rowid.Allocator
	wake         chan struct{}

	// startSequence identifies the last version before the epoch. previousLeadershipID is from lockLeadershipKey, or 0.
	startSequence, previousLeadershipID uint64
	// isLockLeadershipOutdated makes the next batch replace that record. See publishLockLeadership for the other.
	isLockLeadershipOutdated, isLockLeadershipPublished atomic.Bool
	// previousLostHolders has the lostHolders of the leader with previousLeadershipID.
	previousLostHolders []uint64
	lostHolders
	tracksValues, hasReadCommittedHolders atomic.Bool

	mutex       sync.Mutex
	ceilings    map[rowid.TableID]*ceiling
	lockOrigins map[string]lockOrigin
	// stored is closed and replaced when ceilings have committed.
	stored chan struct{}
}

// ceiling belongs to one table. Invariant: committed <= requested.
type ceiling struct {
	committed, requested, margin int64
	raiseTime, useTime           time.Time
}

// startEpoch must precede the first write of started.
func (m *Manager) startEpoch(started *writer.Epoch) {
	e := &epoch{
		Epoch: started, leadershipID: newLeadershipID(rand.Uint64(), started.RestoreID), allocator: m.database.Rowids, lockOrigins: map[string]lockOrigin{},
		wake: make(chan struct{}, 1), ceilings: map[rowid.TableID]*ceiling{}, stored: make(chan struct{}),
	}
	e.lossTimes = map[uint64]time.Time{}
	previous := m.epoch.Load()
	isRestored := previous != nil && errors.Is(context.Cause(previous.Context), writer.ErrRestored)
	if isRestored {
		e.leadershipID = newLeadershipID(previous.leadershipID, started.RestoreID)
	}
	m.inheritLocks(e)
	m.pauseForHolders(e, !isRestored)
	inherited := decodeCeilings(started.JobRecords)
	for table, value := range inherited {
		e.ceilings[table] = &ceiling{committed: value, requested: value}
	}
	encoded, _ := started.JobRecords.FindValue(revocationsKey)
	expiry := time.AfterFunc(m.GetResumptionTimeout(), e.allocator.StartEpoch(inherited, rowid.DecodeRevocations(encoded)))
	started.BeforeSeal = e.completeBatch
	m.epoch.Store(e)
	go func() {
		e.maintainRecords(m.GetResumptionTimeout())
		expiry.Stop()
	}()
}

func (e *epoch) hasEnded() bool { return e == nil || e.Context.Err() != nil }

// protectRowids returns once a committed ceiling covers the rowids that reservation has logged.
func (e *epoch) protectRowids(ctx context.Context, reservation *rowid.Reservation) error {
	for table, maxRowid := range reservation.MaxLoggedRowids {
		for isCovered := false; !isCovered; {
			if e.hasEnded() {
				return writer.ErrStopped
			}
			var stored <-chan struct{}
			if isCovered, stored = e.requestCeiling(table, maxRowid); !isCovered {
				select {
				case <-stored:
				case <-e.Context.Done():
				case <-ctx.Done():
					return database.NewCanceledError(ctx.Err())
				}
			}
		}
	}
	return nil
}

// requestCeiling raises the ceiling once half of its margin is used, so a busy table rarely waits.
func (e *epoch) requestCeiling(table rowid.TableID, reserved int64) (isCovered bool, stored <-chan struct{}) {
	now := time.Now()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	c := e.ceilings[table]
	if c == nil {
		c = &ceiling{}
		e.ceilings[table] = c
	}
	c.useTime = now
	if reserved > c.requested-c.margin/2 && c.requested < math.MaxInt64 {
		if now.Sub(c.raiseTime) < marginLifetime {
			c.margin = min(2*c.margin, maxMargin)
		} else {
			c.margin = max(c.margin/2, minMargin)
		}
		c.requested, c.raiseTime = max(c.requested, min(reserved, math.MaxInt64-c.margin)+c.margin), now
		e.requestStore()
	}
	return reserved <= c.committed, e.stored
}

func (e *epoch) requestStore() {
	select {
	case e.wake <- struct{}{}:
	default:
	}
}

func (e *epoch) maintainRecords(resumptionTimeout time.Duration) {
	ticker := time.NewTicker(ceilingRetention)
	defer ticker.Stop()
	for {
		select {
		case <-e.Context.Done():
			return
		case <-e.wake:
			e.storeCeilings()
		case <-ticker.C:
			e.removeUnusedCeilings()
			e.removeUnusedLockOrigins()
			e.removeLostHolders(resumptionTimeout)
		}
	}
}

func (e *epoch) removeUnusedCeilings() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	reservedTables := e.allocator.ListReservedTables()
	for table, c := range e.ceilings {
		if !reservedTables[table] && time.Since(c.useTime) >= ceilingRetention {
			delete(e.ceilings, table)
			e.requestStore()
		}
	}
}

func (e *epoch) storeCeilings() {
	const retryDelay = 10 * time.Millisecond
	requested := map[rowid.TableID]int64{}
	_, runError, commitError := e.RunStep(func(head *writer.Head) error {
		e.mutex.Lock()
		for table, c := range e.ceilings {
			requested[table] = c.requested
		}
		records := head.JobRecords().WithValue(lockOriginsKey, e.encodeLockOriginsLocked())
		e.mutex.Unlock()
		records = records.WithValue(lockLeadershipKey, e.encodeLockLeadership())
		return head.SetJobRecords(e.addRevocations(records.WithValue(ceilingsKey, encodeCeilings(requested))))
	})
	if runError != nil || commitError != nil {
		time.AfterFunc(retryDelay, e.requestStore)
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for table, value := range requested {
		e.ceilings[table].committed = value
	}
	close(e.stored)
	e.stored = make(chan struct{})
}

// writeNewRevocations makes the revocation of a reserved rowid commit together with the write that used it.
func (e *epoch) writeNewRevocations(head *writer.Head) error {
	if !e.allocator.HasNewRevocations() {
		return nil
	}
	if records := e.addRevocations(head.JobRecords()); len(records.SelectPrefix(revocationsKey)) > 0 {
		return head.SetJobRecords(records)
	}
	return nil
}

// addRevocations returns records with the revocations in the tables that have a ceiling there.
func (e *epoch) addRevocations(records database.Records) database.Records {
	return records.WithValue(revocationsKey, e.allocator.TakeRevocations(decodeCeilings(records)).Encode())
}

func encodeCeilings(ceilings map[rowid.TableID]int64) (encoded []byte) {
	for _, table := range slices.Sorted(maps.Keys(ceilings))[:min(len(ceilings), maxCeilingCount)] {
		encoded = codec.AppendInt(codec.AppendUint(encoded, uint64(table)), ceilings[table])
	}
	return encoded
}

func decodeCeilings(records database.Records) map[rowid.TableID]int64 {
	encoded, _ := records.FindValue(ceilingsKey)
	ceilings := map[rowid.TableID]int64{}
	for reader := codec.NewReader(encoded); reader.Len() > 0 && reader.Err() == nil; {
		table := rowid.TableID(reader.ReadUint())
		ceilings[table] = reader.ReadInt()
	}
	return ceilings
}
