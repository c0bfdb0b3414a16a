package statemachine

import (
	"context"
	"errors"
	"fmt"

	"quorate/internal/raft"
	"quorate/internal/replicator"
)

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

// Recover applies the log of a stopped node up to lastIndex, committed or not. It passes the
// resulting position to rebase and checkpoints the database under the view that rebase returns.
func Recover(ctx context.Context, options Options, log raft.LogReader, lastIndex raft.Index, rebase func(raft.Base) ([]byte, error)) (err error) {
	m, err := openDatabase(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, m.Close()) }()
	for m.applied.Index < lastIndex {
		entries, err := log.ReadEntries(m.applied.Index+1, lastIndex, followerBatchBytes)
		if err != nil {
			return err
		}
		if entries[0].Term < m.applied.Term {
			break // A snapshot superseded the rest of the log just before the node stopped.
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
