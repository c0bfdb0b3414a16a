package session

import (
	"encoding/binary"
	"io"

	"quorate/internal/storage/pagestore"
)

// Offsets in the header of a SQLite database.
const (
	changeCounterOffset   = 24
	versionValidForOffset = 92
	libraryVersionOffset  = 96
)

// emptyDatabaseHeader starts the only page of a UTF-8 database that has no schema.
var emptyDatabaseHeader = [...]byte{
	'S', 'Q', 'L', 'i', 't', 'e', ' ', 'f', 'o', 'r', 'm', 'a', 't', ' ', '3', 0,
	16: pagestore.PageSize >> 8, // Page size.
	18: 1, 1, 0, 64, 32, 32,     // File format versions, reserved bytes and payload fractions.
	31:  1,                       // Page count.
	47:  4,                       // Schema format.
	59:  1,                       // Text encoding.
	100: 13,                      // The type of a table leaf page.
	105: pagestore.PageSize >> 8, // Start of the cell content.
}

// Pages is an array of pagestore.PageSize pages. Pages at or beyond PageCount read as zeros.
type Pages interface {
	PageCount() uint32
	ReadPage(number uint32, destination []byte) error
	WritePage(number uint32, source []byte) error
	Truncate(pageCount uint32) error
}

// DatabaseFile presents Pages as a SQLite database file. An empty array is an empty database.
//
// SQLite counts commits in the header, which would change that page in every version. The stored counter
// is therefore always zero, and SQLite reads changeCounter in its place.
type DatabaseFile struct {
	Pages         Pages
	changeCounter uint32
	// isCounterUnread is set while SQLite has not seen the present changeCounter.
	isCounterUnread bool
	page            [pagestore.PageSize]byte
}

// Size implements sqlite.File.
func (f *DatabaseFile) Size() int64 { return int64(max(f.Pages.PageCount(), 1)) * pagestore.PageSize }

// ReadAt implements sqlite.File.
func (f *DatabaseFile) ReadAt(destination []byte, offset int64) (int, error) {
	if f.isCounterUnread && offset == changeCounterOffset {
		// SQLite only compares these bytes with their former value, and the counter already differs.
		f.isCounterUnread = false
		clear(destination)
		binary.BigEndian.PutUint32(destination, f.changeCounter)
		return len(destination), nil
	}
	size := f.Size()
	if len(destination) == pagestore.PageSize && offset%pagestore.PageSize == 0 && offset < size {
		if err := f.readPage(uint32(offset/pagestore.PageSize), destination); err != nil {
			return 0, err
		}
		return pagestore.PageSize, nil
	}
	for readCount := 0; readCount < len(destination); {
		position := offset + int64(readCount)
		if position >= size {
			return readCount, io.EOF
		}
		if err := f.readPage(uint32(position/pagestore.PageSize), f.page[:]); err != nil {
			return readCount, err
		}
		readCount += copy(destination[readCount:], f.page[position%pagestore.PageSize:])
	}
	return len(destination), nil
}

func (f *DatabaseFile) readPage(number uint32, page []byte) error {
	if err := f.Pages.ReadPage(number, page); err != nil || number != 0 {
		return err
	}
	if page[0] == 0 {
		copy(page, emptyDatabaseHeader[:])
	}
	binary.BigEndian.PutUint32(page[changeCounterOffset:], f.changeCounter)
	binary.BigEndian.PutUint32(page[versionValidForOffset:], f.changeCounter)
	return nil
}

// WriteAt implements sqlite.File. SQLite writes only whole pages to a database file.
func (f *DatabaseFile) WriteAt(source []byte, offset int64) (int, error) {
	if offset == 0 {
		source = f.page[:copy(f.page[:], source)]
		for _, field := range [...]int{changeCounterOffset, versionValidForOffset, libraryVersionOffset} {
			clear(source[field : field+4])
		}
	}
	return len(source), f.Pages.WritePage(uint32(offset/pagestore.PageSize), source)
}

// Truncate implements sqlite.File.
func (f *DatabaseFile) Truncate(size int64) error {
	return f.Pages.Truncate(uint32(size / pagestore.PageSize))
}
