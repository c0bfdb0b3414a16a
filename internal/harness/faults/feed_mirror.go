package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"time"

	"quorate/api"
	"quorate/client"
	"quorate/internal/harness/faults/history"
)

const (
	mirrorSlot = "mirror"
	// maxStreamDuration moves the consumer between the nodes, so that it reads what each has decoded or copied.
	maxStreamDuration = 3 * time.Second
)

// mirroredColumns has one column for each mirrored table, beside id.
var mirroredColumns = map[string]string{"accounts": "value", "counters": "stamp", registerTable: "value", listTable: "value", "invoices": "epoch"}

type mirrorKey struct{ table, id string }

// feedMirror is a consumer of the change feed that stores each batch together with its position.
type feedMirror struct {
	rows map[mirrorKey]string
	// pending has the changes of the open batch. A deleted row has nil.
	pending      map[mirrorKey]*string
	balanceTotal int64
	position     string
}

func formatMirroredRow(table string, row map[string]any) (mirrorKey, string) {
	if value := row[mirroredColumns[table]]; value != nil {
		return mirrorKey{table, fmt.Sprint(row["id"])}, fmt.Sprint(value)
	}
	return mirrorKey{table, fmt.Sprint(row["id"])}, ""
}

func (m *feedMirror) findRow(key mirrorKey) *string {
	if value, isPending := m.pending[key]; isPending {
		return value
	} else if stored, exists := m.rows[key]; exists {
		return &stored
	}
	return nil
}

// applyChange reports a change that is repeated, or that follows an omitted one, and a batch that is part of a transfer.
func (m *feedMirror) applyChange(change *client.Change) error {
	switch change.Type {
	case api.ChangeBegin:
		m.pending, m.balanceTotal = map[mirrorKey]*string{}, 0
	case api.ChangeCommit:
		if m.balanceTotal != 0 {
			return fmt.Errorf("%w: the feed's batch at %s changes the sum of the balances by %d", history.ErrViolation, change.Position, m.balanceTotal)
		}
		for key, value := range m.pending {
			if delete(m.rows, key); value != nil {
				m.rows[key] = *value
			}
		}
		m.position = change.Position
	case api.ChangeTruncate, api.ChangeDrop:
		for key := range m.rows {
			if key.table == change.Table {
				m.pending[key] = nil
			}
		}
	}
	if change.Old != nil {
		key, value := formatMirroredRow(change.Table, change.Old)
		if stored := m.findRow(key); stored == nil || *stored != value {
			return fmt.Errorf("%w: after position %s the feed changes a row that the mirror lacks: %s", history.ErrViolation, m.position, change.Line)
		}
		m.pending[key] = nil
	}
	if change.New != nil {
		key, value := formatMirroredRow(change.Table, change.New)
		if m.findRow(key) != nil {
			return fmt.Errorf("%w: after position %s the feed inserts an existing row: %s", history.ErrViolation, m.position, change.Line)
		}
		m.pending[key] = &value
	}
	if change.Table == "accounts" {
		oldBalance, _ := change.Old["value"].(int64)
		newBalance, _ := change.New["value"].(int64)
		m.balanceTotal += newBalance - oldBalance
	}
	return nil
}

// followFeed reads from one node for a while. Only a violation is an error, and a refused position is one.
func (t *trial) followFeed(ctx context.Context, maxDuration time.Duration) error {
	var violation error
	err := t.callAnyNode(ctx, func(ctx context.Context, nodeClient *client.Client) error {
		ctx, cancel := context.WithTimeout(ctx, maxDuration)
		defer cancel()
		return nodeClient.FollowChanges(ctx, client.FeedOptions{Slot: mirrorSlot, After: t.mirror.position, HasSnapshot: true}, func(change *client.Change) error {
			if violation = t.mirror.applyChange(change); change.Type == api.ChangeCommit {
				t.counters.addCount("checks/feed-batches", 1)
			}
			return violation
		})
	})
	if failure, _ := errors.AsType[*client.Error](err); failure != nil && failure.Reason == api.ReasonPositionLost {
		return fmt.Errorf("%w: the feed refuses position %s: %w", history.ErrViolation, t.mirror.position, err)
	}
	return violation
}

func (t *trial) createMirrorSlot(ctx context.Context) error {
	t.mirror.rows = map[mirrorKey]string{}
	slot := api.Slot{Name: mirrorSlot}
	for table := range mirroredColumns {
		slot.Tables = append(slot.Tables, table)
	}
	return t.retryAdministration(ctx, func(ctx context.Context, nodeClient *client.Client) error {
		_, err := nodeClient.CreateSlot(ctx, slot)
		if failure, _ := errors.AsType[*client.Error](err); failure != nil && strings.Contains(failure.Message, "already exists") {
			return nil
		}
		return err
	})
}

func (t *trial) maintainMirror(ctx context.Context) (err error) {
	for ; err == nil && ctx.Err() == nil && !t.isStopping.Load(); time.Sleep(rand.N(maxStreamDuration / 3)) {
		err = t.followFeed(ctx, maxStreamDuration)
	}
	return err
}

// checkFinalMirror runs after the last write. A mirror that never becomes equal exceeds the recovery timeout.
func (t *trial) checkFinalMirror(ctx context.Context) error {
	expected := map[mirrorKey]string{}
	for table, column := range mirroredColumns {
		values, err := t.runUntilAcknowledged(ctx, []client.Statement{{SQL: "SELECT coalesce(group_concat(id || '=' || coalesce(" + column + ", ''), char(10)), '') FROM " + table}})
		if err != nil {
			return err
		}
		for line := range strings.Lines(values[0]) {
			id, value, _ := strings.Cut(strings.TrimSuffix(line, "\n"), "=")
			expected[mirrorKey{table, id}] = value
		}
	}
	for !maps.Equal(t.mirror.rows, expected) {
		if ctx.Err() != nil {
			return fmt.Errorf("the feed's mirror has %d rows at position %s, which differ from the %d in the tables", len(t.mirror.rows), t.mirror.position, len(expected))
		} else if err := t.followFeed(ctx, maxStreamDuration/3); err != nil {
			return err
		}
	}
	return nil
}
