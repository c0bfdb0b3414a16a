package transaction

import (
	"context"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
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

// term replicates a ceiling of the rowids that the resumable transactions of one writer.Term have reserved in
// each table. The next leader generates rowids above it, so those transactions can keep theirs.
type term struct {
	*writer.Term
	// leadershipID is random, and stays the same across a restore.
	leadershipID uint64
	allocator    *rowid.Allocator
	wake         chan struct{}

	mutex    sync.Mutex
	ceilings map[rowid.TableID]*ceiling
	// stored is closed and replaced when ceilings have committed.
	stored chan struct{}
}

// ceiling belongs to one table. Invariant: committed <= requested.
type ceiling struct {
	committed, requested, margin int64
	raiseTime, useTime           time.Time
}

// startTerm must precede the first write of started.
func (m *Manager) startTerm(started *writer.Term) {
	t := &term{
		Term: started, leadershipID: rand.Uint64(), allocator: m.database.Rowids,
		wake: make(chan struct{}, 1), ceilings: map[rowid.TableID]*ceiling{}, stored: make(chan struct{}),
	}
	if previous := m.term.Load(); previous != nil && errors.Is(context.Cause(previous.Context), writer.ErrRestored) {
		t.leadershipID = previous.leadershipID
	}
	inherited := decodeCeilings(started.JobRecords)
	for table, value := range inherited {
		t.ceilings[table] = &ceiling{committed: value, requested: value}
	}
	encoded, _ := started.JobRecords.FindValue(revocationsKey)
	expiry := time.AfterFunc(m.getResumptionTimeout(), t.allocator.StartTerm(inherited, rowid.DecodeRevocations(encoded)))
	started.BeforeSeal = t.writeNewRevocations
	m.term.Store(t)
	go func() {
		t.maintainCeilings()
		expiry.Stop()
	}()
}

func (t *term) hasEnded() bool { return t == nil || t.Context.Err() != nil }

// protectRowids returns once a committed ceiling covers the rowids that reservation has logged.
func (t *term) protectRowids(ctx context.Context, reservation *rowid.Reservation) error {
	for table, maxRowid := range reservation.MaxLoggedRowids {
		for isCovered := false; !isCovered; {
			if t.hasEnded() {
				return writer.ErrStopped
			}
			var stored <-chan struct{}
			if isCovered, stored = t.requestCeiling(table, maxRowid); !isCovered {
				select {
				case <-stored:
				case <-t.Context.Done():
				case <-ctx.Done():
					return database.NewCanceledError(ctx.Err())
				}
			}
		}
	}
	return nil
}

// requestCeiling raises the ceiling once half of its margin is used, so a busy table rarely waits.
func (t *term) requestCeiling(table rowid.TableID, reserved int64) (isCovered bool, stored <-chan struct{}) {
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c := t.ceilings[table]
	if c == nil {
		c = &ceiling{}
		t.ceilings[table] = c
	}
	c.useTime = now
	if reserved > c.requested-c.margin/2 && c.requested < math.MaxInt64 {
		if now.Sub(c.raiseTime) < marginLifetime {
			c.margin = min(2*c.margin, maxMargin)
		} else {
			c.margin = max(c.margin/2, minMargin)
		}
		c.requested, c.raiseTime = max(c.requested, min(reserved, math.MaxInt64-c.margin)+c.margin), now
		t.requestStore()
	}
	return reserved <= c.committed, t.stored
}

func (t *term) requestStore() {
	select {
	case t.wake <- struct{}{}:
	default:
	}
}

func (t *term) maintainCeilings() {
	ticker := time.NewTicker(ceilingRetention)
	defer ticker.Stop()
	for {
		select {
		case <-t.Context.Done():
			return
		case <-t.wake:
			t.storeCeilings()
		case <-ticker.C:
			t.removeUnusedCeilings()
		}
	}
}

func (t *term) removeUnusedCeilings() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	reservedTables := t.allocator.ListReservedTables()
	for table, c := range t.ceilings {
		if !reservedTables[table] && time.Since(c.useTime) >= ceilingRetention {
			delete(t.ceilings, table)
			t.requestStore()
		}
	}
}

func (t *term) storeCeilings() {
	const retryDelay = 10 * time.Millisecond
	requested := map[rowid.TableID]int64{}
	_, runError, commitError := t.RunStep(func(head *writer.Head) error {
		t.mutex.Lock()
		for table, c := range t.ceilings {
			requested[table] = c.requested
		}
		t.mutex.Unlock()
		return head.SetJobRecords(t.addRevocations(head.JobRecords().WithValue(ceilingsKey, encodeCeilings(requested))))
	})
	if runError != nil || commitError != nil {
		time.AfterFunc(retryDelay, t.requestStore)
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for table, value := range requested {
		t.ceilings[table].committed = value
	}
	close(t.stored)
	t.stored = make(chan struct{})
}

// writeNewRevocations makes the revocation of a reserved rowid commit together with the write that used it.
func (t *term) writeNewRevocations(head *writer.Head) error {
	if !t.allocator.HasNewRevocations() {
		return nil
	}
	if records := t.addRevocations(head.JobRecords()); len(records.SelectPrefix(revocationsKey)) > 0 {
		return head.SetJobRecords(records)
	}
	return nil
}

// addRevocations returns records with the revocations in the tables that have a ceiling there.
func (t *term) addRevocations(records database.Records) database.Records {
	return records.WithValue(revocationsKey, t.allocator.TakeRevocations(decodeCeilings(records)).Encode())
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
