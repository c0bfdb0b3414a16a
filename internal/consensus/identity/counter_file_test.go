package identity

import (
	"slices"
	"testing"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem/memoryfs"
)

func TestCountersOutliveOnlyTheProcess(t *testing.T) {
	pairs := []raft.CounterPair{
		{Member: membership.Incarnation{1}, Own: raft.PairCounter{ID: 2, Value: 3}, Received: raft.PairCounter{ID: 4, Value: 1 << 40}},
		{Member: membership.Incarnation{5}},
	}
	h := newHost(t)
	for _, expected := range [][]raft.CounterPair{pairs, pairs[:1]} {
		require.NoError(t, h.store.StoreCounters(expected))
		h.restartProcess(ContinuityContinued)
		if actual := h.store.LoadCounters(); !slices.Equal(actual, expected) {
			t.Fatalf("counters = %v, expected %v", actual, expected)
		}
	}
	h.moveTo(h.moveTo(memoryfs.NewTmpfs(), ContinuityExtended), ContinuityExtended)
	if actual := h.store.LoadCounters(); actual != nil {
		t.Fatalf("counters of a new incarnation = %v, expected none", actual)
	}
}

func TestEvictedTokenTakesItsCounters(t *testing.T) {
	h := newHost(t)
	require.NoError(t, h.store.StoreCounters(nil))
	path := h.store.getCounterPath()
	for range maxTokenCount + 1 {
		h.disk = memoryfs.New()
		h.restartProcess(ContinuityEmpty)
	}
	if slices.Contains(h.runtime.ListPaths(), path) {
		t.Fatalf("%s exists, expected its removal with the token", path)
	}
}
