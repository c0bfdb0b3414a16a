package identity

import (
	"encoding/binary"
	"path/filepath"
	"testing"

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
