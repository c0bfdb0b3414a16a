package database

import (
	"encoding/binary"
	"fmt"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/fileformat"
	"quorate/internal/storage/pagestore"
)

const (
	// MaxJobRecordBytes limits the encoded size of the job records, which hold the state of the long
	// operations that a new leader resumes. They change often, so they are apart from the Catalog.
	MaxJobRecordBytes = 1 << 20
	// From jobRecordsPage on, SystemSpace holds their length in jobLengthBytes, and then their encoding.
	jobRecordsPage = 1 + MaxRecordBytes/pagestore.PageSize
	jobLengthBytes = 4
	// JobDatabasePage is the page of SystemSpace at which the SQLite database of the jobs starts. The log of
	// large results, which has at most nine blocks of 8 MiB, ends before it.
	JobDatabasePage = 20480

	detachedTreesKey = "detached-trees"
)

// ReadJobRecords returns the job records of source.
func ReadJobRecords(source PageReader) (Records, error) {
	prefix, err := readBytes(source, SystemSpace, jobRecordsPage, jobLengthBytes)
	if err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(prefix)
	if length > MaxJobRecordBytes {
		return nil, fmt.Errorf("%w: job records have %d bytes", codec.ErrMalformed, length)
	}
	encoded, err := readBytes(source, SystemSpace, jobRecordsPage, jobLengthBytes+uint64(length))
	if err != nil {
		return nil, err
	}
	return DecodeRecords(encoded[jobLengthBytes:])
}

// WriteJobRecords replaces the job records of pages, which are previous.
func WriteJobRecords(pages *pagestore.Writer, previous, records Records) error {
	encoded := records.AppendTo(make([]byte, jobLengthBytes))
	if len(encoded) > MaxJobRecordBytes {
		return query.NewError(query.ClassLimit, "job records would have %d bytes, the limit is %d", len(encoded), MaxJobRecordBytes)
	}
	length := len(encoded) - jobLengthBytes
	binary.LittleEndian.PutUint32(encoded, uint32(length))
	erased := make([]byte, max(len(previous.AppendTo(nil))-length, 0))
	return WritePages(pages, SystemSpace, jobRecordsPage, append(encoded, erased...))
}

// GetDetachedTrees returns the roots of the subtrees that a DROP has removed from the schema, and whose
// pages are not yet in the freelist. r must be job records.
func (r Records) GetDetachedTrees() (roots []fileformat.Reference, err error) {
	encoded, _ := r.FindValue(detachedTreesKey)
	reader := codec.NewReader(encoded)
	for reader.Len() > 0 {
		roots = append(roots, fileformat.Reference{Number: uint32(reader.ReadUint()), IsOverflow: reader.ReadBool()})
	}
	return roots, reader.Err()
}

// ErrDetachedTrees is the error of RefuseDetachedTrees.
var ErrDetachedTrees = query.NewError(query.ClassUnavailable, "not executed: the pages of a dropped table or index are not free yet")

// RefuseDetachedTrees returns ErrDetachedTrees if source has any.
func RefuseDetachedTrees(source PageReader) error {
	records, err := ReadJobRecords(source)
	if records.HasDetachedTrees() {
		return ErrDetachedTrees
	}
	return err
}

// ErrPagesOfJob is the error of an integrity check that cannot wait until each page is either used or free.
var ErrPagesOfJob = query.NewError(query.ClassOverloaded,
	"not executed: the integrity check would report the pages of a running job as never used; run it as a read outside a transaction")

// HasDetachedTrees reports whether GetDetachedTrees would return any.
func (r Records) HasDetachedTrees() bool {
	encoded, _ := r.FindValue(detachedTreesKey)
	return len(encoded) > 0
}

// WithDetachedTrees returns a copy for which GetDetachedTrees returns roots.
func (r Records) WithDetachedTrees(roots []fileformat.Reference) Records {
	var encoded []byte
	for _, root := range roots {
		encoded = codec.AppendBool(codec.AppendUint(encoded, uint64(root.Number)), root.IsOverflow)
	}
	return r.WithValue(detachedTreesKey, encoded)
}
