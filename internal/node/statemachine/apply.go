package statemachine

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/consensus/raft"
	"quorate/internal/platform/memory"
	"quorate/internal/platform/scheduler"
	"quorate/internal/storage/pagestore"
)

const (
	maxBatchBytes = 512 << 10
	pollInterval  = 10 * time.Millisecond
	// keyLoadInterval bounds the idempotency keys that a new leader must index before it executes.
	keyLoadInterval = 100 * time.Millisecond
)

// applyLock gives either applyAtOnce or superviseDatabase the pipeline.
type applyLock struct {
	sync.Mutex
	// isBehind asks superviseDatabase to apply the next batch.
	isBehind chan struct{}
}

func (l *applyLock) reportBacklog() {
	select {
	case l.isBehind <- struct{}{}:
	default:
	}
}

func (m *Machine) runApply(ctx context.Context) error {
	lock := &applyLock{isBehind: make(chan struct{}, 1)}
	group, ctx := errgroup.WithContext(ctx)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	group.Go(func() (err error) {
		scheduler.Run(scheduler.PriorityPeer, func() { err = m.applyAtOnce(ctx, lock, stop) })
		return err
	})
	group.Go(func() error {
		lock.Lock()
		defer lock.Unlock()
		defer stop()
		return m.superviseDatabase(ctx, lock)
	})
	err := group.Wait()
	return errors.Join(err, m.stopPipeline("the node stopped"))
}

// applyAtOnce applies each commit on a worker, because reads and writes wait for it. It leaves any backlog
// to superviseDatabase. After a failure it calls stop before it unlocks, so that nothing further is applied.
func (m *Machine) applyAtOnce(ctx context.Context, lock *applyLock, stop func()) (err error) {
	for err == nil && m.replicator.Committed().Wait(ctx) == nil && ctx.Err() == nil {
		hasMore := true
		if lock.TryLock() {
			if ctx.Err() == nil && !m.isReplaying {
				hasMore, err = m.applyCommitted()
			}
			if err != nil {
				stop()
			}
			lock.Unlock()
		}
		if hasMore {
			lock.reportBacklog()
		}
	}
	return err
}

// superviseDatabase starts and stops the writer, fetches snapshots and applies backlogs. It releases lock
// only while it waits.
func (m *Machine) superviseDatabase(ctx context.Context, lock *applyLock) (err error) {
	pollTicks, keyLoadTicks := time.Tick(pollInterval), time.Tick(keyLoadInterval)
	for err == nil {
		state := m.replicator.State()
		var leaderTerm raft.Term
		if state.IsLeader && m.GetDamage() == nil {
			leaderTerm = state.Term
		}
		if err := m.handleApplyFailure(m.pipeline.ObserveLeadership(time.Now(), leaderTerm, state.CanExecute)); err != nil {
			return err
		}
		var hasProposerEnded, isKeyLoadDue, isPollDue bool
		proposerDone := m.local.proposer.done
		lock.Unlock()
		select {
		case <-ctx.Done():
		case <-lock.isBehind:
		case <-state.Changed:
		case <-proposerDone:
			hasProposerEnded = true
		case <-keyLoadTicks:
			isKeyLoadDue = true
		case <-pollTicks:
			isPollDue = true
		}
		lock.Lock()
		switch {
		case ctx.Err() != nil:
			return nil
		case hasProposerEnded:
			err = m.handleApplyFailure(m.pipeline.ObserveLeadership(time.Now(), 0, false))
		case isKeyLoadDue:
			err = m.handleApplyFailure(m.loadKeys())
		case isPollDue:
			m.verifications.expire(time.Now())
			err = m.fetchSnapshotIfNeeded(ctx)
		}
		hasMore, applyError := m.applyCommitted()
		if err = errors.Join(err, applyError); hasMore {
			lock.reportBacklog()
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
	if m.GetDamage() != nil || m.local.observation.isBehind() {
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
	case !pagestore.IsDamage(err):
		return err
	case m.options.DialSource == nil:
		return newUnrepairableError(err)
	}
	m.reportDamage(err)
	return nil
}
