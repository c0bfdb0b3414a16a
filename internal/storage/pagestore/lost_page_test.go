package pagestore_test

import (
	"bytes"
	"errors"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

var errNoCopy = errors.New("no copy")

// damageSecondPage flips a byte of the record of page 1, in a store whose first checkpoint wrote it.
func (f *fixture) damageSecondPage() {
	for offset := int64(0); ; offset += 100 {
		require.NoError(f.t, f.disk.FlipByte(firstSegmentPath, offset))
		if state, _ := f.InspectPage(pagestore.PageID{Number: 1}); state != pagestore.PageIntact {
			f.pageLoss = errNoCopy
			return
		}
		require.NoError(f.t, f.disk.FlipByte(firstSegmentPath, offset))
	}
}

func (f *fixture) expectPageState(number uint32, expected pagestore.PageState) {
	f.t.Helper()
	if actual, _ := f.InspectPage(pagestore.PageID{Number: number}); actual != expected {
		f.t.Fatalf("state of page %d = %d, expected %d", number, actual, expected)
	}
}

func TestLostPageFailsOnlyItsReaders(t *testing.T) {
	f, content := newFixtureWithGarbage(t), make([]byte, pagestore.PageSize)
	require.NoError(t, f.Writer().ReadPage(0, 1, content))
	f.damageSecondPage()
	f.expectPageState(1, pagestore.PageSubstituted) // By the cache.
	f.reopenStore()
	f.expectPageState(1, pagestore.PageDamaged)
	f.expectPageState(2, pagestore.PageIntact)
	f.expectPageState(5000, pagestore.PageAbsent)

	err := f.pages.VerifyLatest(f.Store)
	require.ErrorIs(t, err, pagestore.ErrPageLost)
	require.ErrorIs(t, err, errNoCopy)
	require.NoError(t, f.Scrub(t.Context(), pagestoretest.Unpaced))
	f.SetSpaceLow(true)
	for range 50 {
		require.NoError(t, pagestoretest.CheckpointLatest(t, f.Store))
	}
	if actual := f.Statistics(); actual.DiskBytes > actual.LiveBytes*12/10 {
		t.Errorf("DiskBytes = %d, expected at most 1.2 times LiveBytes %d", actual.DiskBytes, actual.LiveBytes)
	}
	require.NoError(t, errors.Join(f.corruptionErrors...))

	f.AddSubstitute(bytes.Repeat([]byte{1}, pagestore.PageSize))
	f.expectPageState(1, pagestore.PageDamaged)
	f.AddSubstitute(content)
	require.NoError(t, f.pages.VerifyLatest(f.Store))
	f.commitPages(1, 1)
	f.expectPageState(1, pagestore.PageIntact)
	f.checkpointPages(0, 0)
	f.reopenStore()
	require.NoError(t, errors.Join(f.pages.VerifyLatest(f.Store), f.VerifyUsage()))
}
