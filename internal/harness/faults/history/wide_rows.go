package history

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
)

const (
	// WideRowOwnerCount clients own the rows in rotation, so that they share each page.
	WideRowOwnerCount = 3
	// WideRowsPerOwner makes the table about 3 MiB.
	WideRowsPerOwner = 1024
	payloadSize      = 1000
)

// WideRow is a counter beside a constant payload. An increment changes a few bytes of its page.
type WideRow struct {
	ID, Counter int64
	Payload     []byte
}

// BuildPayload returns the incompressible payload of the row with rowID.
func BuildPayload(rowID int64) []byte {
	random := rand.NewPCG(uint64(rowID), 0)
	payload := make([]byte, 0, payloadSize)
	for len(payload) < payloadSize {
		payload = binary.LittleEndian.AppendUint64(payload, random.Uint64())
	}
	return payload
}

// WideRowModel is the exact state of the rows of one owner, which is their only writer and resolves
// each write before its next call.
type WideRowModel struct {
	Owner    int
	counters [WideRowsPerOwner]int64
}

// ComputeRowID returns the ID of the owner's row at index.
func (m *WideRowModel) ComputeRowID(index int) int64 { return int64(index*WideRowOwnerCount + m.Owner) }

// RecordIncrement checks the counter that an acknowledged increment of the row at index returned.
// If incrementsAllRows is set, the same transaction then incremented every row of the owner.
func (m *WideRowModel) RecordIncrement(index int, counter int64, incrementsAllRows bool) error {
	if m.counters[index]++; counter != m.counters[index] {
		return fmt.Errorf("%w: increment of wide row %d returned %d, expected %d", ErrViolation, m.ComputeRowID(index), counter, m.counters[index])
	}
	if incrementsAllRows {
		for rowIndex := range m.counters {
			m.counters[rowIndex]++
		}
	}
	return nil
}

// CheckScan checks every byte of a read of rowCount rows from firstIndex.
func (m *WideRowModel) CheckScan(firstIndex, rowCount int, rows []WideRow) error {
	if len(rows) != rowCount {
		return fmt.Errorf("%w: scan from wide row %d returned %d rows, expected %d", ErrViolation, m.ComputeRowID(firstIndex), len(rows), rowCount)
	}
	for offset, row := range rows {
		expectedID, expectedCounter := m.ComputeRowID(firstIndex+offset), m.counters[firstIndex+offset]
		if row.ID != expectedID || row.Counter != expectedCounter {
			return fmt.Errorf("%w: scan returned wide row %d with counter %d, expected row %d with counter %d",
				ErrViolation, row.ID, row.Counter, expectedID, expectedCounter)
		}
		if !bytes.Equal(row.Payload, BuildPayload(row.ID)) {
			return fmt.Errorf("%w: the payload of wide row %d changed to %x", ErrViolation, row.ID, row.Payload)
		}
	}
	return nil
}
