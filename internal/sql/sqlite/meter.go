package sqlite

import (
	"math"

	"quorate/internal/sql/query"
	"quorate/internal/storage/pagestore"
)

// One unit of work is one instruction of SQLite's virtual machine. The other costs approximate the
// same CPU time. They decide which writes fail, so changing one changes the meaning of the log.
const (
	// PollInterval is the work between two calls of Host.Poll.
	PollInterval = 4096

	stepsPerProgressCall   = 256
	workPerPageAccess      = 4
	fileBytesPerWork       = 64
	allocatedBytesPerWork  = 32
	argumentBytesPerWork   = 16
	comparedBytesPerWork   = 256
	searchBytePairsPerWork = 64
	memberPairsPerWork     = 2
	statePairsPerWork      = 32
	workPerMathFunction    = 16

	// A transaction that reaches either of these amounts receives Limits.BulkWork.
	bulkPageCount   = 16
	bulkMemoryBytes = 1 << 20
)

// Limits bounds the statements that run between two calls of SetLimits.
type Limits struct {
	// Work is the work limit, to which the next two fields add as the statements access data.
	Work int64
	// BulkWork is added once, at bulkPageCount pages or bulkMemoryBytes of new memory.
	BulkWork int64
	// WorkPerPage is added for the first read of each existing page, and for its first change.
	WorkPerPage int64
	// GrowthBytes limits the growth of the database plus the size of the open temporary files.
	GrowthBytes int64
	// ReservedMemoryBytes is withheld from Config.MaxMemoryBytes, so that COMMIT or ROLLBACK has room.
	ReservedMemoryBytes int64
}

// NoLimits lets statements run until Host.Poll interrupts them.
var NoLimits = Limits{Work: math.MaxInt64, GrowthBytes: math.MaxInt64}

type meter struct {
	limits       Limits
	work         int64
	nextPoll     int64
	growthBytes  int64
	interruption *query.Error

	initialMemoryBytes int
	// wasPageRead is a bit set over the initial pages. It is empty if limits.WorkPerPage is 0.
	wasPageRead []byte
	// pageCount counts the first reads and the first changes of the initial pages.
	pageCount int64
	// exemptBytes is the size up to which a value adds no weight to a step.
	exemptBytes int64
}

// SetLimits restarts the meter and clears any interruption.
func (c *Conn) SetLimits(limits Limits) {
	c.meter = meter{limits: limits, nextPoll: min(PollInterval, limits.Work), initialMemoryBytes: c.MemoryBytes()}
	if limits.WorkPerPage > 0 {
		c.meter.wasPageRead = make([]byte, c.config.Database.Size()/pagestore.PageSize/8+1)
	}
	c.memory.refusal, c.memory.reservedBytes = nil, limits.ReservedMemoryBytes
}

// Work returns the work since SetLimits. It depends on the content of the caches, so it is
// reproducible only from the opening of the Conn.
func (c *Conn) Work() int64 { return c.meter.work }

// WasInterrupted reports whether a limit, Host.Poll or a failure ended a statement since SetLimits.
func (c *Conn) WasInterrupted() bool { return c.checkCode(codeOK) != nil }

func (c *Conn) chargeWork(work int64) {
	if c.meter.work += work; c.meter.work >= c.meter.nextPoll {
		c.checkLimits()
	}
}

// recordPageRead ignores repeated reads and new pages, of which an endless statement has any number.
func (m *meter) recordPageRead(offset int64) {
	number := offset / pagestore.PageSize
	if index, mask := number/8, byte(1)<<(number%8); index < int64(len(m.wasPageRead)) && m.wasPageRead[index]&mask == 0 {
		m.wasPageRead[index] |= mask
		m.pageCount++
	}
}

func (c *Conn) getWorkLimit() int64 {
	m := &c.meter
	limit := m.limits.Work + m.pageCount*m.limits.WorkPerPage
	if m.pageCount >= bulkPageCount || c.MemoryBytes()-m.initialMemoryBytes >= bulkMemoryBytes {
		limit += m.limits.BulkWork
	}
	return limit
}

func (c *Conn) checkLimits() {
	m := &c.meter
	m.nextPoll = m.work + PollInterval
	switch {
	case m.interruption != nil:
	case m.work > c.getWorkLimit():
		m.interruption = query.NewError(query.ClassLimit, "transaction exceeds the work limit of %d steps", c.getWorkLimit())
	default:
		m.interruption = c.config.Host.Poll()
	}
	if m.interruption != nil && c.handle != 0 {
		c.module.Xsqlite3_interrupt(c.handle)
	}
}

// chargeGrowth reports whether a file may grow by growthBytes.
func (c *Conn) chargeGrowth(growthBytes int64) bool {
	m := &c.meter
	if m.growthBytes += growthBytes; m.growthBytes <= m.limits.GrowthBytes {
		return true
	}
	m.interruption = query.NewError(query.ClassLimit, "new and temporary data exceed the limit of %d MiB", m.limits.GrowthBytes>>20)
	return false
}

func (i *imports) Xgo_progress_handler(int32) int32 {
	i.chargeWork(stepsPerProgressCall + i.estimateHeldValueWork())
	return toInt32(i.meter.interruption != nil)
}
