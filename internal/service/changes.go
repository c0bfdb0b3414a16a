package service

import (
	"context"

	"quorate/api"
	"quorate/internal/query/change"
)

// Changes is the change feed. Every member serves every slot.
type Changes interface {
	// CreateSlot takes a slot without an ID or indexes, and returns it once it receives changes. It fails with SQLSTATE 42710 if the name is in use.
	CreateSlot(ctx context.Context, slot change.Slot) (change.Slot, error)
	// DropSlot and FindSlot fail with SQLSTATE 42704 if no slot has the name.
	DropSlot(ctx context.Context, name string) error
	FindSlot(ctx context.Context, name string) (change.Slot, error)
	ListSlots(ctx context.Context) ([]api.Slot, error)
	// ConfirmSlot lets the cluster discard the changes up to position. An earlier position than before has no effect.
	ConfirmSlot(ctx context.Context, name string, position change.Position) error
	// GetPosition returns the position of a committed index.
	GetPosition(slot *change.Slot, index uint64) change.Position
	// OpenChanges checks the start of a stream. The caller must call Run on the result.
	OpenChanges(ctx context.Context, request ChangeRequest) (ChangeStream, error)
}

// ChangeRequest selects the start of a stream. By default that is the slot's confirmed position.
type ChangeRequest struct {
	SlotName string
	// After is the position of the last batch that the consumer has, if it is not zero.
	After change.Position
	// AfterIndex replaces After for change.PluginPostgres, whose positions are plain numbers. The confirmed position wins if it is later.
	AfterIndex uint64
	// Publications, unless it is nil, limits the events to those that one of these publications includes.
	Publications []string
	// HasSnapshot starts with one batch that holds the current rows.
	HasSnapshot bool
}

// ChangeStream is the feed of one slot from one position.
type ChangeStream interface {
	Slot() change.Slot
	// Run passes the slot's events to handle until ctx ends or an error occurs. It sends change.KindProgress whenever no further batch is
	// ready, and several times a second in any case, also inside a batch.
	Run(ctx context.Context, handle change.Handler) error
	// ReportStored confirms index in the background, at the latest when Run returns. Any goroutine may call it.
	ReportStored(index uint64)
}
