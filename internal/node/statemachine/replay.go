package statemachine

import (
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replica"
)

const (
	// A batch of a replay has at most maxReplayBytes of entries, and the cache's size over cacheBytesPerReplayByte.
	maxReplayBytes          = 256 << 20
	cacheBytesPerReplayByte = 16
)

// takeCommitted returns the next batch of entries. After a snapshot it takes as many as memory allows:
// their pages are read in ascending order, so a large batch turns random reads into sequential ones
// (journal/catch-up.md).
func (m *Machine) takeCommitted() []raft.Entry {
	entries, commitIndex := m.takeEntries()
	if !m.isReplaying || len(entries) == 0 {
		return entries
	}
	// The capacity of entries may belong to the log.
	batch := append([]raft.Entry(nil), entries...)
	for range min(m.options.CacheBytes/cacheBytesPerReplayByte, maxReplayBytes) / maxBatchBytes {
		if len(entries) == 0 || entries[len(entries)-1].Index >= commitIndex {
			break
		}
		entries, _ = m.takeEntries()
		batch = append(batch, entries...)
	}
	m.isReplaying = !m.getReplicaState().IsCaughtUp
	return batch
}

func (m *Machine) takeEntries() (entries []raft.Entry, commitIndex raft.Index) {
	m.replicator.Update(func(core *replica.Replica) {
		entries = core.TakeCommitted(maxBatchBytes)
		if m.isReplaying {
			commitIndex = core.State().Commit
		}
	})
	return entries, commitIndex
}
