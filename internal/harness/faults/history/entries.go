package history

import (
	"fmt"
	"math/big"
	"strings"
)

// Entry is a row with a generated ID, whose trigger appended Value to a list and added an audit row.
type Entry struct {
	ID, AuditCount int64
	Value          string
}

// EntryChecker checks the generated IDs of successive histories on one table. The zero value is ready.
type EntryChecker struct {
	usedIDs big.Int // One bit for each ID.
}

// CheckEntries returns an error unless entries has exactly one row for each element of finalLists, with
// the ID that its client received, if any, and with no ID that an earlier entry had.
func (c *EntryChecker) CheckEntries(entries []Entry, receivedIDs map[string]int64, finalLists map[int64]string) error {
	unmatched := map[string]bool{}
	for _, list := range finalLists {
		for value := range strings.FieldsSeq(list) {
			unmatched[value] = true
		}
	}
	for _, entry := range entries {
		switch receivedID, wasReceived := receivedIDs[entry.Value]; {
		case !unmatched[entry.Value] || entry.AuditCount != 1:
			return fmt.Errorf("%w: entry %+v does not have exactly one list element and one audit row", ErrViolation, entry)
		case wasReceived && receivedID != entry.ID:
			return fmt.Errorf("%w: the client of entry %+v received the ID %d", ErrViolation, entry, receivedID)
		case entry.ID < 1 || c.usedIDs.Bit(int(entry.ID)) == 1:
			return fmt.Errorf("%w: the ID of entry %+v is not positive or was generated twice", ErrViolation, entry)
		}
		delete(unmatched, entry.Value)
		c.usedIDs.SetBit(&c.usedIDs, int(entry.ID), 1)
	}
	if len(unmatched) > 0 {
		return fmt.Errorf("%w: the list elements %v have no entry", ErrViolation, unmatched)
	}
	return nil
}
