package storage

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"
)

// A block is a page or a page table node, always PageSize bytes. A record is its stored form:
// compressed if that is shorter than PageSize, otherwise the block itself.

// Hash is the content hash of a page. The zero value stands for a page that was never written.
type Hash uint64

var blockPool = sync.Pool{New: func() any { return new([PageSize]byte) }}

func hashBlock(block []byte) Hash { return max(Hash(xxh3.Hash(block)), 1) }

// recordEncoder compresses blocks. It is not safe for concurrent use.
type recordEncoder struct{ buffer [2 * PageSize]byte }

// encodeRecord returns the record of block, which is valid until the next call.
func (e *recordEncoder) encodeRecord(block []byte) []byte {
	if compressed := s2.Encode(e.buffer[:], block); len(compressed) < PageSize {
		return compressed
	}
	return block
}

// decodeRecord restores the block of record in destination and verifies its hash.
func decodeRecord(record []byte, expectedHash Hash, destination []byte) error {
	if len(record) > PageSize {
		return fmt.Errorf("record has %d bytes, the limit is %d", len(record), PageSize)
	}
	if len(record) == PageSize {
		copy(destination, record)
	} else if err := decompressBlock(record, destination); err != nil {
		return fmt.Errorf("decompress record: %w", err)
	}
	if actualHash := hashBlock(destination); actualHash != expectedHash {
		return fmt.Errorf("content hash is %016x, expected %016x", actualHash, expectedHash)
	}
	return nil
}

func decompressBlock(record, destination []byte) error {
	length, err := s2.DecodedLen(record)
	if err != nil {
		return err
	}
	if length != PageSize {
		return fmt.Errorf("block has %d bytes, expected %d", length, PageSize)
	}
	_, err = s2.Decode(destination, record)
	return err
}
