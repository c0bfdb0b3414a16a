package engine

import (
	"encoding/binary"
	"fmt"

	"quorate/internal/sql/idempotency"
	"quorate/internal/storage/pagestore"
)

// Spaces 0 and 1 hold the live database and the one that a restore is loading, in either order.
const (
	// systemSpace holds systemState in page 0, then the records, then the ring of large results.
	systemSpace      pagestore.Space = 2
	idempotencySpace pagestore.Space = 3
)

func newIdempotencyLayout(keyCount, keyBytes uint64) idempotency.Layout {
	return idempotency.Layout{
		Keys: idempotency.Region{Space: idempotencySpace, KeyCount: keyCount, Bytes: keyBytes},
		Results: idempotency.Region{
			Space: systemSpace, FirstPage: 1 + countPages(maxRecordBytes), KeyCount: keyCount / 4, Bytes: keyBytes / 2,
		},
	}
}

// stateFormatVersion covers the layout of systemSpace and idempotencySpace.
const stateFormatVersion = 1

// systemState is the root of the replicated state. Its page holds stateFormatVersion and then the
// fields in the order of getFields, as little-endian 64-bit integers. An empty store reads as zeros.
type systemState struct {
	liveSpace uint64
	// schemaEpoch increases when the schema or the planner's statistics change.
	schemaEpoch uint64
	recordBytes uint64
	idempotency idempotency.State
	// restoreID identifies the restore that owns the staging space, or is 0.
	restoreID uint64
	// restoreDeadline is the time, in Unix milliseconds, after which that restore is abandoned.
	restoreDeadline uint64
}

func (s *systemState) getFields() [9]*uint64 {
	return [...]*uint64{
		&s.liveSpace, &s.schemaEpoch, &s.recordBytes, &s.idempotency.Keys.Tail, &s.idempotency.Keys.Head,
		&s.restoreID, &s.restoreDeadline, &s.idempotency.Results.Tail, &s.idempotency.Results.Head,
	}
}

func (s *systemState) getLiveSpace() pagestore.Space    { return pagestore.Space(s.liveSpace) }
func (s *systemState) getStagingSpace() pagestore.Space { return pagestore.Space(s.liveSpace ^ 1) }

// pageReader is a *pagestore.Version or a *pagestore.Writer.
type pageReader interface {
	ReadPage(space pagestore.Space, number uint32, destination []byte) error
}

// read loads the state, using page as a buffer.
func (s *systemState) read(source pageReader, page *[pagestore.PageSize]byte) error {
	if err := source.ReadPage(systemSpace, 0, page[:]); err != nil {
		return err
	}
	return s.decode(page[:])
}

// readVersion is like read, but copies only the bytes in use.
func (s *systemState) readVersion(version *pagestore.Version, page *[pagestore.PageSize]byte) error {
	if err := version.ReadPagePrefix(systemSpace, 0, page[:], 8+8*len(s.getFields())); err != nil {
		return err
	}
	return s.decode(page[:])
}

func (s *systemState) decode(page []byte) error {
	if version := binary.LittleEndian.Uint64(page); version > stateFormatVersion {
		return fmt.Errorf("engine state has format version %d, this program supports %d", version, stateFormatVersion)
	}
	for index, field := range s.getFields() {
		*field = binary.LittleEndian.Uint64(page[8+8*index:])
	}
	return nil
}

// write stores the state, using page as a buffer.
func (s *systemState) write(writer *pagestore.Writer, page *[pagestore.PageSize]byte) error {
	encoded := binary.LittleEndian.AppendUint64(page[:0], stateFormatVersion)
	for _, field := range s.getFields() {
		encoded = binary.LittleEndian.AppendUint64(encoded, *field)
	}
	clear(page[len(encoded):])
	return writer.WritePage(systemSpace, 0, page[:])
}
