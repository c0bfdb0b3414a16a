package archive

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"quorate/internal/harness/require"
)

func TestParityRepairsEveryRunOfChangedBytesWithinAStripe(t *testing.T) {
	for _, contentBytes := range []int{0, 1, 17, 18, 1000} {
		content := make([]byte, contentBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It cannot fail.
		envelope := sealObject(nil, "a", content)
		intact := addParity(envelope)
		for offset := range intact {
			for _, runBytes := range []int{0, 1, stripedObject(intact).getStripeBytes()} {
				if runBytes > 1 && offset+runBytes > len(intact)-stripeCount*checksumBytes {
					continue // Such a run can hit the checksums of two stripes with one parity.
				}
				stored := bytes.Clone(intact)
				for changed := offset; changed < offset+runBytes; changed++ {
					stored[changed] ^= 0x40
				}
				if actual, isRepaired := removeParity(stored); !bytes.Equal(actual, envelope) || isRepaired != (runBytes > 0) {
					t.Fatalf("%d bytes of content, %d changed at %d: isRepaired = %t, envelope = %x", contentBytes, runBytes, offset, isRepaired, actual)
				}
			}
		}
	}
}

func TestChangedByteInEveryObjectIsRestoredAndRewritten(t *testing.T) {
	f := newFixture(t, 1, "key")
	f.history.archive.EnableParity()
	f.fillSpace(3)
	f.writeCheckpoint(func() {})
	f.shipLog(false)
	f.fillSpace(3)
	f.shipLog(false)
	paths, _ := f.listFiles()
	intact := map[string][]byte{}
	for _, path := range paths {
		if slices.Contains(protectedDirectories, filepath.Base(filepath.Dir(path))) {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			intact[path] = bytes.Clone(content)
			content[len(content)/2]++
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
	}
	require.NoError(t, f.restoreState(Target{}, f.getLastIndex()))
	if inspection, err := f.history.Inspect(t.Context(), f.latest, f.getLastIndex(), 1<<30); err != nil || inspection.Damage != nil {
		t.Fatalf("damage = %v with error %v, expected none", inspection.Damage, err)
	}
	rewrittenCount := 0
	for path, expected := range intact {
		if content, _ := os.ReadFile(path); bytes.Equal(content, expected) {
			rewrittenCount++
		}
	}
	if rewrittenCount != 2 {
		t.Errorf("%d objects are rewritten, expected the chunk and the segment that the latest state needs", rewrittenCount)
	}
}

func FuzzRemoveParity(f *testing.F) {
	f.Add(addParity(sealObject(nil, "a", []byte("invoice"))))
	f.Fuzz(func(t *testing.T, stored []byte) {
		envelope, _ := removeParity(stored)
		if content, err := openObject(nil, "a", envelope); err == nil && string(content) != "invoice" {
			t.Fatalf("content = %q, expected that of the seed", content)
		}
	})
}

func BenchmarkParity(b *testing.B) {
	envelope := make([]byte, 4<<20)
	b.SetBytes(int64(len(envelope)))
	for b.Loop() {
		removeParity(addParity(envelope))
	}
}
