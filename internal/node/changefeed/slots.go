package changefeed

import (
	"bytes"
	"context"
	"encoding/json"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"

	"quorate/api"
	"quorate/internal/query"
	"quorate/internal/query/change"
	"quorate/internal/sql/database"
	"quorate/internal/sql/feed"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/storage/changeset"
)

const (
	// These limits keep the slots within a third of database.MaxRecordBytes.
	maxSlotCount, maxSlotBytes = 64, 16 << 10
)

// slotNamePattern is PostgreSQL's rule.
var slotNamePattern = regexp.MustCompile(`^[a-z0-9_]{1,63}$`)

// slotCache returns the same slice for as long as the slots are the same.
type slotCache struct {
	records database.Records
	slots   []change.Slot
}

func (c *slotCache) decodeSlots(records database.Records) []change.Slot {
	records = records.SelectPrefix(database.SlotPrefix)
	if !slices.EqualFunc(records, c.records, func(left, right database.Record) bool { return bytes.Equal(left.Value, right.Value) }) {
		c.records, c.slots = records, records.ListSlots()
	}
	return c.slots
}

func findSlot(records database.Records, name string) (change.Slot, error) {
	for _, slot := range records.SelectPrefix(database.SlotPrefix + name).ListSlots() {
		if slot.Name == name {
			return slot, nil
		}
	}
	return change.Slot{}, query.NewSQLError(sqlstate.UndefinedObject, "replication slot %.100q does not exist", name)
}

func (s *Service) getRecords() database.Records { return s.config.Machine.Database.Catalog().Records }

// getFloorIndex returns the last index that no slot needs.
func (s *Service) getFloorIndex() (floorIndex uint64, isKnown bool) {
	pendingIndex, catalog := s.capture.getPendingIndex(), s.config.Machine.Database.Catalog()
	floorIndex = pendingIndex // A restart applies older records first, which can lack a slot that later changes are kept for.
	for _, slot := range catalog.Records.ListSlots() {
		floorIndex = min(floorIndex, slot.GetFloorIndex())
	}
	return floorIndex, catalog.IsLoaded
}

// slotChange creates, advances or drops a slot. Peers exchange it as JSON. Repeating one changes nothing.
type slotChange struct {
	change.Slot
	IsCreation, IsRemoval, SetsTimeline bool
}

func (c *slotChange) applyTo(records database.Records) (database.Records, change.Slot, error) {
	stored, err := findSlot(records, c.Name)
	switch exists := err == nil; {
	case c.IsRemoval && stored.ID != c.ID:
		return records, stored, nil
	case c.IsRemoval:
		return records.WithValue(database.SlotPrefix+c.Name, nil), stored, nil
	case c.IsCreation && stored.ID != c.ID && stored.ConfirmedIndex > 0:
		return nil, stored, query.NewSQLError(sqlstate.DuplicateObject, "replication slot %q already exists", c.Name)
	case c.IsCreation && !exists && len(records.SelectPrefix(database.SlotPrefix)) >= maxSlotCount:
		return nil, stored, query.NewError(query.ClassLimit, "a cluster has at most %d slots", maxSlotCount)
	case c.IsCreation && stored.ID != c.ID: // It replaces an interrupted creation.
		stored = c.Slot
	case stored.ID != c.ID:
		return nil, stored, NewPositionError("slot %s has been dropped", c.Name)
	}
	stored.ConfirmedIndex, stored.ScannedIndex = max(stored.ConfirmedIndex, c.ConfirmedIndex), max(stored.ScannedIndex, c.ScannedIndex)
	if c.SetsTimeline {
		stored.Timeline = c.Timeline
	}
	encoded, err := json.Marshal(stored)
	if len(encoded) > maxSlotBytes {
		err = query.NewError(query.ClassLimit, "the names of a slot's tables exceed %d bytes; select all tables instead", maxSlotBytes)
	}
	return records.WithValue(database.SlotPrefix+c.Name, encoded), stored, err
}

// applySlotChange runs on the leader. A refusal commits too, because it depends on records that may be uncommitted.
func (s *Service) applySlotChange(ctx context.Context, request slotChange) (result change.Slot, refusal error) {
	if s.config.Machine.GetClusterVersion() < changeset.Format060 {
		return result, query.NewSQLError(sqlstate.FeatureNotSupported, "the change feed needs release 0.6.0 on every member")
	}
	_, err := s.config.Machine.Writer.UpdateRecords(context.WithoutCancel(ctx), func(records database.Records) (changed database.Records) {
		if changed, result, refusal = request.applyTo(records); refusal != nil {
			return records
		}
		return changed
	})
	if err == nil && refusal == nil && request.IsCreation {
		// A node that applies many entries at once, as after a restart, publishes at this one. It so sees the slot before its changes.
		_, err = s.config.Machine.Writer.RequestVerification(context.WithoutCancel(ctx))
	}
	if err != nil {
		return change.Slot{}, err
	}
	return result, refusal
}

// CreateSlot implements service.Changes. The first write makes the nodes decode the slot's tables from some later changeset on. This
// node then certainly does, so the second write can start the slot at its applied index.
func (s *Service) CreateSlot(ctx context.Context, slot change.Slot) (change.Slot, error) {
	if !slotNamePattern.MatchString(slot.Name) {
		return slot, query.NewSQLError(sqlstate.InvalidName, "replication slot name %.100q must have 1 to 63 lower-case letters, digits or underscores", slot.Name)
	}
	s.streamCount.Add(1)
	defer s.streamCount.Add(-1)
	if err := s.checkSelection(ctx, &slot); err != nil {
		return slot, err
	}
	slot.ID = 1 + rand.Uint64N(math.MaxUint64)
	if _, err := s.calls.changeSlot(ctx, slotChange{Slot: slot, IsCreation: true}); err != nil {
		return slot, err
	}
	if err := s.config.WaitForLeaderState(ctx); err != nil {
		return slot, err
	}
	slot.ConfirmedIndex = s.config.Machine.Database.MaxPublishedIndex()
	slot.Timeline = s.getView().GetTimeline().ID
	return s.calls.changeSlot(ctx, slotChange{Slot: slot, SetsTimeline: true})
}

// checkSelection refuses a name that selects nothing, since that is more likely a mistake than a future table.
func (s *Service) checkSelection(ctx context.Context, slot *change.Slot) error {
	if err := s.config.WaitForLeaderState(ctx); err != nil {
		return err
	}
	version, err := s.config.Machine.Database.AcquireLatest()
	if err != nil {
		return err
	}
	defer version.Release()
	tables, err := feed.ListTables(s.config.Machine.Database, version, slot)
	for _, name := range slot.Tables {
		single := change.Slot{Database: slot.Database, Tables: []string{name}}
		if err == nil && !slices.ContainsFunc(tables, single.Selects) {
			err = query.NewSQLError(sqlstate.UndefinedTable, "database %s has no table %.100q that stores its rows", slot.Database, name)
		}
	}
	return err
}

// FindSlot implements service.Changes.
func (s *Service) FindSlot(ctx context.Context, name string) (change.Slot, error) {
	if err := s.config.WaitForLeaderState(ctx); err != nil {
		return change.Slot{}, err
	}
	return findSlot(s.getRecords(), name)
}

// DropSlot implements service.Changes.
func (s *Service) DropSlot(ctx context.Context, name string) error {
	slot, err := s.FindSlot(ctx, name)
	if err == nil {
		_, err = s.calls.changeSlot(ctx, slotChange{Slot: slot, IsRemoval: true})
	}
	return err
}

// ConfirmSlot implements service.Changes.
func (s *Service) ConfirmSlot(ctx context.Context, name string, position change.Position) error {
	slot, err := s.FindSlot(ctx, name)
	if err == nil {
		err = s.checkPosition(&slot, position)
	}
	if err == nil && position.Index > slot.ConfirmedIndex {
		_, err = s.calls.changeSlot(ctx, slotChange{Slot: change.Slot{Name: name, ID: slot.ID, ConfirmedIndex: position.Index}})
	}
	return err
}

// NewPositionError tells a consumer that it cannot continue from its position.
func NewPositionError(format string, arguments ...any) error {
	return query.NewSQLError(sqlstate.ObjectNotInPrerequisiteState, format, arguments...).WithReason(query.ReasonPositionLost).WithHint("Start again from a snapshot.")
}

// checkPosition follows WaitForLeaderState.
func (s *Service) checkPosition(slot *change.Slot, position change.Position) error {
	switch {
	case position.SlotID != slot.ID:
		return NewPositionError("position %s belongs to another slot than %s, or to an earlier slot of that name", position, slot.Name)
	case position.Index > s.config.Machine.Database.MaxPublishedIndex() || !s.getView().IncludesPosition(position.Timeline, position.Index):
		return NewPositionError("position %s belongs to a history that this cluster has lost in a recovery or a restore of old disks", position)
	}
	return nil
}

// ListSlots implements service.Changes.
func (s *Service) ListSlots(ctx context.Context) (listed []api.Slot, _ error) {
	if err := s.config.WaitForLeaderState(ctx); err != nil {
		return nil, err
	}
	slots := s.getRecords().ListSlots()
	if len(slots) == 0 {
		return nil, nil
	}
	members := append(s.collectCoverage(ctx), s.getCoverage())
	for _, slot := range slots {
		described := api.Slot{
			Name: slot.Name, Database: slot.Database, Tables: slot.Tables, Consumer: slot.Consumer, Plugin: slot.Plugin,
			Position: s.GetPosition(&slot, slot.ConfirmedIndex).String(),
		}
		index := slot.GetFloorIndex()
		for source, segment := members.findSource(index); source != nil; source, segment = members.findSource(index) {
			index, described.BacklogBytes = segment.Last, described.BacklogBytes+segment.SizeBytes
		}
		described.IsLost = members.isLost(index)
		listed = append(listed, described)
	}
	return listed, nil
}
