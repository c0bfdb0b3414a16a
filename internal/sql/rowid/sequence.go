package rowid

import (
	"cmp"
	"math"
	"sync/atomic"
)

// maxExplicitRangeCount bounds sequence.explicit. Beyond it the set also covers rowids that were not used.
const maxExplicitRangeCount = 256

// unknownRowid is sequence.maxInserted until SQLite has generated a rowid in the epoch.
const unknownRowid = math.MinInt64

// WriteID identifies a write in all its runs.
type WriteID [16]byte

// sequence is the state of one table.
type sequence struct {
	table             string
	hasNewRevocations *atomic.Bool // It belongs to the Allocator.
	// minReserved and maxReserved bound the rowids that were reserved since reservationCount was last 0.
	minReserved, maxReserved int64
	reservationCount         int
	// maxInherited is the greatest rowid that is reserved for the transactions of earlier epochs.
	maxInherited int64
	// maxInserted is the greatest generated rowid that the table can hold, while reservationCount is positive.
	maxInserted int64
	// maxRevoked is the greatest reserved rowid that a write which the allocator did not see may have used.
	maxRevoked int64

	// maxWritten is the greatest rowid in the table after the last write that generated one, and explicit
	// holds the rowids that statements have supplied. Only the versions up to writtenAfterSequence lack them.
	maxWritten           int64
	explicit             rangeSet
	writtenAfterSequence uint64
	// These are maxWritten and writtenAfterSequence before a write lowered the former. That write may have been rolled back.
	previousMaxWritten           int64
	previousWrittenAfterSequence uint64

	// repeated holds the reserved rowids that the write repeaterID has inserted.
	repeaterID WriteID
	repeated   rangeSet
}

// addReservation counts a reservation on a copy of the version with versionSequence, in which SQLite
// generates candidate.
func (s *sequence) addReservation(versionSequence uint64, candidate int64) {
	if s.reservationCount == 0 && versionSequence > s.writtenAfterSequence {
		// The rowids from candidate on were rolled back or may be reused, so an emptied table starts from 1.
		s.maxWritten, s.explicit = max(s.maxWritten, min(s.explicit.getMaxRowid(), candidate-1)), nil
	}
	if s.reservationCount == 0 || s.maxInserted == unknownRowid {
		s.maxInserted = max(candidate-1, s.getMaxWrittenAfter(versionSequence))
	}
	s.reservationCount++
}

// recordWrite takes the greatest rowid of the table after a write to the version with versionSequence.
func (s *sequence) recordWrite(maxRowid int64, versionSequence uint64) {
	if maxRowid < s.maxWritten {
		s.previousMaxWritten, s.previousWrittenAfterSequence = s.maxWritten, s.writtenAfterSequence
	}
	s.maxWritten, s.writtenAfterSequence = maxRowid, versionSequence
}

// getMaxWrittenAfter returns the greatest written rowid that the version with versionSequence may lack, or unknownRowid.
func (s *sequence) getMaxWrittenAfter(versionSequence uint64) int64 {
	switch {
	case versionSequence <= s.previousWrittenAfterSequence:
		return max(s.maxWritten, s.previousMaxWritten)
	case versionSequence <= s.writtenAfterSequence:
		return s.maxWritten
	default:
		return unknownRowid
	}
}

// reserveRowid returns the least rowid from candidate on that no other write has reserved or used.
func (s *sequence) reserveRowid(candidate int64) int64 {
	if s.maxReserved < math.MaxInt64 {
		candidate = s.explicit.skipMembers(max(s.maxReserved+1, candidate))
		s.extendReservedRange(candidate)
	}
	return candidate
}

func (s *sequence) extendReservedRange(rowid int64) {
	s.minReserved, s.maxReserved = min(cmp.Or(s.minReserved, rowid), rowid), max(s.maxReserved, rowid)
}

// chooseForWrite implements Allocator.ChooseForWriter.
func (s *sequence) chooseForWrite(writeID WriteID, candidate, logged int64) int64 {
	chosen := candidate
	if s.acceptReservedRowid(writeID, logged, candidate) {
		chosen = logged
	} else if s.reservationCount > 0 {
		chosen = s.reserveRowid(candidate)
	}
	s.maxInserted = max(s.maxInserted, chosen, candidate) // AUTOINCREMENT counts a candidate that was replaced.
	return chosen
}

// acceptReservedRowid reports whether the write writeID may insert rowid, which it has reserved. Otherwise
// another row may have had that key, which AUTOINCREMENT forbids. candidate is SQLite's choice.
func (s *sequence) acceptReservedRowid(writeID WriteID, rowid, candidate int64) bool {
	// A rename advances the table without an insert.
	if s.maxInserted != unknownRowid && candidate-1 > max(s.maxInserted, s.explicit.getMaxRowid()) {
		s.maxRevoked = s.maxReserved
		s.reportRevocation(rowidRange{1, s.maxRevoked})
	}
	if rowid <= s.maxRevoked || rowid > s.maxReserved || s.explicit.containsRowid(rowid) {
		return false
	}
	if s.repeaterID != writeID {
		s.repeaterID, s.repeated = writeID, s.repeated[:0]
	}
	s.repeated.addRange(rowidRange{rowid, rowid})
	return true
}

// reportRevocation does nothing unless one of used may be reserved.
func (s *sequence) reportRevocation(used rowidRange) {
	if s.maxReserved > 0 && s.minReserved <= used.last && used.first <= s.maxReserved {
		s.hasNewRevocations.Store(true)
	}
}

func (s *sequence) addExplicitRowids(used rowidRange) {
	s.reportRevocation(used)
	s.explicit.addRange(used)
	if len(s.explicit) <= maxExplicitRangeCount {
		return
	}
	if s.explicit[1].first > s.maxReserved && s.reservationCount > 0 { // The first gap may hold the reservations.
		s.explicit.fillGapAfter(1)
	} else {
		s.explicit.fillGapAfter(0)
	}
}
