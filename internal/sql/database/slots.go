package database

import (
	"encoding/json"
	"fmt"

	"quorate/internal/query/change"
	"quorate/internal/sql/session"
)

// SlotPrefix and a name form the key of the record that holds a change.Slot as JSON.
const SlotPrefix = "slot/"

// ListSlots returns the slots of the change feed, sorted by name.
func (r Records) ListSlots() (slots []change.Slot) {
	for _, record := range r.SelectPrefix(SlotPrefix) {
		var slot change.Slot
		if err := json.Unmarshal(record.Value, &slot); err != nil {
			panic(fmt.Sprintf("decode the record %q: %v", record.Key, err))
		}
		slots = append(slots, slot)
	}
	return slots
}

// getReplicationState implements session.PostgresConfig.GetReplicationState.
func (c *Connection) getReplicationState() (index uint64, slots []change.Slot, _ error) {
	if !c.pages.version.IsPublished() {
		return 0, nil, session.ErrUnpublishedState
	}
	records, err := c.State.ReadRecords(c.pages.version)
	return c.pages.version.Index(), records.ListSlots(), err
}
