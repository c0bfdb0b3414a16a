// Package rowid chooses generated rowids on the leader, so that concurrent transactions never choose
// the same one. SQLite refuses a rowid that is in use, the Allocator one that a deleted row may have had,
// and the commit of a transaction fails if it yields another rowid than the client saw.
package rowid

import (
	"maps"
	"strings"
	"sync"
	"sync/atomic"
)

// maxTableCount is the number of sequences at which those without reservations are forgotten.
const maxTableCount = 4096

// Allocator holds the sequences of one database. It is safe for concurrent use.
type Allocator struct {
	getPublishedSequence func() uint64
	hasNewRevocations    atomic.Bool

	mutex     sync.Mutex
	sequences map[string]*sequence
	// inherited reserves the rowids up to ceilings, except for revocations, in each table from its first use on.
	ceilings    map[TableID]int64
	revocations Revocations
	inherited   *Reservation
}

// NewAllocator returns an Allocator without reservations. getPublishedSequence returns the sequence of the
// latest version.
func NewAllocator(getPublishedSequence func() uint64) *Allocator {
	return &Allocator{getPublishedSequence: getPublishedSequence, sequences: map[string]*sequence{}}
}

func (a *Allocator) getSequenceLocked(table string) *sequence {
	if found := a.sequences[table]; found != nil {
		return found
	}
	if len(a.sequences) >= maxTableCount {
		maps.DeleteFunc(a.sequences, func(_ string, unused *sequence) bool { return unused.reservationCount == 0 })
	}
	created := &sequence{table: strings.Clone(table), hasNewRevocations: &a.hasNewRevocations}
	a.sequences[created.table] = created
	a.inheritCeilingLocked(created)
	return created
}

// ChooseForWriter returns the rowid of a row that the write writeID adds to the version with versionSequence.
// candidate is SQLite's choice. logged, unless it is 0, is the choice of the transaction that is being repeated.
func (a *Allocator) ChooseForWriter(writeID WriteID, table string, candidate, logged int64, versionSequence uint64) int64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	s := a.getSequenceLocked(table)
	chosen := s.chooseForWrite(writeID, candidate, logged)
	s.recordWrite(max(chosen, candidate), versionSequence) // AUTOINCREMENT counts a candidate that was replaced.
	return chosen
}

// RecordExplicitRowids follows a statement that has used the rowids from first to last without generating
// them. The other parameters are those of ChooseForWriter.
func (a *Allocator) RecordExplicitRowids(writeID WriteID, table string, first, last int64, versionSequence uint64) {
	if last <= 0 {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if s := a.getSequenceLocked(table); first != last || s.repeaterID != writeID || !s.repeated.containsRowid(last) {
		s.addExplicitRowids(rowidRange{max(first, 1), last})
		s.writtenAfterSequence = max(s.writtenAfterSequence, versionSequence)
	}
}
