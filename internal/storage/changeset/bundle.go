package changeset

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"quorate/internal/platform/codec"
)

const (
	// Operations are bundled from minBundleBytes on. Zstandard saves 39% of the freight data's images, for 15 µs a page
	// (journal/decisions/restore.md).
	minBundleBytes = 64 << 10
	// maxBundleBytes limits the operations of a bundle. It exceeds those of the largest share.
	maxBundleBytes = 2 << 20
)

// These constructors fail only for invalid options.
var (
	bundleEncoderPool = sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1),
			zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(maxBundleBytes/4))
		return encoder
	}}
	bundleDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxBundleBytes))
)

// bundleOperations replaces the operations of e by one bundle, if that is shorter.
func (e *pageEncoder) bundleOperations() {
	if len(e.operations) < minBundleBytes {
		return
	}
	encoder := bundleEncoderPool.Get().(*zstd.Encoder)
	defer bundleEncoderPool.Put(encoder)
	if e.compressed = encoder.EncodeAll(e.operations, e.compressed[:0]); len(e.compressed) >= len(e.operations) {
		return
	}
	e.operations = appendOperation(e.operations[:0], operation{kind: operationBundle, content: e.compressed})
	for index := range e.endOffsets {
		e.endOffsets[index] = len(e.operations)
	}
}

// visitBody calls visit for each operation of body, and for those within its bundles instead of them. The arguments of visit
// remain valid.
func visitBody(body []byte, visit func(decoded operation, encoded []byte) error) error {
	return visitSequence(body, func(decoded operation, encoded []byte) error {
		if decoded.kind != operationBundle {
			return visit(decoded, encoded)
		}
		bundled, err := bundleDecoder.DecodeAll(decoded.content, nil)
		if err != nil {
			return fmt.Errorf("%w: decompress a bundle: %w", codec.ErrMalformed, err)
		}
		return visitSequence(bundled, func(decoded operation, encoded []byte) error {
			if decoded.kind == operationBundle {
				return fmt.Errorf("%w: a bundle contains another", codec.ErrMalformed)
			}
			return visit(decoded, encoded)
		})
	})
}

func visitSequence(sequence []byte, visit func(decoded operation, encoded []byte) error) (err error) {
	for reader := codec.NewReader(sequence); reader.Len() > 0 && err == nil; {
		startOffset := len(sequence) - reader.Len()
		decoded := readOperation(&reader)
		if err = reader.Err(); err == nil {
			err = visit(decoded, sequence[startOffset:len(sequence)-reader.Len()])
		}
	}
	return err
}
