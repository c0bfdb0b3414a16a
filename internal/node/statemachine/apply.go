package statemachine

import (
	"context"
	"errors"
	"time"

	"quorate/internal/consensus/raft"
	"quorate/internal/platform/memory"
)

const (
	maxBatchBytes = 512 << 10
	pollInterval  = 10 * time.Millisecond
	// keyLoadInterval bounds the idempotency keys that a new leader must index before it executes.
	keyLoadInterval = 100 * time.Millisecond
)

func (m *Machine) runApply(ctx context.Context) (err error) {
	defer func() { err = errors.Join(err, m.stopPipeline("the node stopped")) }()
	pollTicks, keyLoadTicks := time.Tick(pollInterval), time.Tick(keyLoadInterval)
	isBehind := make(chan struct{})
	close(isBehind)
	for ready := m.replicator.Committed(); err == nil && ctx.Err() == nil; {
		state := m.replicator.State()
		var leaderTerm raft.Term
		if state.IsLeader && m.GetDamage() == nil {
			leaderTerm = state.Term
		}
		if err := m.handleApplyFailure(m.pipeline.ObserveLeadership(time.Now(), leaderTerm, state.CanExecute)); err != nil {
			return err
		}
		select {
		case <-ready:
		case <-state.Changed:
		case <-m.local.proposer.done:
			err = m.handleApplyFailure(m.pipeline.ObserveLeadership(time.Now(), 0, false))
		case <-keyLoadTicks:
			err = m.handleApplyFailure(m.loadKeys())
		case now := <-pollTicks:
			m.verifications.expire(now)
			err = m.fetchSnapshotIfNeeded(ctx)
		}
		hasMore, applyError := m.applyCommitted()
		err, ready = errors.Join(err, applyError), m.replicator.Committed()
		if hasMore {
			ready = isBehind
		}
	}
	return err
}

func (m *Machine) loadKeys() error {
	if m.pipeline.HasSealedChanges() || m.GetDamage() != nil {
		return nil
	}
	return m.Writer.LoadKeys(false)
}

// applyCommitted applies one batch and reports whether further committed entries remain.
func (m *Machine) applyCommitted() (hasMore bool, err error) {
	if m.GetDamage() != nil {
		return false, nil
	}
	entries, reservedBytes := m.takeCommitted()
	if reservedBytes > 0 {
		defer memory.Requests.Release(reservedBytes)
	}
	if len(entries) == 0 {
		return false, nil
	}
	if err := m.applyEntries(entries); err != nil {
		return false, m.handleApplyFailure(err)
	}
	appliedIndex := m.local.position.Index
	if m.IsRewound() && appliedIndex >= m.rewoundFrom {
		m.isRewound.Store(false)
	}
	return m.replicator.ReportApplied(appliedIndex), nil
}

func (m *Machine) stopPipeline(reason string) error {
	err := m.pipeline.StopExecution()
	m.pipeline.Abandon(reason)
	return err
}

// handleApplyFailure is handleLocalFailure on the apply goroutine, which also answers the waiting writes.
func (m *Machine) handleApplyFailure(err error) error {
	if err == nil {
		return nil
	}
	return m.handleLocalFailure(errors.Join(err, m.stopPipeline("the node failed: "+err.Error())))
}

// handleLocalFailure starts a repair if err is damage and returns any other error.
func (m *Machine) handleLocalFailure(err error) error {
	switch {
	case !isDamage(err):
		return err
	case m.options.DialSource == nil:
		return newUnrepairableError(err)
	}
	m.reportDamage(err)
	return nil
}
