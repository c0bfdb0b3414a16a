package archive

import (
	"bytes"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/storage/pagestore"
)

func TestFindPageReturnsTheLatestContent(t *testing.T) {
	for seed := range uint64(3) {
		f := newFixture(t, seed, "")
		f.fillSpace(3 * chunkPages / 2)
		f.writeCheckpoint(f.changeAtRandom)
		for range 12 {
			f.changeAtRandom()
		}
		f.shipLog(true)
		coverage, expected := f.getCoverage(), make([]byte, pagestore.PageSize)
		for range 25 {
			page := pagestore.PageID{Number: f.random.Uint32N(f.store.Writer().PageCount(0))}
			require.NoError(t, f.store.Writer().ReadPage(page.Space, page.Number, expected))
			if bytes.Count(expected, []byte{0}) == len(expected) { // An unwritten page has no record to lose.
				continue
			}
			if actual, err := coverage.FindPage(t.Context(), page, pagestore.HashPage(expected)); !bytes.Equal(actual, expected) {
				t.Fatalf("seed %d: page %d differs; error = %v", seed, page.Number, err)
			}
		}
		if _, err := coverage.FindPage(t.Context(), pagestore.PageID{}, 1); err == nil {
			t.Errorf("seed %d: FindPage succeeded for a hash that the page never had", seed)
		}
	}
}
