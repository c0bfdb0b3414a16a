package rowid

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// TableID is a hash of a table's name. It is persisted and cannot change.
type TableID uint64

// GetTableID returns the TableID of table.
func GetTableID(table string) TableID { return TableID(xxh3.HashString(table)) }

// StartEpoch forgets all reservations, and reserves the rowids up to ceilings for the transactions of earlier
// epochs. The caller releases the result once none of those can resume. It retains its arguments until then.
func (a *Allocator) StartEpoch(ceilings map[TableID]int64, revocations Revocations) (releaseInherited func()) {
	inherited := a.NewReservation()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.sequences, a.ceilings, a.revocations, a.inherited = map[string]*sequence{}, ceilings, revocations, inherited
	return func() {
		a.mutex.Lock()
		if a.inherited == inherited {
			a.ceilings, a.revocations = nil, nil
		}
		for _, s := range inherited.sequences {
			s.maxInherited = 0
		}
		a.mutex.Unlock()
		inherited.Release()
	}
}

func (a *Allocator) inheritCeilingLocked(created *sequence) {
	table := GetTableID(created.table)
	if ceiling := a.ceilings[table]; ceiling > 0 {
		created.minReserved, created.explicit = 1, slices.Clone(a.revocations[table])
		created.maxReserved, created.maxInherited, created.reservationCount, created.maxInserted = ceiling, ceiling, 1, unknownRowid
		a.inherited.sequences = append(a.inherited.sequences, created)
	}
}

// ListReservedTables returns the tables that have a reservation.
func (a *Allocator) ListReservedTables() map[TableID]bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	tables := map[TableID]bool{}
	for table := range a.ceilings {
		tables[table] = true
	}
	for _, s := range a.sequences {
		if s.reservationCount > 0 {
			tables[GetTableID(s.table)] = true
		}
	}
	return tables
}

// RestoreRowid reserves logged again for a resumed transaction, and reports whether it is certain that no other
// write has received that rowid. Unless isSameSchema is set, table may no longer be the one in which logged was
// reserved. The other parameters are those of Allocator.ChooseForWriter.
func (r *Reservation) RestoreRowid(table string, candidate, logged int64, isSameSchema bool) bool {
	r.allocator.mutex.Lock()
	defer r.allocator.mutex.Unlock()
	s := r.joinSequenceLocked(table, candidate)
	isUnused := logged <= s.maxInherited && (isSameSchema || logged >= candidate) || logged >= candidate && logged > s.maxReserved
	s.extendReservedRange(logged)
	return isUnused
}
