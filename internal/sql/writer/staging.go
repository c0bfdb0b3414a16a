package writer

import (
	"quorate/internal/sql/database"
	"quorate/internal/sql/fileformat"
)

// Staging is a job's use of the staging space for a database.Redirection. A restore takes the space away.
type Staging struct{ executor *executor }

// ClaimStaging returns nil if another job or a restore uses the staging space.
func (h *Head) ClaimStaging() *Staging {
	e := h.executor
	if e.stagingOwner != nil || e.state.RestoreID != 0 {
		return nil
	}
	e.stagingOwner = &Staging{e}
	return e.stagingOwner
}

// HoldsStaging must return true in a step before that step calls a method of staging.
func (h *Head) HoldsStaging(staging *Staging) bool { return h.executor.stagingOwner == staging }

// WritePages stores content in the staging space, from page number on.
func (s *Staging) WritePages(number uint32, content []byte) error {
	e := s.executor
	return wrapStoreError(database.WritePages(e.pages, e.state.StagingSpace(), number, content))
}

// Redirection returns the redirection that is in effect, or nil.
func (s *Staging) Redirection() *database.Redirection { return s.executor.live.redirection }

// Redirect makes the staged pages of redirection the content of the database.
func (s *Staging) Redirect(redirection *database.Redirection) error {
	e := s.executor
	e.closeSession()
	e.database.PageChanges.StartRecording(e.sealedSequence + 1)
	for _, watch := range e.live.watches {
		watch.recordWrites(redirection.Pages)
	}
	return e.setRedirection(redirection)
}

// CopyPages copies redirected pages to the live space.
func (s *Staging) CopyPages(numbers []uint32) error {
	for _, number := range numbers {
		if err := s.executor.copyRedirectedPage(number); err != nil {
			return err
		}
	}
	return nil
}

// Shrink ends the redirection, whose pages must have been copied, and removes up to pageCount pages from
// the staging space. It gives up the claim and returns true once the space is empty.
func (s *Staging) Shrink(pageCount uint32) (isEmpty bool, err error) {
	e := s.executor
	if err := e.setRedirection(nil); err != nil {
		return false, err
	}
	space := e.state.StagingSpace()
	remainingCount := max(e.pages.PageCount(space), pageCount) - pageCount
	if remainingCount == 0 {
		e.stagingOwner = nil
	}
	return remainingCount == 0, wrapStoreError(e.pages.Truncate(space, remainingCount))
}

func (e *executor) setRedirection(redirection *database.Redirection) error {
	e.live.redirection = redirection
	e.state.SetRedirection(redirection)
	return wrapStoreError(e.state.Write(e.pages))
}

func (e *executor) copyRedirectedPage(number uint32) error {
	if number >= e.live.PageCount() { // VACUUM has removed it.
		return nil
	}
	var page fileformat.Page
	if err := e.live.readStoredPage(number, page[:]); err != nil {
		return err
	}
	return wrapStoreError(e.pages.WritePage(e.state.LiveSpace(), number, page[:]))
}

// revokeStaging completes any redirection at once, so that the staging space can be emptied.
func (e *executor) revokeStaging() error {
	e.stagingOwner = nil
	if e.live.redirection == nil {
		return nil
	}
	for number := range e.live.redirection.Pages.EachSet() {
		if err := e.copyRedirectedPage(uint32(number)); err != nil {
			return err
		}
	}
	return e.setRedirection(nil)
}
