package rowid

import "testing"

const table = "item"

// reserveRowids returns an Allocator in which the rowids from 1 to rowCount are reserved.
func reserveRowids(rowCount int) *Allocator {
	allocator := NewAllocator(func() uint64 { return 1 })
	reservation := allocator.NewReservation()
	for range rowCount {
		reservation.ChooseForTransaction(table, 1, 0)
	}
	return allocator
}

func startNextEpoch(t *testing.T, allocator *Allocator) {
	t.Helper()
	if !allocator.HasNewRevocations() {
		t.Fatal("HasNewRevocations = false, expected true")
	}
	ceilings := map[TableID]int64{GetTableID(table): 10000}
	allocator.StartEpoch(ceilings, DecodeRevocations(allocator.TakeRevocations(ceilings).Encode()))
}

func TestNextEpochRefusesEveryExplicitRowidBeyondTheRangeLimit(t *testing.T) {
	const rowCount = 4 * maxRevokedRangeCount
	allocator := reserveRowids(rowCount)
	for rowid := int64(1); rowid < rowCount; rowid += 2 {
		allocator.RecordExplicitRowids(WriteID{1}, table, rowid, rowid, 1)
	}
	startNextEpoch(t, allocator)
	for rowid := int64(1); rowid < rowCount; rowid += 2 {
		if allocator.ChooseForWriter(WriteID{2}, table, rowCount, rowid, 2) == rowid {
			t.Fatalf("rowid %d was generated again", rowid)
		}
	}
	if actual := allocator.ChooseForWriter(WriteID{3}, table, rowCount, rowCount, 2); actual != rowCount {
		t.Fatalf("rowid = %d, expected %d", actual, rowCount)
	}
}

func TestNextEpochRefusesRowidsThatAnAdvancedSequenceRevoked(t *testing.T) {
	allocator := reserveRowids(1)
	allocator.ChooseForWriter(WriteID{1}, table, 100, 0, 1)
	startNextEpoch(t, allocator)
	if allocator.ChooseForWriter(WriteID{2}, table, 101, 1, 2) == 1 {
		t.Fatal("rowid 1 was generated again")
	}
}
