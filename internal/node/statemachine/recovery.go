package statemachine

import (
	"context"
	"errors"
	"fmt"

	"quorate/internal/consensus/raft"
)

// ErrRecoveryInterrupted means that Recover stored its checkpoint, but the log was not yet rewritten.
var ErrRecoveryInterrupted = errors.New("`quorate recover` was interrupted on this data directory; run it again")

// isRecoveryCheckpoint reports whether the database is as Recover left it.
func (m *Machine) isRecoveryCheckpoint() bool {
	view := m.local.position.view
	return len(view.Members) == 1 && !view.IsStandalone() && view.Index == uint64(m.local.position.Index)
}

// getLogTerm returns the term of the entry at index, which is from log.Base.Index to log.LastIndex.
func getLogTerm(log raft.Restored, index raft.Index) raft.Term {
	term := log.Base.Term
	for _, start := range log.Terms {
		if start.Index <= index {
			term = start.Term
		}
	}
	return term
}

// CheckRecoverable verifies, without changing it, that the database of a stopped node is readable
// and that the log continues it.
func CheckRecoverable(ctx context.Context, options Options, restored raft.Restored, verifiesPages bool) (err error) {
	m, err := openDatabase(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, m.Close()) }()
	switch {
	case m.local.position.Index < restored.Base.Index:
		return fmt.Errorf("the database ends at index %d but the log starts after index %d", m.local.position.Index, restored.Base.Index)
	case m.local.position.Index == 0 && restored.LastIndex == 0:
		return errors.New("the data directory holds no data")
	case !verifiesPages:
		return nil
	}
	version := m.Store.Acquire()
	defer version.Release()
	_, err = m.Database.ComputeDigest(ctx, version)
	return err
}

// Recover applies the log of a stopped node to its end, committed or not. It passes the
// resulting position to rebase and checkpoints the database under the view that rebase returns.
// observe may set an observer, and returns what ends it.
func Recover(
	ctx context.Context, options Options, log raft.LogReader, restored raft.Restored, observe func(*Machine) (stop func()), rebase func(raft.Base) ([]byte, error),
) (err error) {
	m, err := openDatabase(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, m.Close()) }()
	defer observe(m)()
	// The terms differ if a snapshot superseded the log just before the node stopped.
	isContinued := getLogTerm(restored, m.local.position.Index) == m.local.position.Term
	for isContinued && m.local.position.Index < restored.LastIndex {
		entries, err := log.ReadEntries(m.local.position.Index+1, restored.LastIndex, maxBatchBytes)
		if err != nil {
			return err
		}
		if err := m.applyEntries(entries); err != nil {
			return err
		}
	}
	view, err := rebase(m.local.position.Base)
	if err != nil {
		return err
	}
	m.local.DropParts() // The log may end inside a change.
	if err := errors.Join(m.local.recordView(view), m.local.Publish()); err != nil {
		return err
	}
	return m.forceCheckpoint(ctx, uint64(m.local.position.Index))
}
