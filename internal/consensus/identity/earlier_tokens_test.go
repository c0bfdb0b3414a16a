package identity

import (
	"encoding/binary"
	"path/filepath"
	"testing"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/harness/require"
	"quorate/internal/platform/codec"
	"quorate/internal/storage/filesystem"
	"quorate/internal/storage/filesystem/memoryfs"
)

// downgradeRuntime leaves the files that release 0.5.0 would have written for the running process.
func (h *host) downgradeRuntime() {
	token, progress := h.store.token, h.store.log.Progress()
	token.state.startNumber = 1
	require.NoError(h.t, token.writeBothSlots())
	files := map[string][]byte{lineageSuffix: appendLineage([]byte("QRTLIN\r\n\x01"), h.store.Lineage)}
	if len(h.store.Lineage) > 1 {
		content := append(append([]byte(progressMagic+"\x01"), token.state.incarnation[:]...), progress.ClusterID[:]...)
		for _, value := range []uint64{token.state.position.Sequence, uint64(progress.Last.Term), uint64(progress.Last.Term), uint64(progress.Last.Index)} {
			content = binary.LittleEndian.AppendUint64(content, value)
		}
		files[progressSuffix] = content
	}
	for suffix, content := range files {
		require.NoError(h.t, filesystem.ReplaceFile(h.runtime, h.getTokenPath()+suffix, codec.AppendChecksum(content)))
	}
	for _, path := range h.listMarkPaths() {
		require.NoError(h.t, h.runtime.Remove(path))
	}
}

func TestTokenOfRelease050RefutesOnlyARolledBackDisk(t *testing.T) {
	for name, continueSchedule := range map[string]func(h *host, image *memoryfs.FileSystem){
		"restore during the upgrade": func(h *host, image *memoryfs.FileSystem) {
			h.disk = image
			h.restartProcess(ContinuityErased)
		},
		"restore after the upgrade": func(h *host, image *memoryfs.FileSystem) {
			h.restartProcess(ContinuityContinued)
			h.disk = image
			h.restartProcess(ContinuityErased)
		},
		"restore after many wipes": func(h *host, image *memoryfs.FileSystem) {
			for range maxTokenCount + 5 {
				h.disk = memoryfs.New()
				h.restartProcess(ContinuityEmpty)
			}
			h.disk = image
			h.restartProcess(ContinuityErased)
		},
		"image that began a segment elsewhere without a new entry": func(h *host, image *memoryfs.FileSystem) {
			h.disk = image
			former := h.moveTo(memoryfs.NewTmpfs(), ContinuityExtended)
			for range 40 {
				require.NoError(t, h.store.Persist(nil))
			}
			h.moveTo(former, ContinuityErased)
		},
		"complete disk returns after several segments": func(h *host, _ *memoryfs.FileSystem) {
			former := h.moveTo(memoryfs.NewTmpfs(), ContinuityExtended)
			h.appendEntries(40)
			h.moveTo(former, ContinuityExtended)
		},
	} {
		for _, hasRebooted := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				h := newHost(t)
				image := h.disk.Clone()
				if hasRebooted {
					h.moveTo(memoryfs.NewTmpfs(), ContinuityExtended)
				}
				h.appendEntries(1)
				h.downgradeRuntime()
				continueSchedule(h, image)
			})
		}
	}
}

func TestDiskThatIsAheadPassesTheTokenOfItsCopy(t *testing.T) {
	h := newHost(t)
	original := h.disk.Clone()
	h.moveTo(memoryfs.NewTmpfs(), ContinuityExtended)
	h.appendEntries(1)
	h.downgradeRuntime()
	h.disk = original
	former := h.moveTo(memoryfs.NewTmpfs(), ContinuityExtended)
	h.appendEntries(2)
	h.moveTo(former, ContinuityExtended)
}

func TestTokenThatRelease050EvictedRefutesItsDisk(t *testing.T) {
	h := newHost(t)
	h.downgradeRuntime()
	path := h.getTokenPath()
	require.NoError(t, filesystem.ReplaceFile(h.runtime, filepath.Join(filepath.Dir(path), evictedName), []byte(filepath.Base(path)+"\n")))
	require.NoError(t, h.runtime.Remove(path))
	h.restartProcess(ContinuityErased)
}

// Release 0.4.0 wrote neither file for some tokens, and an interrupted start of 0.5.0 could leave them out.
func TestTokenWithoutALineageFileRefutesAnImageOfAnEarlierIncarnation(t *testing.T) {
	for _, entryCount := range []int{0, 1, 40} {
		h := newHost(t)
		h.moveTo(memoryfs.NewTmpfs(), ContinuityExtended)
		h.appendEntries(1)
		image := h.disk.Clone()
		h.appendEntries(2)
		h.moveTo(memoryfs.NewTmpfs(), ContinuityExtended)
		h.downgradeRuntime()
		h.removeEarlierFiles(lineageSuffix, progressSuffix)
		h.disk = image
		former := h.moveTo(memoryfs.NewTmpfs(), ContinuityExtended)
		h.appendEntries(entryCount)
		h.moveTo(former, ContinuityErased)
	}
}

func TestTokenWithoutOtherFilesKeepsACompleteDisk(t *testing.T) {
	h := newHost(t)
	h.moveTo(memoryfs.NewTmpfs(), ContinuityExtended)
	h.downgradeRuntime()
	h.removeEarlierFiles(lineageSuffix, progressSuffix)
	former := h.moveTo(memoryfs.NewTmpfs(), ContinuityExtended)
	h.appendEntries(40)
	h.moveTo(former, ContinuityExtended)
}

func (h *host) removeEarlierFiles(suffixes ...string) {
	for _, suffix := range suffixes {
		require.NoError(h.t, h.runtime.Remove(h.getTokenPath()+suffix))
	}
}

func TestTokenOfACopyRefutesADiskThatItCannotShowToBeAhead(t *testing.T) {
	for name, downgrade := range map[string]func(h *host){
		"equal log": func(h *host) {
			h.appendEntries(1)
			h.downgradeRuntime()
		},
		"another cluster": func(h *host) {
			h.clusterID = membership.ClusterID{2}
			require.NoError(t, h.store.Persist([]raft.Write{{HardState: &raft.HardState{Term: 4, ClusterID: h.clusterID}}}))
			h.downgradeRuntime()
			h.clusterID = membership.ClusterID{}
		},
		"no progress file": func(h *host) {
			h.downgradeRuntime()
			h.removeEarlierFiles(progressSuffix)
		},
		"outdated progress file": func(h *host) {
			h.downgradeRuntime()
			path := h.getTokenPath() + progressSuffix
			content := h.readFile(h.runtime, path)
			h.appendEntries(3)
			h.downgradeRuntime()
			require.NoError(t, filesystem.ReplaceFile(h.runtime, path, content))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			original := h.disk.Clone()
			h.moveTo(memoryfs.NewTmpfs(), ContinuityExtended)
			h.appendEntries(1)
			downgrade(h)
			h.disk = original
			former := h.moveTo(memoryfs.NewTmpfs(), ContinuityExtended)
			h.appendEntries(2)
			h.moveTo(former, ContinuityErased)
		})
	}
}

// The disk's log no longer has the token's group, and its identity file names only the start of its last incarnation.
func TestStartsFileShowsWhereTheIncarnationOfATokenEnded(t *testing.T) {
	for expected, missingEntryCount := range map[ContinuityResult]int{ContinuityExtended: 0, ContinuityErased: 2} {
		h := newHost(t)
		image, endSequence := h.disk.Clone(), h.store.log.Position().Sequence
		h.appendEntries(missingEntryCount)
		h.downgradeRuntime()
		h.disk = image
		former := h.moveTo(memoryfs.NewTmpfs(), ContinuityExtended)
		h.appendEntries(40)
		h.moveTo(memoryfs.NewTmpfs(), ContinuityExtended)
		content := codec.AppendUint(appendLineage([]byte(startsMagic+"\x01"), h.store.Lineage[1:2]), endSequence)
		require.NoError(t, filesystem.ReplaceFile(h.disk, "/data/"+startsName, codec.AppendChecksum(content)))
		h.moveTo(former, expected)
	}
}
