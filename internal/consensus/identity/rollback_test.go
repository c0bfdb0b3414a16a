package identity

import (
	"testing"

	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/raftlog"
	"quorate/internal/harness/require"
)

func TestOnlyARollbackDiscardsTheUncommittedEntries(t *testing.T) {
	const lastIndex = 5
	for _, commitIndex := range []raft.Index{0, 3, lastIndex} {
		for cause, expected := range map[error]raft.Index{raft.ErrRolledBack: commitIndex, raftlog.ErrCorrupt: lastIndex} {
			h := newHost(t)
			h.appendEntries(lastIndex - int(h.store.log.Progress().Last.Index))
			require.NoError(t, h.store.Persist([]raft.Write{{HardState: &raft.HardState{Term: 9}, Commit: commitIndex}}))
			require.NoError(t, h.store.EraseLineageAfter(cause))
			h.restartProcess(ContinuityErased)
			if log := h.store.Restored; log.LastIndex != expected || log.Commit != commitIndex || log.HardState.Term != 9 {
				t.Errorf("%v at commit index %d: log = %+v, expected it to end at %d in term 9", cause, commitIndex, log, expected)
			}
		}
	}
}
