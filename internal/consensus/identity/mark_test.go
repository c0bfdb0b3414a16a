package identity

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem/memoryfs"
)

// moveTo starts the disk on the host with runtime, and returns the runtime directory that it leaves.
func (h *host) moveTo(runtime *memoryfs.FileSystem, expected ContinuityResult) (previous *memoryfs.FileSystem) {
	h.t.Helper()
	h.killProcess()
	previous, h.runtime = h.runtime, runtime
	h.restartProcess(expected)
	return previous
}

func (h *host) listMarkPaths() []string {
	return slices.DeleteFunc(h.runtime.ListPaths(), func(path string) bool { return !strings.HasSuffix(path, markSuffix) })
}

// The schedule of identity-13, in which the host had evicted or pruned its record of the image.
func TestImageThatRanOnAFormerHostIsRefutedAfterManyWipesOrReboots(t *testing.T) {
	for _, isEvicted := range []bool{true, false} {
		h := newHost(t)
		restored := h.disk.Clone()
		h.appendEntries(1)
		h.disk = restored
		former := h.moveTo(memoryfs.NewTmpfs(), ContinuityExtended)
		h.appendEntries(2)
		image := h.disk.Clone()
		for range 300 {
			if h.appendEntries(1); isEvicted {
				h.disk = memoryfs.New()
				h.restartProcess(ContinuityEmpty)
			} else {
				h.moveTo(memoryfs.NewTmpfs(), ContinuityExtended)
			}
		}
		h.disk = image
		h.moveTo(h.moveTo(former, ContinuityExtended), ContinuityErased)
	}
}

// The schedules of hist14-2 and core15-2.
func TestCompleteDiskWithAFullLineageMovesWithoutALeader(t *testing.T) {
	h := newHost(t)
	runtimes := []*memoryfs.FileSystem{memoryfs.NewTmpfs(), memoryfs.NewTmpfs(), h.runtime}
	for range MaxLineageLength {
		h.moveTo(memoryfs.NewTmpfs(), ContinuityExtended)
		h.appendEntries(1)
	}
	for number := range 9 {
		h.moveTo(runtimes[number%3], ContinuityExtended)
		for range 40 * (number % 2) { // The log begins another segment.
			require.NoError(t, h.store.Persist([]raft.Write{{HardState: &raft.HardState{Term: h.store.log.Progress().Term + 1}}}))
		}
	}
}

// The schedule of ops14-1.
func TestStandaloneDiskOpensAfterARefusedStartOfItsImage(t *testing.T) {
	h := newStandaloneHost(t)
	complete, image := h.disk, h.disk.Clone()
	h.appendEntries(1)
	h.cutPower()
	for _, h.disk = range []*memoryfs.FileSystem{image, complete} {
		require.NoError(t, h.openStandalone(false))
		h.killProcess()
	}
}

func TestStandaloneHostRefusesEveryCopyThatLacksItsWrites(t *testing.T) {
	h := newStandaloneHost(t)
	h.clusterID = membership.ClusterID{1}
	h.appendEntries(1)
	image, fork := h.disk.Clone(), &host{t: t, disk: h.disk.Clone(), runtime: memoryfs.NewTmpfs(), random: h.random, clusterID: h.clusterID}
	h.cutPower()
	require.NoError(t, h.openStandalone(false))
	h.appendEntries(2)
	require.NoError(t, fork.openStandalone(false))
	fork.appendEntries(5)
	fork.killProcess()
	h.killProcess()
	for _, h.disk = range []*memoryfs.FileSystem{fork.disk, image} {
		require.ErrorIs(t, h.openStandalone(false), ErrDataLoss)
	}

	require.NoError(t, h.openStandalone(true))
	h.appendEntries(1)
	h.killProcess()
	require.NoError(t, h.runtime.Remove(h.getTokenPath()))
	require.NoError(t, h.openStandalone(false))

	other := &host{t: t, disk: memoryfs.New(), runtime: h.runtime, random: h.random, clusterID: membership.ClusterID{2}}
	require.NoError(t, other.openStandalone(false))
	other.appendEntries(1)
	require.NoError(t, errors.Join(other.store.Close(), h.runtime.Remove(other.getTokenPath())))
	require.NoError(t, other.openStandalone(false))
}

func TestConcurrentProcessesOfOneNodeIDBothLeaveTheirMark(t *testing.T) {
	h := newHost(t)
	second := &host{t: t, disk: memoryfs.New(), runtime: h.runtime, random: h.random}
	var err error
	second.store, err = Open(second.getConfig())
	require.NoError(t, err)
	second.appendEntries(5)
	image := second.disk.Clone()
	second.appendEntries(1)
	h.appendEntries(1)
	h.disk = image
	h.restartProcess(ContinuityErased)
}

func TestDamagedMarkRefutesEveryDiskButTheTokensOwn(t *testing.T) {
	h := newHost(t)
	path := h.listMarkPaths()[0]
	require.NoError(t, errors.Join(h.runtime.FlipByte(path, 20), h.runtime.FlipByte(path, int64(markSlotSize)+20)))
	h.restartProcess(ContinuityContinued)
	h.appendEntries(1)
	h.moveTo(h.moveTo(memoryfs.NewTmpfs(), ContinuityExtended), ContinuityErased)
}

func TestDeletedMarkIsRecreated(t *testing.T) {
	h := newHost(t)
	image := h.disk.Clone()
	h.appendEntries(1)
	require.NoError(t, h.runtime.Remove(h.listMarkPaths()[0]))
	if wasDeleted, err := h.store.RecreateDeletedToken(); !wasDeleted || err != nil {
		t.Fatalf("wasDeleted = %t with error %v", wasDeleted, err)
	}
	h.disk = image
	h.restartProcess(ContinuityErased)
}

func TestRestartNeedsNoSpaceInTheRuntimeDirectory(t *testing.T) {
	h := newHost(t)
	h.clusterID = membership.ClusterID{1}
	h.appendEntries(2)
	usedBytes := 0
	for _, path := range h.runtime.ListPaths() {
		usedBytes += len(h.readFile(h.runtime, path))
	}
	h.runtime.SetCapacity(int64(usedBytes))
	h.restartProcess(ContinuityContinued)
	h.appendEntries(2)
	h.disk = memoryfs.New()
	_, err := Open(h.getConfig())
	require.ErrorIs(t, err, syscall.ENOSPC)
}
