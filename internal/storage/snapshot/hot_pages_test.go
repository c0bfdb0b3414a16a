package snapshot

import (
	"net"
	"testing"

	"golang.org/x/sync/errgroup"

	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem/memoryfs"
	"quorate/internal/storage/pagestore"
)

func TestReceiverCachesThePagesThatItsSourceReadsRepeatedly(t *testing.T) {
	source, destination := openReplica(t, newSource(t, sourcePageCount).disk), openReplica(t, memoryfs.New())
	require.NoError(t, runTransfer(t, source, destination, transfer{}).fetchErr)
	isHot, page := map[uint32]bool{0: true, 7: true, 8: true, 300: false, sourcePageCount - 1: true}, make([]byte, pagestore.PageSize)
	for number, isRepeated := range isHot {
		if require.NoError(t, source.Writer().ReadPage(1, number, page)); isRepeated {
			require.NoError(t, source.Writer().ReadPage(1, number, page))
		}
	}
	sourceConnection, connection := net.Pipe()
	var server errgroup.Group
	server.Go(func() error { return Serve(t.Context(), sourceConnection, source.Store, ServeOptions{}) })
	hot, err := FetchHotPages(t.Context(), connection)
	require.NoError(t, err)
	require.NoError(t, server.Wait())
	destination.LoadHotPages(t.Context(), hot)
	version := destination.Acquire()
	defer version.Release()
	for number := range uint32(sourcePageCount) {
		if isCached := version.ReadCachedPage(pagestore.PageID{Space: 1, Number: number}, page); isCached != isHot[number] {
			t.Errorf("page %d: isCached = %t, expected %t", number, isCached, isHot[number])
		}
	}
}
