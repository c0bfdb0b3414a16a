package snapshot

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/zstd"

	"quorate/internal/harness/require"
	"quorate/internal/platform/codec"
	"quorate/internal/storage/filesystem/memoryfs"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

func TestCompressionSavesWhatPagesShare(t *testing.T) {
	source, page := openReplica(t, memoryfs.New()), make([]byte, pagestore.PageSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(page)
	for number := range uint32(pagestore.GroupSize) {
		page[0] = byte(number)
		require.NoError(t, source.Writer().WritePage(0, number, page))
	}
	require.NoError(t, errors.Join(source.Writer().Commit(1, nil), pagestoretest.CheckpointLatest(t, source.Store)))
	destination := openReplica(t, memoryfs.New())
	result := runTransfer(t, source, destination, transfer{serve: ServeOptions{ShouldCompress: func() bool { return true }}})
	actual := make([]byte, pagestore.PageSize)
	require.NoError(t, errors.Join(result.fetchErr, result.serveErr, destination.Writer().ReadPage(0, pagestore.GroupSize-1, actual)))
	if !bytes.Equal(actual, page) || result.progress.ReceivedBytes > 10*pagestore.PageSize {
		t.Fatalf("received %d bytes or a wrong page, expected at most %d", result.progress.ReceivedBytes, 10*pagestore.PageSize)
	}
}

func TestCompressedPagesCannotExceedTheMessageLimit(t *testing.T) {
	encoder, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	for _, payload := range [][]byte{encoder.EncodeAll(make([]byte, 2*maxPayloadBytes), nil), []byte("no frame")} {
		reply := newMessage(kindCompressedPages)
		reply.content = append(reply.content, payload...)
		require.ErrorIs(t, decompressPages(reply), codec.ErrMalformed)
	}
}
