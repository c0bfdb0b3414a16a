package statemachine

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replica"
	"quorate/internal/consensus/replicator"
	"quorate/internal/sql/engine"
	"quorate/internal/sql/query"
)

const (
	// A leader's clients wait for the whole batch, so its batches are shorter than a follower's.
	leaderBatchBytes   = 64 << 10
	followerBatchBytes = 512 << 10
	// minBackgroundAnswerCount is the batch size from which another goroutine wakes the proposers.
	minBackgroundAnswerCount = 8
	pollInterval             = 10 * time.Millisecond
)

// batch is the input of one engine transaction. Invariant: its two lists have equal lengths.
type batch struct {
	entries   []engine.Entry
	proposals []*replicator.Proposal // An element is nil if no local client waits for that entry.
	metadata  []byte
}

func (b *batch) addCommand(index raft.Index, command []byte, proposal *replicator.Proposal) {
	b.entries = append(b.entries, engine.Entry{Index: uint64(index), Command: command, DiscardResults: proposal == nil})
	b.proposals = append(b.proposals, proposal)
}

func (m *Machine) runApply(ctx context.Context) error {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	isBehind := make(chan struct{})
	close(isBehind)
	for ready := m.replicator.Committed(); ctx.Err() == nil; {
		select {
		case <-ready:
		case now := <-ticker.C:
			m.verifications.expire(now)
			if err := m.fetchSnapshotIfNeeded(ctx); err != nil {
				return err
			}
		}
		hasMore, err := m.applyCommitted()
		if err != nil {
			return err
		}
		if ready = m.replicator.Committed(); hasMore {
			ready = isBehind
		}
	}
	return nil
}

// applyCommitted applies one batch and reports whether further committed entries remain.
func (m *Machine) applyCommitted() (hasMore bool, err error) {
	if m.GetDamage() != nil {
		return false, nil
	}
	maxBytes := followerBatchBytes
	if m.replicator.State().IsLeader {
		maxBytes = leaderBatchBytes
	}
	entries, proposals := m.replicator.TakeCommitted(maxBytes)
	if len(entries) == 0 {
		return false, nil
	}
	if err := m.applyEntries(entries, proposals); err != nil {
		return false, m.handleLocalFailure(fmt.Errorf("apply entries %d to %d: %w", entries[0].Index, entries[len(entries)-1].Index, err))
	}
	if m.IsRewound() && m.applied.Index >= m.rewoundFrom {
		m.isRewound.Store(false)
	}
	m.replicator.Update(func(core *replica.Replica) {
		core.ReportApplied(m.applied.Index)
		hasMore = core.State().Commit > m.applied.Index
	})
	return hasMore, nil
}

// applyEntries applies consecutive entries and finishes every proposal, after a failure too.
func (m *Machine) applyEntries(entries []raft.Entry, proposals []*replicator.Proposal) (err error) {
	for offset, entry := range entries {
		m.applied.Index, m.applied.Term = entry.Index, entry.Term
		if entry.Kind == raft.EntryCommand {
			m.batch.addCommand(entry.Index, entry.Data, proposals[offset])
		} else if entry.Kind == raft.EntryView && err == nil {
			err = m.addView(entry)
		}
		isVerification := bytes.Equal(entry.Data, VerificationCommand)
		if isVerification || offset == len(entries)-1 {
			err = m.finishBatch(err)
		}
		if isVerification && err == nil {
			m.verifications.add(m.Store.Acquire())
		}
	}
	return err
}

func (m *Machine) addView(entry raft.Entry) error {
	view, err := membership.DecodeView(entry.Data)
	if err != nil {
		return err
	}
	commands, err := encodeHistory(m.view, view)
	for _, command := range commands {
		m.batch.addCommand(entry.Index, command, nil)
	}
	m.view, m.applied.View = view, bytes.Clone(entry.Data)
	return err
}

// finishBatch applies the batch, unless err reports an earlier failure, and answers its proposals.
func (m *Machine) finishBatch(err error) error {
	b := &m.batch
	var results []engine.Result
	if err == nil {
		b.metadata = appendMetadata(b.metadata[:0], m.applied)
		results, err = m.Engine.Apply(b.entries, uint64(m.applied.Index), b.metadata)
	}
	// Waking the event loops takes a system call each, which the serial writer cannot afford.
	if len(b.proposals) >= minBackgroundAnswerCount && b.proposals[0] != nil {
		go answerProposals(slices.Clone(b.proposals), slices.Clone(results), err)
	} else {
		answerProposals(b.proposals, results, err)
	}
	b.entries, b.proposals = slices.Delete(b.entries, 0, len(b.entries)), slices.Delete(b.proposals, 0, len(b.proposals))
	return err
}

func answerProposals(proposals []*replicator.Proposal, results []engine.Result, err error) {
	for offset, proposal := range proposals {
		switch {
		case proposal == nil:
		case err != nil:
			proposal.Finish(nil, query.NewError(query.ClassOutcomeUnknown,
				"outcome unknown: the write committed, but this node failed to apply it: %v", err))
		case results[offset].Error != nil:
			proposal.Finish(nil, results[offset].Error)
		default:
			proposal.Finish(results[offset].Records, nil)
		}
	}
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
