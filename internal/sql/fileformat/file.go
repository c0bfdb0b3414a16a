// Package fileformat reads and edits the page-level structures of SQLite's documented file format: the
// header, the freelist and the pointers between the pages of a b-tree.
//
// Page numbers are zero-based, as in the page store, so they are one less than the stored ones. No
// pointer refers to page 0, and the number 0 therefore also stands for a null pointer.
package fileformat

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"

	"quorate/internal/storage/pagestore"
)

// LockBytePage is the page at 1 GiB, which SQLite never uses and which is not in the freelist.
const LockBytePage = 1 << 30 / pagestore.PageSize

// Offsets in page 0.
const (
	reservedBytesOffset = 20
	pageCountOffset     = 28
	firstTrunkOffset    = 32
	freeCountOffset     = 36
	schemaCookieOffset  = 40
	fileHeaderBytes     = 100
)

// ErrMalformed is wrapped by the error for a page that violates the format.
var ErrMalformed = errors.New("malformed SQLite page")

// Page is the content of one page.
type Page [pagestore.PageSize]byte

// Reader is the source of a database's pages.
type Reader interface {
	ReadPage(number uint32, destination []byte) error
}

// GetPointer returns the page number that is stored at offset.
func (p *Page) GetPointer(offset int) uint32 { return max(binary.BigEndian.Uint32(p[offset:]), 1) - 1 }

// SetPointer stores the page number at offset.
func (p *Page) SetPointer(offset int, number uint32) {
	binary.BigEndian.PutUint32(p[offset:], number+min(number, 1))
}

// GetFreelist returns the first trunk and the number of free pages, trunks included. p must be page 0.
func (p *Page) GetFreelist() (firstTrunk, freeCount uint32) {
	return p.GetPointer(firstTrunkOffset), binary.BigEndian.Uint32(p[freeCountOffset:])
}

// SetFreelist is the inverse of GetFreelist.
func (p *Page) SetFreelist(firstTrunk, freeCount uint32) {
	p.SetPointer(firstTrunkOffset, firstTrunk)
	binary.BigEndian.PutUint32(p[freeCountOffset:], freeCount)
}

// GetPageCount returns the size of the database whose page 0 is p, in a file of filePageCount pages.
// SQLite ignores any further pages of the file.
func (p *Page) GetPageCount(filePageCount uint32) uint32 {
	return min(cmp.Or(binary.BigEndian.Uint32(p[pageCountOffset:]), filePageCount), filePageCount)
}

// SetPageCount stores the size of the file in p, which must be page 0.
func (p *Page) SetPageCount(pageCount uint32) {
	binary.BigEndian.PutUint32(p[pageCountOffset:], pageCount)
}

// HasSchemaOf reports whether two versions of page 0 differ at most in the file size and the freelist.
func (p *Page) HasSchemaOf(other *Page) bool {
	return bytes.Equal(p[schemaCookieOffset:], other[schemaCookieOffset:])
}

// CopySchemaFrom copies the part of page 0 that HasSchemaOf compares.
func (p *Page) CopySchemaFrom(source *Page) {
	copy(p[schemaCookieOffset:], source[schemaCookieOffset:])
}

// ClearSchema makes the b-tree of sqlite_schema in p, which must be page 0, an empty leaf.
func (p *Page) ClearSchema() {
	const contentStartOffset = 5
	clear(p[fileHeaderBytes:])
	p[fileHeaderBytes] = tableLeaf
	binary.BigEndian.PutUint16(p[fileHeaderBytes+contentStartOffset:], uint16(p.CountUsableBytes()))
}

// CountUsableBytes returns the size of each page without its reserved bytes. p must be page 0.
func (p *Page) CountUsableBytes() int { return pagestore.PageSize - int(p[reservedBytesOffset]) }

// File is a database whose header has been read.
type File struct {
	Reader
	Header Page
}

// Open reads the header of the database in source.
func Open(source Reader) (*File, error) {
	file := &File{Reader: source}
	return file, source.ReadPage(0, file.Header[:])
}
