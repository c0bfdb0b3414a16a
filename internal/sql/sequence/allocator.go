package sequence

import (
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/query"
	"quorate/internal/sql/rowid"
)

// A reservation leads its counter by a margin, which doubles while it lasts for less than marginLifetime.
const (
	minMargin, maxMargin = 32, 1 << 16
	marginLifetime       = time.Second
)

var errNoEpoch = query.NewError(query.ClassUnavailable, "not executed: only the leader generates the values of sequences")

// Writer is the goroutine that executes writes, during one epoch. Its methods return once their step has committed.
type Writer interface {
	// LoadSequence passes the row with the given storage to Allocator.AddCounter.
	LoadSequence(storage uint32) error
	// StoreSequences returns once the next result of Allocator.TakeChanges has committed.
	StoreSequences() error
}

// Allocator holds the counters of the current epoch. It is safe for concurrent use.
type Allocator struct {
	hasChanges atomic.Bool

	mutex    sync.Mutex
	writer   Writer
	counters map[uint32]*counter
	changed  []*counter
	// history keeps the values of recent statements, which the writer may run several times before one takes effect.
	// A collision only leaves a gap.
	history [1024]historyEntry
}

// counter counts its changes, so that reservations do not depend on the direction of the values.
type counter struct {
	storage uint32
	writer  Writer
	State
	valueRange Range
	// The changes up to committedCount may be revealed. The next stored row covers those up to reservedCount.
	changeCount, reservedCount, committedCount uint64
	margin                                     uint64
	raiseTime                                  time.Time
	isChanged, isRaising                       bool
}

// StatementID identifies the runs of one statement.
type StatementID struct {
	Seed    [16]byte
	Ordinal int
}

type historyEntry struct {
	id  StatementID
	log rowid.Log
}

// StartEpoch forgets all counters. It must precede the first write of the epoch.
func (a *Allocator) StartEpoch(writer Writer) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.writer, a.counters, a.changed = writer, map[uint32]*counter{}, nil
	clear(a.history[:])
}

// AddCounter takes a row of the writer's newest version, and ignores it if the counter is loaded. The version of any
// other session may be from before a restore.
func (a *Allocator) AddCounter(row Row) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.counters != nil && a.counters[row.Storage] == nil {
		added := &counter{storage: row.Storage, writer: a.writer, State: row.GetSafeState()}
		if a.counters[row.Storage] = added; added.State != row.State {
			a.markChangedLocked(added)
		}
	}
}

// LoadCounter makes the writer call AddCounter. It must not be called on the writer's goroutine.
func (a *Allocator) LoadCounter(storage uint32) error {
	a.mutex.Lock()
	writer := a.writer
	a.mutex.Unlock()
	if writer == nil {
		return errNoEpoch
	}
	return writer.LoadSequence(storage)
}

// FindState returns the position of a counter, if it is loaded.
func (a *Allocator) FindState(storage uint32) (state State, isLoaded bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if c := a.counters[storage]; c != nil {
		return c.State, true
	}
	return State{}, false
}

// Change is one change of a counter. The zero value says that the counter is not loaded.
type Change struct {
	Value int64
	// IsExhausted says that the sequence has no next value.
	IsExhausted bool

	counter *counter
	count   uint64
}

// IsLoaded reports whether the counter was found.
func (c Change) IsLoaded() bool { return c.counter != nil }

// DrawValue implements nextval.
func (a *Allocator) DrawValue(storage uint32, valueRange Range) Change {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	c := a.counters[storage]
	if c == nil {
		return Change{}
	}
	isContinuous := c.valueRange == valueRange && c.IsCalled && c.countRemaining(valueRange) > 0
	if !c.Advance(valueRange) {
		return Change{IsExhausted: true, counter: c}
	}
	c.valueRange = valueRange
	return a.recordChangeLocked(c, isContinuous)
}

// SetState implements setval.
func (a *Allocator) SetState(storage uint32, state State) Change {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	c := a.counters[storage]
	if c == nil {
		return Change{}
	}
	c.State = state
	return a.recordChangeLocked(c, false)
}

// recordChangeLocked ends the reservation unless the change is the step that it has foreseen.
func (a *Allocator) recordChangeLocked(c *counter, isContinuous bool) Change {
	if !isContinuous {
		c.changeCount = c.reservedCount
	}
	c.changeCount++
	c.reservedCount = max(c.reservedCount, c.changeCount)
	a.markChangedLocked(c)
	return Change{Value: c.LastValue, counter: c, count: c.changeCount}
}

func (a *Allocator) markChangedLocked(c *counter) {
	if !c.isChanged && a.counters[c.storage] == c {
		c.isChanged, a.changed = true, append(a.changed, c)
		a.hasChanges.Store(true)
	}
}

// HasChanges reports whether TakeChanges may return a row.
func (a *Allocator) HasChanges() bool { return a.hasChanges.Load() }

// TakeChanges appends the rows that the writer must store in the batch that it is sealing.
func (a *Allocator) TakeChanges(rows []Row) []Row {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, c := range a.changed {
		row := Row{Storage: c.storage, State: c.State, ReservedValue: c.LastValue}
		if leadCount := c.reservedCount - c.changeCount; leadCount > 0 && c.IsCalled && c.valueRange.Increment != 0 {
			row.ReservedValue += int64(min(leadCount, c.countRemaining(c.valueRange))) * c.valueRange.Increment
		}
		c.isChanged, rows = false, append(rows, row)
	}
	a.changed = a.changed[:0]
	a.hasChanges.Store(false)
	return rows
}

// ProtectChange returns once no later leader can repeat change. It renews a reservation in the background when half
// of it is used, so a busy sequence rarely waits. It must not be called on the writer's goroutine.
func (a *Allocator) ProtectChange(change Change) error {
	c := change.counter
	a.mutex.Lock()
	isCovered := change.count <= c.committedCount
	if isCovered && (c.isRaising || c.changeCount+c.margin/2 <= c.committedCount) {
		a.mutex.Unlock()
		return nil
	}
	if c.changeCount+c.margin/2 >= c.reservedCount {
		now := time.Now()
		if now.Sub(c.raiseTime) < marginLifetime {
			c.margin = min(2*c.margin, maxMargin)
		} else {
			c.margin = max(c.margin/2, minMargin)
		}
		c.reservedCount, c.raiseTime = max(c.reservedCount, c.changeCount+c.margin), now
		a.markChangedLocked(c)
	}
	reservedCount := c.reservedCount
	c.isRaising = true
	a.mutex.Unlock()
	if !isCovered {
		return a.commitReservation(c, reservedCount)
	}
	go func() { _ = a.commitReservation(c, reservedCount) }() // After a failure, a later change waits for its own attempt.
	return nil
}

func (a *Allocator) commitReservation(c *counter, reservedCount uint64) error {
	err := c.writer.StoreSequences()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if c.isRaising = false; err == nil {
		c.committedCount = max(c.committedCount, reservedCount)
	}
	return err
}

func (a *Allocator) getHistoryEntry(id StatementID) *historyEntry {
	return &a.history[(int(id.Seed[0])|int(id.Seed[1])<<8+id.Ordinal)%len(a.history)]
}

// FindHistory returns the last argument of SaveHistory for id, or nil.
func (a *Allocator) FindHistory(id StatementID) rowid.Log {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if entry := a.getHistoryEntry(id); entry.id == id {
		return entry.log
	}
	return nil
}

// SaveHistory retains the values that a run of a statement has drawn, unless they need much memory.
func (a *Allocator) SaveHistory(id StatementID, log rowid.Log) {
	const maxLogBytes = 16 << 10
	if log.EstimateBytes() <= maxLogBytes {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		*a.getHistoryEntry(id) = historyEntry{id, log}
	}
}
