package pagestore_test

import (
	"bytes"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/storage/pagestore"
)

func TestScanPagesMergesReadsAndKeepsOtherPagesCached(t *testing.T) {
	runOnColdStore(t, func(t *testing.T, s *coldStore) {
		const pagesPerCall, pagesPerPrefetch, hotEndNumber = 32, 256, 512
		s.verifyPages(0, hotEndNumber, 8)
		pages, actual := make([]pagestore.PageID, coldPageCount+pagesPerPrefetch), make([]byte, (coldPageCount+pagesPerPrefetch)*pagestore.PageSize)
		for number := range pages {
			pages[number].Number = uint32(number)
		}
		s.requireCost(coldPageCount/8, coldPageCount/16, func() {
			for start := 0; start < len(pages); start += pagesPerCall {
				if start%pagesPerPrefetch == 0 {
					s.version.PrefetchPages(pages[start:][:pagesPerPrefetch])
				}
				require.NoError(t, s.version.ScanPages(pages[start:][:pagesPerCall], actual[start*pagestore.PageSize:], len(pages)))
			}
		})
		s.requireCost(0, 0, func() { s.verifyPages(0, hotEndNumber, 8) })
		expected := make([]byte, pagestore.PageSize)
		for number := range pages {
			if require.NoError(t, s.version.ReadPage(0, uint32(number), expected)); !bytes.Equal(actual[number*pagestore.PageSize:][:pagestore.PageSize], expected) {
				t.Fatalf("ScanPages and ReadPage differ in page %d", number)
			}
		}
	})
}
