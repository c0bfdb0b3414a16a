package job

import (
	"cmp"
	"errors"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"quorate/internal/sql/database"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/pagestore"
)

const (
	// maxDirectPageCount is the number of existing pages that the final step of a merge may write. A larger
	// change is staged first.
	maxDirectPageCount = 2560
	// shrinkPageCount is the part of the staging space that one step removes.
	shrinkPageCount = 16384
)

func (m *Manager) getMaxDirectPageCount() int {
	return cmp.Or(m.MaxDirectPageCount, maxDirectPageCount)
}

// merge is the part of a workspace's changes that must take effect in one step.
type merge struct {
	workspace *workspace
	header    *fileformat.Page
	// The changed pages of the base are either in numbers and pages, or staged for redirection.
	numbers     []uint32
	pages       []fileformat.Page
	redirection *database.Redirection
	unused      *bitset.BitSet
}

// prepareMerge replicates as much of the changes as can travel without taking effect.
// hasConflict ends the transfer early.
func (w *workspace) prepareMerge(hasConflict func() bool) (*merge, error) {
	file, unused, err := w.collectUnusedPages()
	if err != nil {
		return nil, err
	}
	m := &merge{workspace: w, header: &file.Header, unused: unused}
	transferred := new(bitset.BitSet)
	for number := range w.changed.Numbers() {
		transferred.SetTo(uint(number), number != 0 && !unused.Test(uint(number)) && !w.unmerged.Test(uint(number)))
	}
	existing := transferred.Difference(&w.usable)
	if int(existing.Count()) > w.job.manager.getMaxDirectPageCount() {
		err = m.stageBitmap(existing)
	} else {
		transferred.InPlaceDifference(existing)
		m.numbers = listPages(existing)
		m.pages, err = w.loadPages(m.numbers)
	}
	if err != nil {
		return nil, err
	}
	return m, w.job.forEachChunk(phaseStaging, listPages(transferred), func(chunk []uint32) error {
		if hasConflict() {
			return errConflict
		}
		return m.transferPages(chunk)
	})
}

func (m *merge) stageBitmap(pages *bitset.BitSet) (err error) {
	w := m.workspace
	if w.job.epoch.Options.GrowthBudget.AdmitGrowth(int64(pages.Count())*pagestore.PageSize) != nil {
		return errUnsupported // The writer needs no second copy of the pages.
	}
	if w.staging, err = w.job.claimEmptyStaging(); err != nil {
		return err
	}
	var bitmap []byte
	m.redirection, bitmap = database.NewRedirection(pages)
	number, pageCount := uint32(0), w.job.pacer.getStepPageCount()
	for chunk := range slices.Chunk(bitmap, pageCount*pagestore.PageSize) {
		if err := w.job.runStagingStep(w.staging, func(*writer.Head) error { return w.staging.WritePages(number, chunk) }); err != nil {
			return err
		}
		number += uint32(pageCount)
	}
	return nil
}

func (m *merge) transferPages(numbers []uint32) error {
	w := m.workspace
	pages, err := w.loadPages(numbers)
	if err != nil {
		return err
	}
	stagedCount := 0 // The budget forgets the charge of stageBitmap at its next measurement.
	for _, number := range numbers {
		if _, isStaged := m.redirection.FindStagedPage(number); isStaged {
			stagedCount++
		}
	}
	if err := w.job.waitForSpace(stagedCount); err != nil {
		return err
	}
	return w.job.runStagingStep(w.staging, func(head *writer.Head) (err error) {
		for index := 0; index < len(numbers) && err == nil; index++ {
			if stagedNumber, isStaged := m.redirection.FindStagedPage(numbers[index]); isStaged {
				err = w.staging.WritePages(stagedNumber, pages[index][:])
			} else {
				err = w.writePages(head, numbers[index:index+1], pages[index:])
			}
		}
		return err
	})
}

// validate returns errConflict if head has another schema than the base, or lacks the staged pages.
func (m *merge) validate(head *writer.Head) error {
	w := m.workspace
	file, err := fileformat.Open(head)
	if err == nil && (!file.Header.HasSchemaOf(&w.base.Header) || w.staging != nil && !head.HoldsStaging(w.staging)) {
		return errConflict
	}
	return err
}

// apply follows validate, and makes the changes take effect. No page that the workspace has used may have changed in head.
func (m *merge) apply(head *writer.Head) error {
	w := m.workspace
	file, err := fileformat.Open(head)
	if err != nil {
		return err
	}
	if m.redirection != nil {
		err = w.staging.Redirect(m.redirection)
	}
	file.Header.CopySchemaFrom(m.header)
	w.stored.InPlaceUnion(m.unused.Difference(&w.usable)) // These pages still hold deleted data.
	return errors.Join(err, head.WritePage(0, &file.Header), w.writePages(head, m.numbers, m.pages), w.takeUsedPages(head, listPages(m.unused)))
}

// runStagingStep is runPacedStep, but returns errConflict if staging is set and a restore has taken it away.
func (j *job) runStagingStep(staging *writer.Staging, run func(*writer.Head) error) error {
	return j.runPacedStep(func(head *writer.Head) error {
		if staging != nil && !head.HoldsStaging(staging) {
			return errConflict
		}
		return run(head)
	})
}

// claimEmptyStaging waits for the job that uses the staging space, but not for a restore or a suspended cleanup.
func (j *job) claimEmptyStaging() (staging *writer.Staging, err error) {
	for staging == nil && err == nil {
		err = j.runStep(func(head *writer.Head) error {
			if _, restoreID := head.FindRestore(); restoreID != 0 {
				return errUnsupported
			}
			if staging = head.ClaimStaging(); staging == nil && j.manager.CheckCleanup() != nil {
				return errUnsupported
			}
			return nil
		})
		if staging == nil && err == nil {
			j.reportProgress(phaseWaiting, 0, 0)
			err = j.sleep(pollInterval)
		}
	}
	return staging, err
}

// drainStaging copies any redirected pages to the live space, and empties the staging space.
func (j *job) drainStaging(staging *writer.Staging) error {
	if staging == nil {
		return nil
	}
	var redirection *database.Redirection
	err := j.runStagingStep(staging, func(*writer.Head) error {
		redirection = staging.Redirection()
		return nil
	})
	if err == nil && redirection != nil {
		var copiedCount int64
		err = j.forEachChunk(phaseMerging, listPages(redirection.Pages), func(chunk []uint32) error {
			if err := j.waitForSpace(len(chunk)); err != nil {
				return err
			}
			if err := j.manager.database.PrefetchPages(chunk); err != nil {
				return err
			}
			copiedCount += int64(len(chunk))
			return j.runStagingStep(staging, func(head *writer.Head) error {
				record := readCleanupRecord(head.JobRecords(), mergingKey)
				record.position = copiedCount
				return errors.Join(staging.CopyPages(chunk), writeCleanupRecord(head, mergingKey, record))
			})
		})
	}
	for isEmpty := false; !isEmpty && err == nil; {
		err = j.runStagingStep(staging, func(head *writer.Head) (err error) {
			if isEmpty, err = staging.Shrink(shrinkPageCount); err != nil || !isEmpty {
				return err
			}
			return writeCleanupRecord(head, mergingKey, cleanupRecord{})
		})
	}
	if errors.Is(err, errConflict) { // The restore has done the work.
		return nil
	}
	return err
}
