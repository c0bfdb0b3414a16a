package statemachine

import (
	"quorate/internal/consensus/raft"
	"quorate/internal/platform/memory"
)

const (
	// maxReplayBytes limits the entries of one batch of a replay.
	maxReplayBytes = 256 << 20
	// reservedBytesPerTake covers maxBatchBytes of entries and their decoded operations.
	reservedBytesPerTake = 4 * maxBatchBytes
)

// takeCommitted returns the next batch of entries. After a snapshot it takes as many as memory allows:
// their pages are read in ascending order, so a large batch turns random reads into sequential ones
// (journal/decisions/catch-up.md). The caller must release reservedBytes to memory.Requests.
func (m *Machine) takeCommitted() (batch []raft.Entry, reservedBytes int64) {
	entries, commitIndex := m.takeEntries()
	if !m.isReplaying || len(entries) == 0 {
		return entries, 0
	}
	batch = append(batch, entries...)
	for range maxReplayBytes / maxBatchBytes {
		if len(entries) == 0 || entries[len(entries)-1].Index >= commitIndex || !memory.Requests.TryAcquire(reservedBytesPerTake) {
			break
		}
		reservedBytes += reservedBytesPerTake
		entries, _ = m.takeEntries()
		batch = append(batch, entries...)
	}
	m.isReplaying = !m.replicator.GetLogState().IsCaughtUp
	return batch, reservedBytes
}

func (m *Machine) takeEntries() (entries []raft.Entry, commitIndex raft.Index) {
	entries = m.replicator.TakeCommitted(maxBatchBytes)
	if m.isReplaying {
		commitIndex = m.replicator.GetLogState().Commit
	}
	return entries, commitIndex
}
