package sqlite

import (
	"math"
	"slices"
	"strings"

	"quorate/internal/query"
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
	searchBytePairsPerWork = 256
)

// Limits bounds the statements that run between two calls of SetLimits.
type Limits struct {
	Work int64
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
}

// SetLimits restarts the meter and clears any interruption.
func (c *Conn) SetLimits(limits Limits) {
	c.meter = meter{limits: limits, nextPoll: min(PollInterval, limits.Work)}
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

func (c *Conn) checkLimits() {
	m := &c.meter
	m.nextPoll = m.work + PollInterval
	switch {
	case m.interruption != nil:
	case m.work > m.limits.Work:
		m.interruption = query.NewError(query.ClassLimit, "transaction exceeds the work limit of %d steps", m.limits.Work)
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
	i.chargeWork(stepsPerProgressCall)
	return toInt32(i.meter.interruption != nil)
}

// searchFunctions take time proportional to the product of the sizes of two arguments.
var searchFunctions = []string{"instrFunc", "replaceFunc", "likeFunc", "trimFunc", "unhexFunc", "re_sql_func"}

// installByteMeters charges for allocations and function arguments, because one instruction can
// process a value of any size.
func (c *Conn) installByteMeters(table functionTable) {
	wrapFunction(table, "sqlite3MemMalloc", func(allocate func(int32) int32) func(int32) int32 {
		return func(size int32) int32 {
			c.chargeWork(int64(size / allocatedBytesPerWork))
			return allocate(size)
		}
	})
	for index, name := range table.names {
		function, hasSignature := table.functions[index].(func(_, _, _ int32))
		if isSearch := slices.Contains(searchFunctions, name); hasSignature && (isSearch || strings.HasSuffix(name, "Func")) {
			table.functions[index] = c.meterFunction(function, isSearch)
		}
	}
}

// meterFunction charges for the first two arguments of a SQL function before it runs, because a
// function cannot be interrupted.
func (c *Conn) meterFunction(function func(_, _, _ int32), isSearch bool) func(_, _, _ int32) {
	return func(context, argumentCount, arguments int32) {
		var sizes [2]int64
		for index := range min(argumentCount, 2) {
			value := c.memory.readInt32(arguments + 4*index)
			if kind := c.module.Xsqlite3_value_type(value); kind == typeText || kind == typeBlob {
				sizes[index] = int64(c.module.Xsqlite3_value_bytes(value))
			}
		}
		c.chargeWork((sizes[0] + sizes[1]) / argumentBytesPerWork)
		if isSearch {
			c.chargeWork(sizes[0] * sizes[1] / searchBytePairsPerWork)
		}
		if c.meter.interruption == nil {
			function(context, argumentCount, arguments)
		}
	}
}
