package statemachine

import (
	"encoding/json"
	"fmt"

	"quorate/api"
	"quorate/internal/consensus/membership"
	"quorate/internal/sql/engine"
)

const (
	historyPrefix = "history/"
	// maxHistoryCount is the number of retained changes: 5 hours at 200 replacements an hour.
	maxHistoryCount = 2000
)

// encodeHistory returns the commands that record the difference between two consecutive views.
// They depend on the log alone, so every replica stores the same history.
func encodeHistory(previous, next *membership.View) ([][]byte, error) {
	events := listEvents(previous, next)
	if len(events) == 0 {
		return nil, nil
	}
	record, err := json.Marshal(events)
	return [][]byte{
		engine.EncodePutRecord(fmt.Sprintf("%s%020d", historyPrefix, next.Index), record),
		engine.EncodeTrimRecords(historyPrefix, maxHistoryCount),
	}, err
}

// ListHistory returns the retained membership events, oldest first.
func (m *Machine) ListHistory() ([]api.MembershipEvent, error) {
	var history []api.MembershipEvent
	for _, record := range m.Engine.ListRecords(historyPrefix) {
		var events []api.MembershipEvent
		if err := json.Unmarshal(record.Value, &events); err != nil {
			return nil, fmt.Errorf("decode record %q: %w", record.Key, err)
		}
		history = append(history, events...)
	}
	return history, nil
}

func listEvents(previous, next *membership.View) (events []api.MembershipEvent) {
	addEvent := func(action string, nodeID membership.NodeID, before, after *membership.Member) {
		event := api.MembershipEvent{
			Index: next.Index, Time: next.ChangedAt.UTC(), NodeID: string(nodeID), Action: action, Reason: next.Reason,
		}
		if after != nil {
			event.Incarnation = after.Incarnation.String()
		}
		if before != nil && (after == nil || before.Incarnation != after.Incarnation) {
			event.PreviousIncarnation = before.Incarnation.String()
		}
		events = append(events, event)
	}
	for _, after := range next.Members {
		before := previous.Members.FindMember(after.NodeID)
		if action := classifyChange(before, after); action != "" {
			addEvent(action, after.NodeID, before, &after)
		}
	}
	for _, before := range previous.Members {
		if next.Members.FindMember(before.NodeID) == nil {
			addEvent("removed", before.NodeID, &before, nil)
		}
	}
	for _, nodeID := range previous.Removed {
		if !next.IsRemoved(nodeID) {
			addEvent("readmitted", nodeID, nil, nil)
		}
	}
	if previous.Index > 0 && previous.TargetVoterCount != next.TargetVoterCount {
		addEvent("resized", "", nil, nil)
	}
	return events
}

// classifyChange returns the action that turns the row before, which may be nil, into after.
func classifyChange(before *membership.Member, after membership.Member) string {
	switch {
	case before == nil:
		return "added"
	case before.Incarnation != after.Incarnation:
		return "replaced"
	case before.Role != after.Role && after.Role == membership.RoleVoter:
		return "promoted"
	case before.Role != after.Role:
		return "demoted"
	case before.Addresses != after.Addresses:
		return "moved"
	}
	return ""
}
