package job

import (
	"github.com/bits-and-blooms/bitset"

	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/pagestore"
)

func listPages(pages *bitset.BitSet) []uint32 {
	numbers := make([]uint32, 0, pages.Count())
	for number := range pages.EachSet() {
		numbers = append(numbers, uint32(number))
	}
	return numbers
}

// forEachChunk divides numbers into chunks that suit one step. It reports them as progress of current,
// unless that is the zero value.
func (j *job) forEachChunk(current phase, numbers []uint32, run func(chunk []uint32) error) error {
	for start := 0; start < len(numbers); {
		if current.name != "" {
			j.reportProgress(current, start, len(numbers))
		}
		end := min(start+j.pacer.getStepPageCount(), len(numbers))
		if err := run(numbers[start:end]); err != nil {
			return err
		}
		start = end
	}
	return nil
}

// loadPages reads changed pages, and charges the disk budget for those that need new space.
func (w *workspace) loadPages(numbers []uint32) ([]fileformat.Page, error) {
	pages, addedCount := make([]fileformat.Page, len(numbers)), int64(0)
	for index, number := range numbers {
		if err := w.changed.ReadPage(number, pages[index][:]); err != nil {
			return nil, err
		}
		if w.usable.Test(uint(number)) && !w.stored.Test(uint(number)) {
			addedCount++
		}
	}
	if refusal := w.job.epoch.Options.GrowthBudget.AdmitGrowth(addedCount * pagestore.PageSize); refusal != nil {
		return nil, refusal
	}
	return pages, nil
}

// writePages stores the result of loadPages in the newest version.
func (w *workspace) writePages(head *writer.Head, numbers []uint32, pages []fileformat.Page) error {
	for index, number := range numbers {
		w.stored.Set(uint(number))
		w.unstored.Clear(uint(number))
		if err := head.WritePage(number, &pages[index]); err != nil {
			return err
		}
	}
	return nil
}

// storeNewPages copies reserved pages to the newest version, in which they still count as free.
func (w *workspace) storeNewPages(current phase, numbers []uint32) error {
	return w.job.forEachChunk(current, numbers, func(chunk []uint32) error {
		pages, err := w.loadPages(chunk)
		if err != nil {
			return err
		}
		if w.head != nil {
			return w.writePages(w.head, chunk, pages)
		}
		return w.job.runSharedStep(len(chunk), func(head *writer.Head) error { return w.writePages(head, chunk, pages) })
	})
}

// takeUsedPages replaces the pages of the reservation by unusedNumbers, in the step that makes the others
// part of the database.
func (w *workspace) takeUsedPages(head *writer.Head, unusedNumbers []uint32) error {
	if err := head.TakePages(w.reservation); err != nil {
		return err
	}
	return head.AddReservedPages(w.reservation, unusedNumbers)
}

// erasePages fills pages with zeros, so that they take no disk space and keep no deleted data.
func erasePages(head *writer.Head, numbers []uint32) error {
	zeros := new(fileformat.Page)
	for _, number := range numbers {
		if err := head.WritePage(number, zeros); err != nil {
			return err
		}
	}
	return nil
}

// releaseReservation erases those leaves of reservation that are in written, and frees all its pages.
func (j *job) releaseReservation(reservation *writer.Reservation, written *bitset.BitSet) error {
	var numbers []uint32
	for _, trunk := range reservation.Trunks {
		for _, leaf := range trunk.Leaves {
			if written.Test(uint(leaf)) {
				numbers = append(numbers, leaf)
			}
		}
	}
	err := j.forEachChunk(phaseFreeing, numbers, func(chunk []uint32) error {
		if err := j.manager.database.PrefetchPages(chunk); err != nil {
			return err
		}
		return j.runSharedStep(len(chunk), func(head *writer.Head) error { return erasePages(head, chunk) })
	})
	if err != nil || len(reservation.Trunks) == 0 {
		return err
	}
	return j.runStep(func(head *writer.Head) error { return head.ReleasePages(reservation) })
}
