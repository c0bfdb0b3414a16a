package raftlog

import (
	"bytes"
	"testing"

	"quorate/internal/consensus/raft"
	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem/memoryfs"
)

func TestCompactionBoundsViewsThatCompressWell(t *testing.T) {
	const retainBytes, viewBytes, viewCount = 8 << 20, 128 << 10, 100
	log := openIntactLog(t, newTestConfig(memoryfs.New()))
	for index := raft.Index(1); index <= viewCount; index++ {
		view := raft.Entry{Index: index, Term: 1, Kind: raft.EntryView, Data: bytes.Repeat([]byte{'v'}, viewBytes)}
		require.NoError(t, log.Persist([]raft.Write{{Entries: []raft.Entry{view}}}))
		if actual, expected := index-log.FindCompactionIndex(retainBytes), min(index, 8); actual != expected {
			t.Fatalf("compaction retains %d of %d views, expected %d", actual, index, expected)
		}
	}
}
