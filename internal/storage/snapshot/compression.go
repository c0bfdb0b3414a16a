package snapshot

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"quorate/internal/platform/codec"
	"quorate/internal/platform/scheduler"
)

// Records are compressed one by one, for speed. Zstandard over a whole group of them saves another 39% of the freight
// data, for 15 µs a page (journal/decisions/replacement.md).
const (
	minCompressedPayloadBytes = 32 << 10
	// compressionStepBytes is one block of the encoder.
	compressionStepBytes = 64 << 10
	// A transfer compresses on at most one in processorsPerCompressor processors, and sends further groups as they are.
	processorsPerCompressor, maxCompressorCount = 4, 4
)

// These constructors fail only for invalid options.
var (
	compressorPool = sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1),
			zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(maxPayloadBytes/2))
		return encoder
	}}
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(storeWorkerCount), zstd.WithDecoderMaxMemory(maxPayloadBytes))
)

// newCompressionPermits returns a semaphore with room for the groups that one transfer may compress at once.
func newCompressionPermits() chan struct{} {
	return make(chan struct{}, min(max(scheduler.GetProcessorCount()/processorsPerCompressor, 1), maxCompressorCount))
}

// compressPages returns pages, or releases it and returns a shorter message of kindCompressedPages. It does not wait
// for one of permits.
func compressPages(pages *message, permits chan struct{}) *message {
	if len(pages.payload()) < minCompressedPayloadBytes {
		return pages
	}
	select {
	case permits <- struct{}{}:
		defer func() { <-permits }()
	default:
		return pages
	}
	encoder, compressed := compressorPool.Get().(*zstd.Encoder), newMessage(kindCompressedPages)
	defer compressorPool.Put(encoder)
	output := bytes.NewBuffer(compressed.content)
	encoder.ResetContentSize(output, int64(len(pages.payload())))
	for step := range slices.Chunk(pages.payload(), compressionStepBytes) {
		_, _ = encoder.Write(step) // Close reports any error.
		scheduler.YieldProcessor()
	}
	err := encoder.Close()
	if compressed.content = output.Bytes(); err != nil || len(compressed.content) >= len(pages.content) {
		compressed, pages = pages, compressed
	}
	pages.release()
	return compressed
}

// decompressPages turns reply into a message of kindPages, unless it is one.
func decompressPages(reply *message) (err error) {
	if reply.kind() != kindCompressedPages {
		return nil
	}
	pages := newMessage(kindPages)
	defer pages.release()
	content, err := decompressor.DecodeAll(reply.payload(), pages.content)
	if err != nil {
		return fmt.Errorf("%w: decompress pages: %w", codec.ErrMalformed, err)
	}
	reply.content, pages.content = content, reply.content
	return nil
}
