package sqlite

import (
	"slices"

	"quorate/internal/storage/pagestore"
)

const (
	// maxTrackedPageCount bounds Reads.Pages to 2 MiB.
	maxTrackedPageCount = 1 << 19
	// costPerProgressCall weighs the instructions of a statement against its page fetches.
	costPerProgressCall = 8
)

// Reads describes what the statements since Conn.StartTracking have read.
type Reads struct {
	// Pages holds the zero-based numbers of the fetched pages of the database except page 0, possibly repeated.
	// It is incomplete if Shape has ShapeHasHiddenInput.
	Pages []uint32
	// Tables covers every field that was read from a table with a rowid, unless the statement has a trigger.
	Tables []TableRead
	// Shape is the union for the ProgramCount statements that a Script has compiled.
	Shape        Shape
	ProgramCount int
	// Cost estimates the work in units of one page fetch.
	Cost int
}

// readTracker fills a Reads.
type readTracker struct {
	Reads
	isActive bool
	// recentPages omits most repetitions from Pages.
	recentPages [64]uint32
}

// StartTracking starts a new Reads. It requires Config.TracksReads.
func (c *Conn) StartTracking() {
	const maxRetainedPageCount = 4096
	t := &c.tracker
	if cap(t.Pages) > maxRetainedPageCount {
		t.Pages = nil
	}
	*t = readTracker{Reads: Reads{Pages: t.Pages[:0], Tables: t.Tables[:0]}, isActive: true}
}

// StopTracking ends the recording. The result of GetReads stays valid until StartTracking.
func (c *Conn) StopTracking() { c.tracker.isActive = false }

// GetReads returns the reads so far.
func (c *Conn) GetReads() *Reads { return &c.tracker.Reads }

// MarkHiddenInput tells the tracking that the running statement depends on something outside the database file.
func (c *Conn) MarkHiddenInput() { c.tracker.Shape |= ShapeHasHiddenInput }

func (t *readTracker) recordRead(offset int64, length int32) {
	for number := offset / pagestore.PageSize; number*pagestore.PageSize < offset+int64(length); number++ {
		t.recordPage(uint32(number))
	}
}

// recordPage takes a zero-based page number.
func (t *readTracker) recordPage(number uint32) {
	recent := &t.recentPages[number%uint32(len(t.recentPages))]
	if *recent == number || number == 0 {
		return
	}
	if len(t.Pages) == maxTrackedPageCount {
		slices.Sort(t.Pages)
		if t.Pages = slices.Compact(t.Pages); len(t.Pages) > maxTrackedPageCount/2 {
			t.Shape, t.Pages = t.Shape|ShapeHasHiddenInput, t.Pages[:0]
		}
	}
	*recent, t.Pages = number, append(t.Pages, number)
	t.Cost++
}

// recordProgram follows the first step of an execution of s.
func (s *Statement) recordProgram() {
	c, t := s.conn, &s.conn.tracker
	if program, _ := c.getProgram(s.handle); s.facts.address != program {
		s.facts = c.analyzeProgram(s.handle)
	}
	for _, table := range s.facts.tables {
		t.Tables = addTableRead(t.Tables, table)
	}
	if t.Shape |= s.facts.shape & ShapeHasHiddenInput; !s.isInternal {
		t.Shape |= s.facts.shape
		t.ProgramCount++
	} else if s.facts.usesRows { // It may be the query of a function.
		t.Shape |= ShapeReadsOtherRows
	}
}

// installReadTracking makes total_changes() a hidden input, as readCounter does for the other counters.
func (c *Conn) installReadTracking(table functionTable) {
	wrapFunction(table, "total_changes", func(original func(_, _, _ int32)) func(_, _, _ int32) {
		return func(context, argumentCount, arguments int32) {
			c.MarkHiddenInput()
			original(context, argumentCount, arguments)
		}
	})
}

// GetDirtyPage returns, between statements, the content of the page with a zero-based number if the open
// transaction has changed it in the cache, and otherwise nil. It requires Config.UsesBufferPool.
func (c *Conn) GetDirtyPage(number uint32) []byte {
	pool := c.getDatabasePool()
	if index := pool.findBuffer(number + 1); index != noBuffer && pool.buffers[index].isPinned {
		return c.memory.slice(pool.buffers[index].handle-pool.pageBytes, pool.pageBytes)
	}
	return nil
}
