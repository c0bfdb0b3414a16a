package job

import (
	"errors"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"quorate/internal/query"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/writer"
)

const (
	// maxVacuumPassCount limits the passes. Each one after the first moves the pages that concurrent
	// writes have kept the one before from moving.
	maxVacuumPassCount = 6
	// groupPageCount is the number of free pages that one step takes from the freelist or divides.
	groupPageCount = 32 * fileformat.MaxTrunkPages
)

// vacuum shrinks the file: it moves the used pages from limit on to free pages below limit, and truncates.
type vacuum struct {
	*job
	// groups holds the free pages that the job keeps from other writes.
	groups           []*writer.Reservation
	pageCount, limit uint32
}

func (j *job) runVacuum(command *writer.Command) (writer.Result, error) {
	v := &vacuum{job: j}
	err := j.runRecovering(v.runPasses)
	for _, group := range v.groups {
		_ = j.runStep(func(head *writer.Head) error { return head.ReleasePages(group) }) // The end of the epoch releases them too.
	}
	if err != nil {
		return writer.Result{}, err
	}
	return j.runFinalStep(command, func(*writer.Head) (writer.Outcome, error) { return newOutcome(query.Outcome{}), nil })
}

func (v *vacuum) runPasses() error {
	for err := v.manager.WaitForCleanup(v.ctx); err != nil; err = v.manager.WaitForCleanup(v.ctx) {
		if !errors.Is(err, errCleanupSuspended) {
			return err
		}
		v.manager.resumeSuspendedCleanups()
	}
	if err := v.runStep((*writer.Head).RemoveTrailingPages); err != nil {
		return err
	}
	for pass := 0; ; pass++ {
		freeCount, err := v.truncateFile()
		if err != nil {
			return err
		}
		// Other writes take free pages too, so a pass that has failed is repeated with a margin for them.
		v.limit = v.pageCount - freeCount
		if pass > 1 {
			v.limit += (v.limit/1024 + 1) << pass
		}
		if pass == maxVacuumPassCount || v.limit >= v.pageCount {
			return nil
		}
		if err := v.releaseLowPages(); err != nil {
			return err
		}
		if err := v.movePages(); err != nil {
			return err
		}
	}
}

func collectPages(groups ...*writer.Reservation) *bitset.BitSet {
	pages := new(bitset.BitSet)
	for _, group := range groups {
		for _, trunk := range group.Trunks {
			trunk.AddPagesTo(pages)
		}
	}
	return pages
}

func (v *vacuum) addGroup() *writer.Reservation {
	v.groups = append(v.groups, new(writer.Reservation))
	return v.groups[len(v.groups)-1]
}

// truncateFile reserves all free pages, removes those at the end of the file, and counts the others.
func (v *vacuum) truncateFile() (freeCount uint32, err error) {
	free := collectPages(v.groups...)
	for isDone := false; !isDone && err == nil; {
		err = v.runPacedStep(func(head *writer.Head) error {
			if head.PageCount() == 0 {
				isDone = true
				return nil
			}
			group := v.addGroup()
			reservedCount, err := head.ReserveFreePages(group, groupPageCount)
			free.InPlaceUnion(collectPages(group))
			isDone = reservedCount < groupPageCount
			if err != nil || !isDone {
				return err
			}
			return v.removeLastPages(head, free)
		})
	}
	return uint32(free.Count()), err
}

// removeLastPages truncates the file after its last used page. free holds the pages of v.groups.
func (v *vacuum) removeLastPages(head *writer.Head, free *bitset.BitSet) error {
	v.pageCount = head.PageCount()
	for free.Test(uint(v.pageCount-1)) || v.pageCount-1 == fileformat.LockBytePage {
		v.pageCount--
		free.Clear(uint(v.pageCount))
	}
	if v.pageCount == head.PageCount() {
		return nil
	}
	for _, group := range v.groups {
		if err := head.TakePages(group); err != nil {
			return err
		}
	}
	v.groups = nil
	if err := head.Resize(v.pageCount); err != nil {
		return err
	}
	return head.AddReservedPages(v.addGroup(), listPages(free))
}

// releaseLowPages returns the pages below v.limit to the freelist.
func (v *vacuum) releaseLowPages() error {
	for _, group := range v.groups {
		numbers := listPages(collectPages(group))
		lowCount, _ := slices.BinarySearch(numbers, v.limit)
		if lowCount == 0 {
			continue
		}
		err := v.runStep(func(head *writer.Head) error {
			if err := head.TakePages(group); err != nil {
				return err
			}
			if err := head.AddReservedPages(group, numbers[lowCount:]); err != nil {
				return err
			}
			return head.FreePages(numbers[:lowCount])
		})
		if err != nil {
			return err
		}
	}
	return nil
}
