package pagestore

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"
)

// A block is a page or a page table node, always PageSize bytes. A record is its stored form. A full
// record is compressed if that is shorter than PageSize, and otherwise the block itself.

// Hash is the content hash of a page. The zero value stands for a page that was never written.
type Hash uint64

const (
	// zstdFirstByte starts every zstd frame. An s2 block of PageSize bytes starts with 0x80.
	zstdFirstByte = 0x28
	// zstdEncoderCount lets the workers of an export compress in parallel.
	zstdEncoderCount = 4
)

var (
	blockPool = sync.Pool{New: func() any { return new([PageSize]byte) }}
	// These constructors fail only for invalid options.
	zstdEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(zstdEncoderCount))
	zstdDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))
)

func hashBlock(block []byte) Hash { return max(Hash(xxh3.Hash(block)), 1) }

// recordEncoder compresses blocks. It is not safe for concurrent use.
type recordEncoder struct {
	useZstd bool
	buffer  [2 * PageSize]byte
}

// encodeRecord returns the record of block, which is valid until the next call.
func (e *recordEncoder) encodeRecord(block []byte) []byte {
	var compressed []byte
	if e.useZstd {
		compressed = zstdEncoder.EncodeAll(block, e.buffer[:0])
	} else {
		compressed = s2.Encode(e.buffer[:], block)
	}
	if len(compressed) < PageSize {
		return compressed
	}
	return block
}

// decodeRecord restores the block of record in destination and verifies its hash.
func decodeRecord(record []byte, expectedHash Hash, destination []byte) error {
	if len(record) == 0 || len(record) > PageSize {
		return fmt.Errorf("record has %d bytes, expected 1 to %d", len(record), PageSize)
	}
	length, err := decompressRecord(record, destination[:PageSize:PageSize])
	if err != nil {
		return fmt.Errorf("decompress record: %w", err)
	}
	if length != PageSize {
		return fmt.Errorf("block has %d bytes, expected %d", length, PageSize)
	}
	return verifyHash(destination, expectedHash)
}

func verifyHash(block []byte, expectedHash Hash) error {
	if actualHash := hashBlock(block); actualHash != expectedHash {
		return fmt.Errorf("content hash is %016x, expected %016x", actualHash, expectedHash)
	}
	return nil
}

// decompressRecord returns the length of the block of record. It fills destination if that is PageSize.
func decompressRecord(record, destination []byte) (int, error) {
	if len(record) == PageSize {
		return copy(destination, record), nil
	}
	if record[0] == zstdFirstByte {
		block, err := zstdDecoder.DecodeAll(record, destination[:0])
		copy(destination, block) // DecodeAll may have reallocated.
		return len(block), err
	}
	length, err := s2.DecodedLen(record)
	if err == nil && length == PageSize {
		_, err = s2.Decode(destination, record)
	}
	return length, err
}
