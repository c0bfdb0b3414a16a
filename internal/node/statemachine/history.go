package statemachine

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"quorate/api"
	"quorate/internal/consensus/membership"
	"quorate/internal/platform/timeutil"
	"quorate/internal/sql/database"
)

const (
	historyPrefix = "history/"
	// maxHistoryCount is the number of retained changes: 5 hours at 200 replacements an hour.
	maxHistoryCount = 2000
	// The leader moves changes from the metadata to the records once it has minRecordedCount of them.
	minRecordedCount  = 16
	recordingInterval = time.Second
)

// recordView makes the encoded view current and adds its events to the history. Only the leader may
// change a page, so each node keeps recent events in its metadata until the records hold them.
func (d *localDatabase) recordView(encoded []byte) error {
	view, err := membership.DecodeView(encoded)
	if err != nil {
		return err
	}
	current, records := &d.position, d.machine.Database.Catalog().Records
	current.history = slices.DeleteFunc(current.history, func(recent database.Record) bool { return isRecorded(records, recent) })
	if events := listEvents(current.view, view); len(events) > 0 {
		value, err := json.Marshal(events)
		if err != nil {
			return err
		}
		key := fmt.Sprintf("%s%020d", historyPrefix, view.Index)
		// A recovery reuses the last index, which can have the events of a view or of an earlier recovery.
		key += strings.Repeat("+", len(records.SelectPrefix(key))+len(current.history.SelectPrefix(key)))
		current.history = current.history.WithValue(key, value).WithNewest(historyPrefix, maxHistoryCount/4)
	}
	d.raiseClusterVersion(view.InitialClusterVersion)
	current.view, current.View = view, bytes.Clone(encoded)
	return nil
}

func isRecorded(records database.Records, recent database.Record) bool {
	_, found := records.FindValue(recent.Key)
	return found
}

// readHistory returns the changes that the records hold, and the later ones.
func (m *Machine) readHistory() (recorded, unrecorded database.Records, err error) {
	version := m.Store.Acquire()
	defer version.Release()
	published, err := decodePosition(version.Description())
	recorded = m.Database.Catalog().Records.SelectPrefix(historyPrefix)
	return recorded, slices.DeleteFunc(published.history, func(recent database.Record) bool { return isRecorded(recorded, recent) }), err
}

func (m *Machine) runHistoryRecorder(ctx context.Context) {
	for timeutil.Sleep(ctx, recordingInterval) {
		_, unrecorded, _ := m.readHistory() // ListHistory reports the error.
		if len(unrecorded) < minRecordedCount {
			continue
		}
		// It fails unless the node leads.
		_, _ = m.Writer.UpdateRecords(ctx, func(records database.Records) database.Records {
			for _, recent := range unrecorded {
				records = records.WithValue(recent.Key, recent.Value)
			}
			return records.WithNewest(historyPrefix, maxHistoryCount)
		})
	}
}

// ListHistory returns the retained membership events, oldest first.
func (m *Machine) ListHistory() ([]api.MembershipEvent, error) {
	var history []api.MembershipEvent
	recorded, unrecorded, err := m.readHistory()
	for _, record := range slices.Concat(recorded, unrecorded) {
		var events []api.MembershipEvent
		if err := json.Unmarshal(record.Value, &events); err != nil {
			return nil, fmt.Errorf("decode record %q: %w", record.Key, err)
		}
		history = append(history, events...)
	}
	return history, err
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
	stillRemoved := slices.Sorted(slices.Values(next.Removed))
	for _, nodeID := range previous.Removed {
		if _, found := slices.BinarySearch(stillRemoved, nodeID); !found {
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
