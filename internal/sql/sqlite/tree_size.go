package sqlite

import (
	"fmt"

	"quorate/internal/sql/fileformat"
	"quorate/internal/storage/pagestore"
)

// transactionPages is the database as the open transaction of a Conn sees it.
type transactionPages struct{ *Conn }

func (p transactionPages) ReadPage(number uint32, destination []byte) error {
	if err := p.pollFromFunction(); err != nil {
		return err
	}
	if p.config.UsesBufferPool && copy(destination, p.GetDirtyPage(number)) > 0 {
		return nil
	}
	_, err := p.config.Database.ReadAt(destination, int64(number)*pagestore.PageSize)
	return err
}

// measureTree returns the bytes of the b-tree with a root page of sqlite_schema. It samples one with more than about
// sampledPageCount leaves.
func (c *Conn) measureTree(rootPage int64) (int64, error) {
	const sampledPageCount = 4096
	c.MarkHiddenInput()
	file, err := fileformat.Open(transactionPages{c})
	var pageCount float64
	if err == nil {
		pageCount, err = estimatePageCount(file, fileformat.Reference{Number: uint32(rootPage - 1)}, sampledPageCount, 0, new(fileformat.Page))
	}
	if c.meter.interruption != nil {
		return 0, c.meter.interruption
	}
	return int64(pageCount+0.5) * pagestore.PageSize, err
}

func estimatePageCount(file *fileformat.File, root fileformat.Reference, sampleCount, depth int, buffer *fileformat.Page) (float64, error) {
	const maxDepth = 1 << 20 // It exceeds the longest overflow chain.
	children, err := file.AppendChildren(nil, root, buffer)
	if err == nil && depth > maxDepth {
		err = fmt.Errorf("%w: page %d is part of a cycle", fileformat.ErrMalformed, root.Number)
	}
	total, visitedCount := 1.0, min(len(children), sampleCount)
	for index := 0; index < visitedCount && err == nil; index++ {
		var pageCount float64
		pageCount, err = estimatePageCount(file, children[(2*index+1)*len(children)/(2*visitedCount)], sampleCount/visitedCount, depth+1, buffer)
		total += pageCount * float64(len(children)) / float64(visitedCount)
	}
	return total, err
}
