package database

import (
	"errors"

	"quorate/internal/sql/fileformat"
	"quorate/internal/storage/pagestore"
)

// DiscardedPages reads pages whose content nobody needs any more, such as those of a dropped table.
// A lost page reads as zeros, so a walk of its b-tree neither visits it nor finds its children.
type DiscardedPages struct {
	fileformat.Reader
	// LostNumbers lists the lost pages that have been read.
	LostNumbers []uint32
}

// OpenDiscardedPages returns a copy of file that reads through the other result.
func OpenDiscardedPages(file *fileformat.File) (*fileformat.File, *DiscardedPages) {
	pages := &DiscardedPages{Reader: file.Reader}
	return &fileformat.File{Reader: pages, Header: file.Header}, pages
}

// ReadPage implements fileformat.Reader.
func (p *DiscardedPages) ReadPage(number uint32, destination []byte) error {
	err := p.Reader.ReadPage(number, destination)
	if !errors.Is(err, pagestore.ErrPageLost) {
		return err
	}
	clear(destination)
	p.LostNumbers = append(p.LostNumbers, number)
	return nil
}
