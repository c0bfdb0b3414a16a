package identity

import (
	"errors"
	"slices"
	"syscall"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem/memoryfs"
)

type scenario struct {
	expected ContinuityResult
	// image is a copy of the disk, taken just before.
	injectFault func(h *host, image *memoryfs.FileSystem)
}

var scenarios = map[string]scenario{
	"process restart":            {ContinuityContinued, func(*host, *memoryfs.FileSystem) {}},
	"restore of a current image": {ContinuityContinued, func(h *host, image *memoryfs.FileSystem) { h.disk = image }},
	"exit between sync and token update": {ContinuityContinued, func(h *host, _ *memoryfs.FileSystem) {
		h.runtime.FailAt(1, syscall.EIO)
		if h.appendEntry() == nil {
			h.t.Fatal("Persist succeeded without a token update")
		}
	}},
	"one corrupt token slot": {ContinuityContinued, func(h *host, _ *memoryfs.FileSystem) {
		require.NoError(h.t, h.runtime.FlipByte(h.getTokenPath(), 20))
	}},
	"reboot":          {ContinuityExtended, func(h *host, _ *memoryfs.FileSystem) { h.cutPower() }},
	"another boot ID": {ContinuityExtended, func(h *host, _ *memoryfs.FileSystem) { h.bootID = "next" }},
	"runtime directory on a disk": {ContinuityExtended, func(h *host, _ *memoryfs.FileSystem) {
		h.runtime = memoryfs.New()
		h.restartProcess(ContinuityExtended)
	}},
	"volume returns to a former host": {ContinuityExtended, func(h *host, _ *memoryfs.FileSystem) {
		formerRuntime := h.runtime
		h.runtime = memoryfs.NewTmpfs()
		h.restartProcess(ContinuityExtended)
		h.runtime = formerRuntime
	}},
	"token older than the newest segment": {ContinuityExtended, func(h *host, _ *memoryfs.FileSystem) {
		oldRuntime := h.runtime.Clone()
		h.appendEntries(30)
		h.runtime = oldRuntime
	}},
	"wipe": {ContinuityEmpty, func(h *host, _ *memoryfs.FileSystem) { h.disk = memoryfs.New() }},
	"restore": {ContinuityErased, func(h *host, image *memoryfs.FileSystem) {
		h.appendEntries(1)
		h.disk = image
	}},
	"restore after a wipe and a restore": {ContinuityErased, func(h *host, image *memoryfs.FileSystem) {
		h.appendEntries(1)
		h.disk = memoryfs.New()
		h.restartProcess(ContinuityEmpty)
		h.disk = image.Clone()
		h.restartProcess(ContinuityErased)
		h.disk = image
	}},
	"current image from before a reboot": {ContinuityExtended, func(h *host, image *memoryfs.FileSystem) {
		h.cutPower()
		h.restartProcess(ContinuityExtended)
		h.disk = image
	}},
	"restore from before a reboot": {ContinuityErased, func(h *host, image *memoryfs.FileSystem) {
		h.appendEntries(1)
		h.cutPower()
		h.restartProcess(ContinuityExtended)
		h.disk = image
	}},
	"longer divergent history": {ContinuityErased, func(h *host, image *memoryfs.FileSystem) {
		fork := &host{t: h.t, disk: image, runtime: h.runtime.Clone(), random: h.random}
		fork.restartProcess(ContinuityContinued)
		fork.appendEntries(2)
		h.appendEntries(1)
		h.disk = image
	}},
	"two corrupt token slots": {ContinuityErased, func(h *host, _ *memoryfs.FileSystem) {
		require.NoError(h.t, errors.Join(h.runtime.FlipByte(h.getTokenPath(), 20),
			h.runtime.FlipByte(h.getTokenPath(), int64(slotSize)+20)))
	}},
	"corrupt last group that the token covers": {ContinuityErased, func(h *host, _ *memoryfs.FileSystem) {
		require.NoError(h.t, h.disk.FlipByte(firstSegmentPath, int64(len(h.readFile(h.disk, firstSegmentPath))-1)))
	}},
	"outdated newest segment": {ContinuityErased, func(h *host, image *memoryfs.FileSystem) {
		h.appendEntries(1)
		h.restoreFile(image, firstSegmentPath)
	}},
	"segment older than the identity file, no token": {ContinuityErased, func(h *host, image *memoryfs.FileSystem) {
		h.appendEntries(1)
		h.cutPower()
		h.restartProcess(ContinuityExtended)
		h.cutPower()
		h.restoreFile(image, firstSegmentPath)
	}},
	"identity file of a wiped disk, no token": {ContinuityErased, func(h *host, image *memoryfs.FileSystem) {
		h.disk = memoryfs.New()
		h.restartProcess(ContinuityEmpty)
		h.cutPower()
		h.restoreFile(image, identityPath)
	}},
	"corrupt log, no token": {ContinuityErased, func(h *host, _ *memoryfs.FileSystem) {
		h.cutPower()
		require.NoError(h.t, h.disk.FlipByte(firstSegmentPath, 300))
	}},
	"missing log, no token": {ContinuityErased, func(h *host, _ *memoryfs.FileSystem) {
		h.cutPower()
		require.NoError(h.t, h.disk.Remove(firstSegmentPath))
	}},
	"corrupt identity file": {
		ContinuityErased,
		func(h *host, _ *memoryfs.FileSystem) { require.NoError(h.t, h.disk.FlipByte(identityPath, 8)) },
	},
	"missing identity file": {ContinuityErased, func(h *host, _ *memoryfs.FileSystem) { require.NoError(h.t, h.disk.Remove(identityPath)) }},
	"erasure at run time, then a reboot": {ContinuityErased, func(h *host, _ *memoryfs.FileSystem) {
		require.NoError(h.t, h.store.EraseLineage("rolled back"))
		if err := h.appendEntry(); !errors.Is(err, ErrLineageErased) {
			h.t.Fatalf("Persist error = %v, expected ErrLineageErased", err)
		}
		h.cutPower()
	}},
	"erasure at run time, then a current image": {ContinuityErased, func(h *host, image *memoryfs.FileSystem) {
		require.NoError(h.t, h.store.EraseLineage("rolled back"))
		h.disk = image
	}},
}

func TestContinuityResults(t *testing.T) {
	for name, tested := range scenarios {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			tested.injectFault(h, h.disk.Clone())
			h.restartProcess(tested.expected)
			if h.appendEntries(12); h.store.HasToken {
				h.restartProcess(ContinuityContinued)
			}
		})
	}
}

// TestInterruptedOpenNeverHidesOrInventsALoss stops Open at each of its disk operations. If the verdict
// does not depend on the token, the interruption is a power failure.
func TestInterruptedOpenNeverHidesOrInventsALoss(t *testing.T) {
	for name, tested := range scenarios {
		for operationNumber, isComplete := 1, false; !isComplete; operationNumber++ {
			for seed := range uint64(4) {
				h := newHost(t)
				original := h.store.Lineage[0]
				tested.injectFault(h, h.disk.Clone())
				h.killProcess()
				require.NoError(h.t, errors.Join(h.disk.MakeDirectory("/data/log"),
					h.disk.SyncDirectory("/data"), h.disk.SyncDirectory("/data/log")))
				h.disk.FailFrom(operationNumber, syscall.EIO)
				_, err := Open(h.getConfig())
				isComplete = err == nil
				h.killProcess()
				h.disk.Crash(seed)
				store, err := Open(h.getConfig())
				require.NoError(h.t, err)
				expectsOriginal := tested.expected == ContinuityContinued || tested.expected == ContinuityExtended
				if slices.Contains(store.Lineage, original) != expectsOriginal || (expectsOriginal && store.Restored.LastIndex < 3) {
					t.Fatalf("%s, operation %d, seed %d: verdict = %s (%s), last index = %d",
						name, operationNumber, seed, store.Continuity, store.Reason, store.Restored.LastIndex)
				}
			}
		}
	}
}
