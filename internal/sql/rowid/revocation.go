package rowid

import (
	"maps"
	"slices"

	"quorate/internal/platform/codec"
)

// maxRevokedRangeCount bounds the ranges of all tables together, except that each table may have one.
const maxRevokedRangeCount = 1024

// Revocations holds, for each table, the reserved rowids that another write may have used.
type Revocations map[TableID]rangeSet

// HasNewRevocations reports whether a reserved rowid was revoked since the last call of TakeRevocations.
func (a *Allocator) HasNewRevocations() bool { return a.hasNewRevocations.Load() }

// TakeRevocations returns all revocations in the tables that have one of ceilings, including those of earlier epochs.
func (a *Allocator) TakeRevocations(ceilings map[TableID]int64) Revocations {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.hasNewRevocations.Store(false)
	revocations := Revocations{}
	maps.Copy(revocations, a.revocations)
	for _, s := range a.sequences {
		if s.reservationCount > 0 {
			revocations[GetTableID(s.table)] = s.listRevokedRowids()
		}
	}
	maps.DeleteFunc(revocations, func(table TableID, revoked rangeSet) bool { return ceilings[table] == 0 || len(revoked) == 0 })
	return revocations
}

func (s *sequence) listRevokedRowids() (revoked rangeSet) {
	if s.maxRevoked > 0 {
		revoked = rangeSet{{1, s.maxRevoked}}
	}
	for _, used := range s.explicit[s.explicit.findRange(max(s.minReserved, s.maxRevoked)):] {
		if len(revoked) == 1 && used.first-1 <= revoked[0].last {
			revoked[0].last = used.last
		} else if used.first <= s.maxReserved {
			revoked = append(revoked, used)
		}
	}
	return revoked
}

// Encode returns each TableID followed by its ranges, as varints, or nil if r is empty. The format is persisted.
// Beyond maxRevokedRangeCount the lowest ranges of a table are merged, which can only cause a conflict.
func (r Revocations) Encode() (encoded []byte) {
	for _, table := range slices.Sorted(maps.Keys(r)) {
		revoked := r[table]
		kept := slices.Clone(revoked[max(len(revoked)-max(maxRevokedRangeCount/len(r), 1), 0):])
		kept[0].first = revoked[0].first
		encoded = appendRanges(codec.AppendUint(encoded, uint64(table)), kept)
	}
	return encoded
}

// DecodeRevocations is the inverse of Revocations.Encode.
func DecodeRevocations(encoded []byte) Revocations {
	revocations := Revocations{}
	for reader := codec.NewReader(encoded); reader.Len() > 0 && reader.Err() == nil; {
		table := TableID(reader.ReadUint())
		revocations[table] = readRanges(&reader)
	}
	return revocations
}
