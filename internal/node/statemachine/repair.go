package statemachine

import (
	"errors"
	"fmt"

	"quorate/internal/storage/pagestore"
)

func newUnrepairableError(cause error) error {
	return fmt.Errorf("a standalone node has no peer to repair from; restore a backup into an empty data directory: %w", cause)
}

// ReportFailure schedules a repair if err, the local failure of a read, is damage that a peer may repair.
func (m *Machine) ReportFailure(err error) {
	if pagestore.IsDamage(err) && !errors.Is(err, pagestore.ErrPageLost) {
		m.reportDamage(err)
	}
}

// IsRewound reports whether a repair has left the database older than it once was.
func (m *Machine) IsRewound() bool { return m.isRewound.Load() }

// reportDamage schedules a repair. It does not block.
func (m *Machine) reportDamage(cause error) {
	if m.options.DialSource == nil {
		m.damageReports.Do(func() { m.options.Logger.Error("the database is damaged", "error", newUnrepairableError(cause)) })
	} else if m.damage.CompareAndSwap(nil, &cause) {
		m.options.Logger.Warn("the database needs a repair from a peer", "cause", cause)
	}
}

// GetDamage returns the reason why the database awaits a repair, or nil.
func (m *Machine) GetDamage() error {
	if cause := m.damage.Load(); cause != nil {
		return *cause
	}
	return nil
}

func (m *Machine) suspendReplica() {
	m.replicator.SetDatabaseUsable(false)
}
