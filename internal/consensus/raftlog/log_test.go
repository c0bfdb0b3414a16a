package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"quorate/internal/consensus/raft"
	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem"
	"quorate/internal/storage/filesystem/memoryfs"
)

func TestPersistFailsOnceTheLogIsDeletedOrReplaced(t *testing.T) {
	faults := map[string]func(log *Log, oldContent []byte) error{
		"deleted":      func(log *Log, _ []byte) error { return os.RemoveAll(log.path) },
		"moved":        func(log *Log, _ []byte) error { return os.Rename(log.path, log.path+".old") },
		"renamed over": func(log *Log, old []byte) error { return filesystem.ReplaceFile(log.fileSystem, log.active.path, old) },
		"overwritten":  func(log *Log, old []byte) error { return os.WriteFile(log.active.path, old, 0o600) },
	}
	for name, injectFault := range faults {
		log := openIntactLog(t, Config{FileSystem: filesystem.OS{}, Directory: t.TempDir() + "/log", SegmentSize: testSegmentSize})
		finishMaintenance(t, log)
		state := appendGroups(t, log, model{}, 1)
		oldContent, err := os.ReadFile(log.active.path)
		require.NoError(t, err)
		appendGroups(t, log, state, 1)
		require.NoError(t, injectFault(log, oldContent))
		if err := log.Persist(nil); !errors.Is(err, ErrReplaced) {
			t.Errorf("%s: error = %v, expected ErrReplaced", name, err)
		}
		require.NoError(t, log.Close())
	}
}

func TestMaintainedLogUsesOneWriteAndOneSyncPerGroupAndBoundedSpace(t *testing.T) {
	disk := memoryfs.New()
	log := openIntactLog(t, newTestConfig(disk))
	var state model
	const retainBytes = 3 * testSegmentSize
	for range 300 {
		finishMaintenance(t, log)
		before := disk.OperationCount()
		disk.SetCapacity(1) // Growing a file would be a metadata change.
		state = appendGroups(t, log, state, 1)
		if actual := disk.OperationCount() - before; actual != 2 {
			t.Fatalf("group took %d operations, expected 2", actual)
		}
		disk.SetCapacity(0)
		write := raft.Write{Compact: &raft.Base{Index: log.FindCompactionIndex(retainBytes)}}
		require.NoError(t, log.Persist([]raft.Write{write}))
		state = state.applyWrite(write)
	}
	if actual := log.RetainedBytes(); actual < retainBytes-testSegmentSize/2 || actual > retainBytes+testSegmentSize {
		t.Errorf("retained bytes = %d, expected about %d", actual, retainBytes)
	}
	if paths := disk.ListPaths(); len(paths) > 6+maxSpareCount {
		t.Errorf("segments were not recycled: %v", paths)
	}
	for _, index := range []raft.Index{state.base.Index, state.getLastIndex() + 1} {
		if _, err := log.ReadEntries(index, index, 1); !errors.Is(err, ErrUnavailable) {
			t.Errorf("index %d: error = %v, expected ErrUnavailable", index, err)
		}
	}
}

func TestReadDoesNotWaitForSync(t *testing.T) {
	disk := memoryfs.New()
	log := openIntactLog(t, newTestConfig(disk))
	state := appendGroups(t, log, model{}, 1)
	disk.SetHook(func(operation memoryfs.Operation, _ string) (err error) {
		if operation != memoryfs.OperationRead { // This deadlocks if the writer holds the readers' mutex.
			_, err = log.ReadEntries(1, 1, 1)
		}
		return err
	})
	appendGroups(t, log, state, 30)
	finishMaintenance(t, log)
}

func TestReadsRacingWithRecyclingNeverReportCorruption(t *testing.T) {
	log := openIntactLog(t, newTestConfig(memoryfs.New()))
	var oldestIndex atomic.Uint64
	var isDone atomic.Bool
	var group sync.WaitGroup
	group.Go(func() {
		for !isDone.Load() {
			if _, err := log.Maintain(); err != nil {
				t.Error(err)
			}
		}
	})
	group.Go(func() {
		for !isDone.Load() {
			index := raft.Index(oldestIndex.Load())
			entries, err := log.ReadEntries(index, index+5, 1000)
			if !errors.Is(err, ErrUnavailable) && (err != nil || string(entries[0].Data) != fmt.Sprintf("%0100d", index)) {
				t.Errorf("index %d: entries = %v, error = %v", index, entries, err)
			}
		}
	})
	defer group.Wait()
	defer isDone.Store(true)
	var state model
	for range 500 {
		state = appendGroups(t, log, state, 15)
		write := raft.Write{Compact: &raft.Base{Index: state.getLastIndex() - 3}}
		require.NoError(t, log.Persist([]raft.Write{write}))
		state = state.applyWrite(write)
		oldestIndex.Store(uint64(state.base.Index + 1))
	}
}

func TestEntrySizeLimit(t *testing.T) {
	require.LongRun(t)
	config := newTestConfig(memoryfs.New())
	write := raft.Write{Entries: []raft.Entry{{Index: 1, Term: 1, Data: bytes.Repeat([]byte("freight "), 12<<20)}}}
	require.NoError(t, openIntactLog(t, config).Persist([]raft.Write{write}))
	log := openIntactLog(t, config)
	require.NoError(t, model{}.applyWrite(write).compareWithLog(log))

	encoder := groupEncoder{payload: make([]byte, maxPayloadSize+1)}
	if err := encoder.encodeRecord(2, 0); err == nil {
		t.Fatal("a payload above maxPayloadSize was accepted")
	}
}
