package rowvm

import (
	"quorate/internal/query"
	"quorate/internal/sql/btree"
)

// A sorter is a transient index whose entries have their ordinals as rowids, so equal keys keep their order.

func runSorterInsert(e *execution, i *instruction) error {
	c := &e.cursors[i.p1]
	c.sequenceCount++
	return c.putEntry(entry{rowid: c.sequenceCount, record: e.registers[i.p2].Bytes()})
}

// runSorterData also gives the record to the cursor P3, which OpenPseudo has opened on register P2.
func runSorterData(e *execution, i *instruction) error {
	c := &e.cursors[i.p1]
	e.registers[i.p2] = query.NewBlob(c.current.record)
	e.cursors[i.p3].setPosition(c.current)
	return refuseIf(!c.hasRow)
}

func runResetSorter(e *execution, i *instruction) error {
	e.emptyTransientTree(&e.cursors[i.p1])
	return nil
}

func runCompare(e *execution, i *instruction) error {
	e.keyRecord = btree.AppendRecord(e.keyRecord[:0], e.registers[i.p1:][:i.p3])
	leftBytes := len(e.keyRecord)
	e.keyRecord = btree.AppendRecord(e.keyRecord, e.registers[i.p2:][:i.p3])
	e.comparison = i.order[:i.p3].compareRecords(e.keyRecord[:leftBytes], e.keyRecord[leftBytes:])
	return nil
}

func runJump(e *execution, i *instruction) error {
	e.next = [...]int32{i.p1, i.p2, i.p3}[1+min(max(e.comparison, -1), 1)]
	return nil
}
