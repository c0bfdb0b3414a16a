package database

import (
	"quorate/internal/sql/sqlite"
	"quorate/internal/storage/pagestore"
)

// overlayPages is the database of a version plus private changes. SQLite writes to it only when the
// changes of a transaction exceed its page cache.
type overlayPages struct {
	version   *pagestore.Version
	space     pagestore.Space
	pageCount uint32
	offsets   map[uint32]int64 // The position of each changed page in file.
	file      *sqlite.TemporaryFile
}

func (p *overlayPages) PageCount() uint32 { return p.pageCount }

func (p *overlayPages) ReadPage(number uint32, destination []byte) error {
	if offset, found := p.offsets[number]; found {
		_, err := p.file.ReadAt(destination, offset)
		return err
	}
	return p.version.ReadPage(p.space, number, destination)
}

func (p *overlayPages) WritePage(number uint32, source []byte) error {
	if p.offsets == nil {
		p.offsets = map[uint32]int64{}
	}
	if _, found := p.offsets[number]; !found {
		p.offsets[number] = p.file.Size()
	}
	p.pageCount = max(p.pageCount, number+1)
	_, err := p.file.WriteAt(source, p.offsets[number])
	return err
}

func (p *overlayPages) Truncate(pageCount uint32) error {
	p.pageCount = pageCount
	return nil
}
