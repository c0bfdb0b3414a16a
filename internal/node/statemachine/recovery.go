package statemachine

import (
	"context"
	"errors"
	"fmt"

	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replicator"
)

// ErrRecoveryInterrupted means that Recover stored its checkpoint, but the log was not yet rewritten.
var ErrRecoveryInterrupted = errors.New("`quorate recover` was interrupted on this data directory; run it again")

// isRecoveryCheckpoint reports whether the database is as Recover left it.
func (m *Machine) isRecoveryCheckpoint() bool {
	return len(m.view.Members) == 1 && !m.view.IsStandalone() && m.view.Index == uint64(m.applied.Index)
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
func CheckRecoverable(ctx context.Context, options Options, restored raft.Restored) (err error) {
	m, err := openDatabase(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, m.Close()) }()
	switch {
	case m.applied.Index < restored.Base.Index:
		return fmt.Errorf("the database ends at index %d but the log starts after index %d", m.applied.Index, restored.Base.Index)
	case m.applied.Index == 0 && restored.LastIndex == 0:
		return errors.New("the data directory holds no data")
	}
	version := m.Store.Acquire()
	defer version.Release()
	_, err = m.Engine.ComputeDigest(ctx, version)
	return err
}

// Recover applies the log of a stopped node to its end, committed or not. It passes the
// resulting position to rebase and checkpoints the database under the view that rebase returns.
func Recover(
	ctx context.Context, options Options, log raft.LogReader, restored raft.Restored, rebase func(raft.Base) ([]byte, error),
) (err error) {
	m, err := openDatabase(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, m.Close()) }()
	// The terms differ if a snapshot superseded the log just before the node stopped.
	isContinued := getLogTerm(restored, m.applied.Index) == m.applied.Term
	for isContinued && m.applied.Index < restored.LastIndex {
		entries, err := log.ReadEntries(m.applied.Index+1, restored.LastIndex, followerBatchBytes)
		if err != nil {
			return err
		}
		if err := m.applyEntries(entries, make([]*replicator.Proposal, len(entries))); err != nil {
			return err
		}
	}
	view, err := rebase(m.applied)
	if err != nil {
		return err
	}
	if err := m.finishBatch(m.addView(raft.Entry{Index: m.applied.Index, Data: view})); err != nil {
		return err
	}
	return m.forceCheckpoint(ctx, uint64(m.applied.Index))
}
