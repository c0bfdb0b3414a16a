package raftlog

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"quorate/internal/consensus/raft"
	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem/memoryfs"
)

// TestPowerFailureAtEveryOperationKeepsAcknowledgedGroups takes a crash image before each write, sync,
// rename and removal, including those of recovery and maintenance.
func TestPowerFailureAtEveryOperationKeepsAcknowledgedGroups(t *testing.T) {
	imageCount := 0
	for seed := range uint64(12) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), memoryfs.New()
		var acknowledged, inFlight model
		disk.SetHook(func(operation memoryfs.Operation, path string) error {
			if operation == memoryfs.OperationRead {
				return nil
			}
			image := disk.Clone()
			image.Crash(random.Uint64())
			imageCount++
			recovered := openIntactLog(t, newTestConfig(image))
			if err := acknowledged.compareWithLog(recovered); err != nil && inFlight.compareWithLog(recovered) != nil {
				t.Fatalf("seed %d, before %s of %s: %v", seed, operation, path, err)
			}
			return nil
		})
		log := openIntactLog(t, newTestConfig(disk))
		for range 100 {
			var writes []raft.Write
			writes, inFlight = acknowledged.generateGroup(random, 300)
			require.NoError(t, log.Persist(writes))
			acknowledged = inFlight
			switch random.IntN(8) {
			case 0:
				require.NoError(t, log.Close())
				log = openIntactLog(t, newTestConfig(disk))
			case 1:
				finishMaintenance(t, log)
			}
		}
	}
	t.Logf("checked %d crash images", imageCount)
}

// TestRepeatedCrashesKeepAcknowledgedGroups continues on the crashed disk, so torn writes accumulate.
func TestRepeatedCrashesKeepAcknowledgedGroups(t *testing.T) {
	require.LongRun(t)
	for seed := range uint64(100) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), memoryfs.New()
		config, maxDataSize, groupCount := newTestConfig(disk), 300, 150
		config.VerifyAll = seed%2 == 0
		switch seed % 50 {
		case 0: // Groups of several records.
			config.SegmentSize, maxDataSize, groupCount = 1<<20, recordDataSize, 20
		case 1, 2, 3: // Segments of several chunks.
			config.SegmentSize, maxDataSize = 4*chunkSize, 4000
		}
		log := openIntactLog(t, config)
		var state model
		for range groupCount {
			if random.IntN(4) == 0 {
				disk.FailFrom(1+random.IntN(5), syscall.EIO)
			}
			_, _ = log.Maintain()
			writes, next := state.generateGroup(random, maxDataSize)
			if log.Persist(writes) == nil {
				state = next
				continue
			}
			if disk.CloseFiles(); random.IntN(3) > 0 {
				disk.Crash(random.Uint64())
			}
			log = openIntactLog(t, config)
			if next.compareWithLog(log) == nil {
				state = next
			} else if err := state.compareWithLog(log); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
		if err := state.compareWithLog(log); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestFailedSyncIsFinalAndRestartRewritesTheGroup(t *testing.T) {
	disk := memoryfs.New()
	log := openIntactLog(t, newTestConfig(disk))
	state := appendGroups(t, log, model{}, 2)
	write := raft.Write{HardState: &raft.HardState{Term: 9}}
	disk.FailAt(2, syscall.EIO)
	for attempt := range 2 {
		if err := log.Persist([]raft.Write{write}); !errors.Is(err, syscall.EIO) {
			t.Fatalf("attempt %d: error = %v, expected EIO", attempt, err)
		}
	}
	disk.MarkPagesClean()
	disk.CloseFiles()
	state = appendGroups(t, openIntactLog(t, newTestConfig(disk)), state.applyWrite(write), 1)
	disk.Crash(1)
	require.NoError(t, state.compareWithLog(openIntactLog(t, newTestConfig(disk))))
}

func TestFullDiskStopsMaintenanceButNotWritesToPreparedSegments(t *testing.T) {
	disk := memoryfs.New()
	log := openIntactLog(t, newTestConfig(disk))
	state := appendGroups(t, log, model{}, 1)
	finishMaintenance(t, log)
	disk.SetCapacity(1)
	state = appendGroups(t, log, state, 11)
	if _, err := log.Maintain(); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Maintain error = %v, expected ENOSPC", err)
	}
	entry := raft.Entry{Index: 13, Term: 12, Data: make([]byte, 2*testSegmentSize)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(entry.Data)
	if err := log.Persist([]raft.Write{{Entries: []raft.Entry{entry}}}); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Persist error = %v, expected ENOSPC", err)
	}
	disk.CloseFiles()
	require.NoError(t, state.compareWithLog(openIntactLog(t, newTestConfig(disk))))
}
