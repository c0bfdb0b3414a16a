// Package rowid chooses generated rowids on the leader, so that concurrent transactions never choose
// the same one. Its state is not replicated, and no guarantee depends on it: SQLite refuses a rowid
// that is in use, and the commit of a transaction fails if it yields another rowid than the client saw.
package rowid

import (
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
)

// maxTableCount is the number of sequences at which those without reservations are forgotten.
const maxTableCount = 4096

// sequence is the state of one table.
type sequence struct {
	table string
	// maxReserved is the greatest rowid that was reserved since reservationCount was last 0.
	maxReserved      int64
	reservationCount int
	// maxWritten is the greatest rowid in the table when the writer last generated one. It is needed only
	// for the versions up to writtenAfterSequence, which do not have that row.
	maxWritten           int64
	writtenAfterSequence uint64
}

// Allocator holds the sequences of one database. The zero value is ready, and safe for concurrent use.
type Allocator struct {
	mutex     sync.Mutex
	sequences map[string]*sequence
}

func (a *Allocator) getSequenceLocked(table string) *sequence {
	if found := a.sequences[table]; found != nil {
		return found
	}
	if a.sequences == nil {
		a.sequences = map[string]*sequence{}
	}
	if len(a.sequences) >= maxTableCount {
		maps.DeleteFunc(a.sequences, func(_ string, unused *sequence) bool { return unused.reservationCount == 0 })
	}
	created := &sequence{table: strings.Clone(table)}
	a.sequences[created.table] = created
	return created
}

// ChooseForWriter returns the rowid of a row that the writer adds to the version with versionSequence.
// candidate is SQLite's choice. logged, unless it is 0, is the choice of the transaction that is being repeated.
func (a *Allocator) ChooseForWriter(table string, candidate, logged int64, versionSequence uint64) int64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	s, chosen := a.getSequenceLocked(table), candidate
	if logged != 0 {
		chosen = logged
	} else if s.reservationCount > 0 {
		chosen = chooseAbove(s.maxReserved, candidate)
		s.maxReserved = max(s.maxReserved, chosen)
	}
	s.maxWritten, s.writtenAfterSequence = max(chosen, candidate-1), versionSequence
	return chosen
}

// chooseAbove returns the least rowid from candidate on that exceeds limit, or candidate if there is none.
func chooseAbove(limit, candidate int64) int64 {
	if limit == math.MaxInt64 {
		return candidate
	}
	return max(limit+1, candidate)
}

// Reservation holds the rowids that were generated on one private version. Until Release, nothing else
// generates them. It is not safe for concurrent use.
type Reservation struct {
	allocator       *Allocator
	versionSequence uint64
	sequences       []*sequence
	log             Log
}

// NewReservation returns an empty Reservation.
func (a *Allocator) NewReservation() *Reservation { return &Reservation{allocator: a} }

// SetVersion gives the sequence of the version that the private one was copied from.
func (r *Reservation) SetVersion(sequence uint64) { r.versionSequence = sequence }

// ChooseRowid reserves a rowid. The parameters are those of Allocator.ChooseForWriter.
func (r *Reservation) ChooseRowid(table string, candidate, logged int64) int64 {
	if logged != 0 {
		return logged
	}
	r.allocator.mutex.Lock()
	s := r.allocator.getSequenceLocked(table)
	if !slices.Contains(r.sequences, s) {
		r.sequences = append(r.sequences, s)
		s.reservationCount++
	}
	if r.versionSequence <= s.writtenAfterSequence {
		s.maxReserved = max(s.maxReserved, s.maxWritten)
	}
	chosen := chooseAbove(s.maxReserved, candidate)
	s.maxReserved = max(s.maxReserved, chosen)
	r.allocator.mutex.Unlock()
	r.log.addRowid(s.table, chosen)
	return chosen
}

// TakeLog returns the rowids that were reserved since its last call.
func (r *Reservation) TakeLog() Log {
	log := r.log
	r.log = nil
	return log
}

// Release empties the reservation, after its rows have been published or discarded.
func (r *Reservation) Release() {
	if len(r.sequences) == 0 {
		return
	}
	r.allocator.mutex.Lock()
	defer r.allocator.mutex.Unlock()
	for _, s := range r.sequences {
		s.reservationCount--
		if s.reservationCount == 0 {
			s.maxReserved = 0
		}
	}
	r.sequences = nil
}
