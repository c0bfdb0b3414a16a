package sqlite

import (
	"math"

	"quorate/internal/query"
)

// Progress is measured in instructions of SQLite's virtual machine. It only sets the pace of Host.Poll.
const (
	stepsPerPoll         = 4096
	stepsPerProgressCall = 1024
	stepsPerCall         = 16
	fileBytesPerStep     = 64
)

// Limits bounds the statements that run between two calls of SetLimits.
type Limits struct {
	// GrowthBytes limits the growth of the database plus the size of the open temporary files.
	GrowthBytes int64
}

// NewGrowthError returns the error of a statement that exceeds GrowthBytes.
func (l Limits) NewGrowthError() *query.Error {
	return query.NewError(query.ClassLimit, "new and temporary data exceed the limit of %d MiB", l.GrowthBytes>>20)
}

// NoLimits lets statements run until Host.Poll interrupts them.
var NoLimits = Limits{GrowthBytes: math.MaxInt64}

// meter is the state of a Conn since SetLimits.
type meter struct {
	limits         Limits
	stepsSincePoll int64
	growthBytes    int64
	interruption   *query.Error
}

// SetLimits starts a new period under limits and clears any interruption.
func (c *Conn) SetLimits(limits Limits) {
	c.meter = meter{limits: limits}
	c.memory.refusal = nil
}

// WasInterrupted reports whether a limit, Host.Poll or a failure ended a statement since SetLimits.
func (c *Conn) WasInterrupted() bool { return c.checkCode(codeOK) != nil }

// HasExhaustedMemory reports whether an allocation has failed since SetLimits.
func (c *Conn) HasExhaustedMemory() bool { return c.memory.refusal != nil }

func (c *Conn) recordProgress(stepCount int64) {
	m := &c.meter
	m.stepsSincePoll += stepCount
	if m.stepsSincePoll < stepsPerPoll || m.interruption != nil {
		return
	}
	m.stepsSincePoll = 0
	m.interruption = c.config.Host.Poll()
	if m.interruption != nil && c.handle != 0 {
		c.module.Xsqlite3_interrupt(c.handle)
	}
}

// chargeGrowth reports whether a file may grow by growthBytes.
func (c *Conn) chargeGrowth(growthBytes int64) bool {
	m := &c.meter
	m.growthBytes += growthBytes
	if m.growthBytes <= m.limits.GrowthBytes {
		return true
	}
	m.interruption = m.limits.NewGrowthError()
	return false
}

func (i *imports) Xgo_progress_handler(int32) int32 {
	i.revocation.suspend()
	if observer := i.config.Observer; observer != nil {
		observer.ObserveSteps(stepsPerProgressCall)
	}
	i.tracker.Cost += costPerProgressCall
	i.recordProgress(stepsPerProgressCall)
	i.revocation.resume()
	return toInt32(i.meter.interruption != nil)
}
