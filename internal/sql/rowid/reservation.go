package rowid

import (
	"crypto/rand"
	"slices"
)

// Reservation holds the rowids that were generated on one private version. Until Release, nothing else
// generates them. It is not safe for concurrent use.
type Reservation struct {
	allocator       *Allocator
	versionSequence uint64
	sequences       []*sequence
	log             Log
	// jobID is drawn when a job first repeats a transaction.
	jobID WriteID
}

// NewReservation returns an empty Reservation.
func (a *Allocator) NewReservation() *Reservation { return &Reservation{allocator: a} }

// SetVersion gives the sequence of the version that the private one was copied from.
func (r *Reservation) SetVersion(sequence uint64) { r.versionSequence = sequence }

func (r *Reservation) joinSequenceLocked(table string, candidate int64) *sequence {
	s := r.allocator.getSequenceLocked(table)
	if !slices.Contains(r.sequences, s) {
		r.sequences = append(r.sequences, s)
		s.addReservation(r.versionSequence, candidate)
	}
	s.maxReserved = max(s.maxReserved, s.getMaxWrittenAfter(r.versionSequence))
	return s
}

// ChooseForTransaction reserves a rowid and logs it. The parameters are those of Allocator.ChooseForWriter.
func (r *Reservation) ChooseForTransaction(table string, candidate, logged int64) int64 {
	if logged != 0 {
		return logged
	}
	r.allocator.mutex.Lock()
	s := r.joinSequenceLocked(table, candidate)
	chosen := s.reserveRowid(candidate)
	r.allocator.mutex.Unlock()
	r.log.addRowid(s.table, chosen)
	return chosen
}

// ChooseRowid is Allocator.ChooseForWriter for a job, whose private version is merged instead of repeated.
func (r *Reservation) ChooseRowid(table string, candidate, logged int64) int64 {
	if logged != 0 && r.jobID == (WriteID{}) {
		_, _ = rand.Read(r.jobID[:]) // It never fails.
	}
	r.allocator.mutex.Lock()
	defer r.allocator.mutex.Unlock()
	return r.joinSequenceLocked(table, candidate).chooseForWrite(r.jobID, candidate, logged)
}

// RecordExplicitRowids is Allocator.RecordExplicitRowids for a job.
func (r *Reservation) RecordExplicitRowids(table string, first, last int64) {
	r.allocator.RecordExplicitRowids(r.jobID, table, first, last, r.versionSequence)
	if last > 0 {
		r.allocator.mutex.Lock()
		defer r.allocator.mutex.Unlock()
		r.joinSequenceLocked(table, last) // The sequence must not forget the rowids before the merge.
	}
}

// MaxLoggedRowids yields the greatest rowid of each table in the next result of TakeLog.
func (r *Reservation) MaxLoggedRowids(yield func(TableID, int64) bool) {
	for _, logged := range r.log {
		if !yield(GetTableID(logged.table), logged.ranges[len(logged.ranges)-1].last) {
			return
		}
	}
}

// IsEmpty reports whether r holds no rowid.
func (r *Reservation) IsEmpty() bool { return len(r.sequences) == 0 }

// TakeLog returns the rowids that were reserved since its last call.
func (r *Reservation) TakeLog() Log {
	log := r.log
	r.log = nil
	return log
}

// TakeFrom moves the rowids of source to r.
func (r *Reservation) TakeFrom(source *Reservation) {
	r.allocator.mutex.Lock()
	defer r.allocator.mutex.Unlock()
	for _, s := range source.sequences {
		if slices.Contains(r.sequences, s) {
			s.reservationCount--
		} else {
			r.sequences = append(r.sequences, s)
		}
	}
	source.sequences = nil
}

// Release empties the reservation, after its rows have been published or discarded.
func (r *Reservation) Release() {
	if len(r.sequences) == 0 {
		return
	}
	outdatedSequence := max(r.allocator.getPublishedSequence(), 1) - 1
	r.allocator.mutex.Lock()
	defer r.allocator.mutex.Unlock()
	for _, s := range r.sequences {
		s.reservationCount--
		if s.reservationCount == 0 {
			s.maxWritten, s.writtenAfterSequence = max(s.maxWritten, s.maxReserved, s.maxInserted), max(s.writtenAfterSequence, outdatedSequence)
			s.minReserved, s.maxReserved, s.maxRevoked, s.repeated = 0, 0, 0, nil
		}
	}
	r.sequences = nil
}
