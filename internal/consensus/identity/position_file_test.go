package identity

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem/memoryfs"
)

func newStandaloneHost(t *testing.T) *host {
	h := &host{t: t, disk: memoryfs.New(), runtime: memoryfs.NewTmpfs(), random: rand.NewChaCha8([32]byte{})}
	require.NoError(t, h.openStandalone(false))
	h.appendEntries(2)
	return h
}

func (h *host) openStandalone(acceptsDataLoss bool) (err error) {
	config := h.getConfig()
	config.IsStandalone, config.AcceptDataLoss = true, acceptsDataLoss
	h.store, err = Open(config)
	return err
}

func TestStandaloneNodeDetectsALostTailAfterAPowerFailure(t *testing.T) {
	for name, damageLog := range map[string]func(h *host, image *memoryfs.FileSystem){
		"flipped byte": func(h *host, _ *memoryfs.FileSystem) {
			require.NoError(t, h.disk.FlipByte(firstSegmentPath, int64(len(h.readFile(h.disk, firstSegmentPath))-1)))
		},
		"several groups": func(h *host, image *memoryfs.FileSystem) { h.restoreFile(image, firstSegmentPath) },
	} {
		h := newStandaloneHost(t)
		image := h.disk.Clone()
		h.appendEntries(2)
		h.cutPower()
		damageLog(h, image)
		for range 2 {
			if err := h.openStandalone(false); !errors.Is(err, ErrDataLoss) {
				t.Fatalf("%s: error = %v, expected ErrDataLoss", name, err)
			}
		}
		require.NoError(t, h.openStandalone(true))
		h.cutPower()
		require.NoError(t, h.openStandalone(false))
	}
}

func TestStandaloneNodeStartsAfterAPowerFailureAtAnyOperation(t *testing.T) {
	for operationNumber, isComplete := 1, false; !isComplete; operationNumber++ {
		for seed := range uint64(8) {
			h := newStandaloneHost(t)
			h.cutPower()
			h.disk.FailFrom(operationNumber, syscall.EIO)
			isComplete = h.openStandalone(false) == nil && h.appendEntry() == nil && h.appendEntry() == nil
			h.disk.Crash(seed)
			h.runtime.Crash(0)
			if err := h.openStandalone(false); err != nil {
				t.Fatalf("operation %d, seed %d: %v", operationNumber, seed, err)
			}
		}
	}
}
