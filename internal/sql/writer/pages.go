package writer

import (
	"bytes"
	"encoding/binary"
	"errors"

	"quorate/internal/sql/query"
	"quorate/internal/sql/session"
	"quorate/internal/storage/diskspace"
	"quorate/internal/storage/pagestore"
)

// storeError marks a failure of the page store, which ends the executor.
type storeError struct{ error }

func (s storeError) Unwrap() error { return s.error }

func wrapStoreError(err error) error {
	if err == nil {
		return nil
	}
	return storeError{err}
}

// splitError separates the failure of a transaction from that of the page store. Any other local
// failure, such as that of a temporary file, affects only the transaction.
func splitError(err error) (failure *query.Error, storeFailure error) {
	if _, found := errors.AsType[storeError](err); found || err == nil {
		return nil, err
	}
	if failure, found := errors.AsType[*query.Error](err); found {
		return failure, nil
	}
	return query.NewError(query.ClassOverloaded, "the write was rolled back: %v", err), nil
}

// livePages is the live database as the store's writer sees it.
type livePages struct {
	writer *pagestore.Writer
	space  pagestore.Space
	budget *diskspace.GrowthBudget
	// chargedBytes counts the pages of the open transaction.
	chargedBytes int64
	header       [pagestore.PageSize]byte
}

// NewLivePages returns space of writer as the pages of a session, without a budget.
func NewLivePages(writer *pagestore.Writer, space pagestore.Space) session.Pages {
	return &livePages{writer: writer, space: space}
}

func (p *livePages) PageCount() uint32 { return p.writer.PageCount(p.space) }

func (p *livePages) ReadPage(number uint32, destination []byte) error {
	return wrapStoreError(p.writer.ReadPage(p.space, number, destination))
}

// WritePage counts as growth the pages that extend the file or leave the freelist.
func (p *livePages) WritePage(number uint32, source []byte) error {
	addedCount := int64(number) + 1 - int64(p.PageCount())
	if number == 0 {
		if err := p.ReadPage(0, p.header[:]); err != nil {
			return err
		}
		addedCount = countFreePages(p.header[:]) - countFreePages(source)
	}
	if refusal := p.chargePage(source, addedCount); refusal != nil {
		return refusal
	}
	return wrapStoreError(p.writer.WritePage(p.space, number, source))
}

func countFreePages(header []byte) int64 {
	const freePageCountOffset = 36
	return int64(binary.BigEndian.Uint32(header[freePageCountOffset:]))
}

func (p *livePages) Truncate(pageCount uint32) error {
	return wrapStoreError(p.writer.Truncate(p.space, pageCount))
}

var zeroPage [pagestore.PageSize]byte

// chargePage does not charge for a page that a delete has zeroed, which takes almost no space.
func (p *livePages) chargePage(source []byte, addedCount int64) *query.Error {
	if !p.writer.HasUnsavedChanges() {
		p.chargedBytes = 0
	}
	if addedCount <= 0 && bytes.Equal(source, zeroPage[:]) {
		return nil
	}
	refusal := p.budget.AdmitWrite(pagestore.PageSize, p.chargedBytes, addedCount > 0)
	p.chargedBytes += pagestore.PageSize
	return refusal
}
