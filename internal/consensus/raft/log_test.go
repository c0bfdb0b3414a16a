package raft

import (
	"runtime"
	"testing"
	"weak"

	"quorate/internal/harness/require"
)

func newCoreWithEmptyLog(t *testing.T, maxTailBytes int) *Core {
	log, err := restoreLog(Restored{}, nil, maxTailBytes)
	require.NoError(t, err)
	return &Core{log: log}
}

func TestReplacedEntriesAreNotDurableUntilTheirOwnWrite(t *testing.T) {
	core := newCoreWithEmptyLog(t, 1<<20)
	core.log.mergeEntries([]Entry{{Index: 1, Term: 1}, {Index: 2, Term: 1}, {Index: 3, Term: 1}})
	firstWrites, firstSequence := core.TakeWrites(nil)
	core.log.mergeEntries([]Entry{{Index: 2, Term: 2}, {Index: 3, Term: 2}})
	_, secondSequence := core.TakeWrites(nil)

	if term := firstWrites[0].Entries[1].Term; term != 1 {
		t.Errorf("a write in progress changed to term %d, expected 1", term)
	}
	if core.ReportDurable(firstSequence); core.log.writes.durableIndex != 1 {
		t.Errorf("durable index = %d after the first write, expected 1", core.log.writes.durableIndex)
	}
	if core.ReportDurable(secondSequence); core.log.writes.durableIndex != 3 {
		t.Errorf("durable index = %d after the second write, expected 3", core.log.writes.durableIndex)
	}
}

func TestTailReleasesEvictedData(t *testing.T) {
	const entryBytes, maxTailBytes = 4096, 64 * 4096
	core := newCoreWithEmptyLog(t, maxTailBytes)
	appendDurably := func(data []byte) {
		core.log.mergeEntries([]Entry{{Index: core.log.last.Index + 1, Term: 1, Data: data}})
		_, sequence := core.TakeWrites(nil)
		core.ReportDurable(sequence)
	}
	// Small entries give the tail a large array, which must not keep the later large ones alive.
	for range 6000 {
		appendDurably(nil)
	}
	var references []weak.Pointer[byte]
	for range 500 {
		data := make([]byte, entryBytes)
		references = append(references, weak.Make(&data[0]))
		appendDurably(data)
	}
	runtime.GC()
	liveBytes := 0
	for _, reference := range references {
		if reference.Value() != nil {
			liveBytes += entryBytes
		}
	}
	if liveBytes > maxTailBytes*3/2 || len(core.log.tail) == 0 {
		t.Fatalf("%d bytes are reachable, expected at most %d", liveBytes, maxTailBytes*3/2)
	}
}
