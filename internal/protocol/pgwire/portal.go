package pgwire

import (
	"strings"

	"quorate/internal/platform/memory"
	"quorate/internal/protocol/pgwire/wire"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

const (
	maxPortalCount        = 256
	maxRetainedArenaBytes = 4 << 10
)

// binding is a statement with the undecoded content of a valid Bind message.
type binding struct {
	*statement
	parameterFormats, resultFormats wire.Formats
	parameterData                   []byte
}

type portalState uint8

const (
	portalClosed portalState = iota
	portalReady
	// portalQueued means that an execution with a row limit is in the queue.
	portalQueued
	// portalSuspended means that the portal has a cursor.
	portalSuspended
	portalDone
	portalFailed
)

type portal struct {
	binding
	state     portalState
	cursor    *cursor
	sequence  uint64 // The order of creation, for a named portal.
	byteCount int    // The share of portalTable.byteCount.
	// tag is the Outcome.Tag of the cursor's statement, once that has ended.
	tag string
	// isHoldable marks a cursor WITH HOLD, and isHeld one whose transaction has committed.
	isHoldable, isHeld bool
}

// portalTable holds the portals of the current transaction.
type portalTable struct {
	// unnamed is reused from one Bind to the next unless a queued execution refers to it.
	unnamed *portal
	// arena holds the Bind messages of the unnamed portal and of its queued executions.
	arena        []byte
	byName       map[string]*portal
	byteCount    int
	lastSequence uint64
	reservation  memory.Reservation
	// undescribed is the portal of a Describe message that the next message, an Execute, answers.
	undescribed *portal
}

// getRetainedBytes returns the memory that the portals keep between requests.
func (t *portalTable) getRetainedBytes() int64 {
	return int64(t.byteCount + max(0, cap(t.arena)-maxUnreservedBytes))
}

func (t *portalTable) findPortal(name string) *portal {
	if name != "" {
		return t.byName[name]
	}
	if t.unnamed != nil && t.unnamed.state != portalClosed {
		return t.unnamed
	}
	return nil
}

func (t *portalTable) getPortal(name string) (*portal, error) {
	if found := t.findPortal(name); found != nil {
		return found, nil
	}
	return nil, sqlstate.NewError(sqlstate.InvalidCursorName, "portal %.64q does not exist", name)
}

// retainBindData copies the fields of a Bind message to memory that lives as long as the portal.
func (c *connection) retainBindData(portalName string, data []byte) []byte {
	if portalName != "" {
		return append([]byte{}, data...)
	}
	c.closePortal("")
	if c.queue.isEmpty() {
		c.portals.arena = c.portals.arena[:0]
	}
	c.portals.arena = append(c.portals.arena, data...)
	return c.portals.arena[len(c.portals.arena)-len(data):]
}

func (t *portalTable) addPortal(name string, bound *binding, byteCount int) error {
	switch {
	case name == "":
		if t.unnamed == nil {
			t.unnamed = &portal{}
		}
		t.unnamed.binding, t.unnamed.state = *bound, portalReady
		return nil
	case t.byName[name] != nil:
		return sqlstate.NewError(sqlstate.DuplicateCursor, "portal %.64q already exists", name)
	case len(t.byName) >= maxPortalCount || t.byteCount+byteCount > query.MaxRequestBytes:
		return sqlstate.NewError(sqlstate.ProgramLimitExceeded, "portal %.64q exceeds the limit of %d portals or %d bytes per connection",
			name, maxPortalCount, query.MaxRequestBytes)
	case !t.reservation.RaiseTo(t.getRetainedBytes() + int64(byteCount)):
		return wire.ErrMemoryExhausted
	case t.byName == nil:
		t.byName = map[string]*portal{}
	}
	t.lastSequence++
	t.byName[strings.Clone(name)] = &portal{binding: *bound, state: portalReady, sequence: t.lastSequence, byteCount: byteCount}
	t.byteCount += byteCount
	return nil
}

// closePortal does nothing if the portal does not exist.
func (c *connection) closePortal(name string) {
	closed := c.portals.findPortal(name)
	if closed == nil {
		return
	}
	if name != "" {
		delete(c.portals.byName, name)
	} else if closed.state == portalQueued && !c.queue.isEmpty() {
		c.portals.unnamed = nil
	}
	closed.closeCursor(portalClosed)
	c.portals.byteCount -= closed.byteCount
	*closed = portal{}
}

// closePortalsAfter closes the named portals whose sequence number exceeds sequence.
func (c *connection) closePortalsAfter(sequence uint64) {
	for name, candidate := range c.portals.byName {
		if candidate.sequence > sequence {
			c.closePortal(name)
		}
	}
}

// closeTransactionPortals closes the portals that end with the current transaction.
func (c *connection) closeTransactionPortals(isCommitted bool) {
	c.closePortal("")
	for name, candidate := range c.portals.byName {
		if !candidate.isHeld && (!candidate.isHoldable || !isCommitted) {
			c.closePortal(name)
		}
	}
	if len(c.portals.byName) == 0 {
		c.portals.byName = nil
	}
	if cap(c.portals.arena) > maxRetainedArenaBytes {
		c.portals.arena = nil
	}
	c.portals.reservation.Resize(c.portals.getRetainedBytes())
}
