package writer

import (
	"bytes"
	"errors"

	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/readset"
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
	return ClassifyFailure(err), nil
}

// ClassifyFailure returns the error for the client of a write that err, which is not nil, has rolled back.
func ClassifyFailure(err error) *query.Error {
	if failure, found := errors.AsType[*query.Error](err); found {
		return failure
	}
	return query.NewError(query.ClassOverloaded, "the write was rolled back: %v", err)
}

// livePages is the live database as the executor's SQLite sees it: without the reserved pages.
type livePages struct {
	writer *pagestore.Writer
	state  *database.State
	budget *diskspace.GrowthBudget
	// chargedBytes counts the pages of the open transaction.
	chargedBytes int64
	redirection  *database.Redirection
	watches      []*PageWatch
	// changes, unless it is nil, receives each written page with the value of executor.sealedSequence.
	changes        *readset.ChangeIndex
	sealedSequence *uint64
	// undo is set while a command that is not atomic runs.
	undo *commandUndo
	// reserved is in reverse order: the stored header points to the last element, and the first element
	// points to the visible freelist. reservedCount is the sum of their page counts.
	reserved      []reservedTrunk
	reservedCount uint32
	header, trunk fileformat.Page // Buffers.
}

// NewLivePages returns space of writer as the pages of a session, without a budget.
func NewLivePages(writer *pagestore.Writer, space pagestore.Space) session.Pages {
	state := new(database.State)
	if state.LiveSpace() != space {
		state.SwapSpaces()
	}
	return &livePages{writer: writer, state: state}
}

func (p *livePages) PageCount() uint32 { return p.writer.PageCount(p.state.LiveSpace()) }

func (p *livePages) ReadPage(number uint32, destination []byte) error {
	if err := p.readStoredPage(number, destination); err != nil || number != 0 || len(p.reserved) == 0 {
		return err
	}
	err := p.readStoredPage(p.reserved[0].number, p.trunk[:])
	header := (*fileformat.Page)(destination)
	_, freeCount := header.GetFreelist()
	header.SetFreelist(p.trunk.GetPointer(fileformat.NextTrunkOffset), freeCount-p.reservedCount)
	return err
}

// readStoredPage fails only the transaction for a lost page, which the next leader could not read either.
func (p *livePages) readStoredPage(number uint32, destination []byte) error {
	space := p.state.LiveSpace()
	if stagedNumber, isRedirected := p.redirection.FindStagedPage(number); isRedirected {
		space, number = p.state.StagingSpace(), stagedNumber
	}
	err := p.writer.ReadPage(space, number, destination)
	if errors.Is(err, pagestore.ErrPageLost) {
		return err
	}
	return wrapStoreError(err)
}

// WritePage counts as growth the pages that extend the file or leave the freelist.
func (p *livePages) WritePage(number uint32, source []byte) error {
	page, addedCount := (*fileformat.Page)(source), int64(number)+1-int64(p.PageCount())
	if number == 0 {
		if err := p.ReadPage(0, p.header[:]); err != nil {
			return err
		}
		_, oldFreeCount := p.header.GetFreelist()
		_, newFreeCount := page.GetFreelist()
		addedCount = int64(oldFreeCount) - int64(newFreeCount)
	}
	if refusal := p.chargePage(source, addedCount); refusal != nil {
		return refusal
	}
	return p.writeVisiblePage(number, page)
}

// writeVisiblePage is the inverse of ReadPage.
func (p *livePages) writeVisiblePage(number uint32, source *fileformat.Page) error {
	if number != 0 || len(p.reserved) == 0 {
		return p.writeStoredPage(number, source)
	}
	p.header = *source
	firstTrunk, freeCount := source.GetFreelist()
	p.header.SetFreelist(p.reserved[len(p.reserved)-1].number, freeCount+p.reservedCount)
	if err := p.linkTrunk(p.reserved[0].number, firstTrunk); err != nil {
		return err
	}
	return p.writeStoredPage(0, &p.header)
}

// linkTrunk makes next the successor of the reserved trunk number.
func (p *livePages) linkTrunk(number, next uint32) error {
	if err := p.readStoredPage(number, p.trunk[:]); err != nil || p.trunk.GetPointer(fileformat.NextTrunkOffset) == next {
		return err
	}
	p.trunk.SetPointer(fileformat.NextTrunkOffset, next)
	return p.writeStoredPage(number, &p.trunk)
}

func (p *livePages) writeStoredPage(number uint32, source *fileformat.Page) error {
	if p.undo != nil {
		p.undo.pageNumbers = append(p.undo.pageNumbers, number)
	}
	if p.changes != nil {
		p.changes.RecordWrite(number, *p.sealedSequence)
	}
	for _, watch := range p.watches {
		watch.addPage(&watch.written, &watch.used, number)
	}
	if stagedNumber, isRedirected := p.redirection.FindStagedPage(number); isRedirected {
		if err := p.writer.WritePage(p.state.StagingSpace(), stagedNumber, source[:]); err != nil {
			return storeError{err}
		}
	}
	return wrapStoreError(p.writer.WritePage(p.state.LiveSpace(), number, source[:]))
}

func (p *livePages) Truncate(pageCount uint32) error {
	for number := pageCount; p.undo != nil && number < p.PageCount(); number++ {
		p.undo.pageNumbers = append(p.undo.pageNumbers, number)
	}
	return wrapStoreError(p.writer.Truncate(p.state.LiveSpace(), pageCount))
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
