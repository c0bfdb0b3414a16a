package writer

import (
	"slices"

	"quorate/internal/sql/fileformat"
)

// The file grows by a sixteenth within these bounds, because each growth makes the executor open its session again.
const minGrowthPageCount, maxGrowthPageCount = 64, 32 * fileformat.MaxTrunkPages

// PageAllocator implements btree.Store during one step. It takes whole trunks from the freelist, so the step must call Close.
type PageAllocator struct {
	*Head
	// spare is in descending order, so that a tree's pages ascend.
	spare []uint32
}

// AllocatePage extends the file if no page is free.
func (a *PageAllocator) AllocatePage() (number uint32, err error) {
	if len(a.spare) == 0 {
		if err := a.takeTrunk(); err != nil {
			return 0, err
		}
	}
	if len(a.spare) == 0 {
		if err := a.extendFile(); err != nil {
			return 0, err
		}
	}
	number, a.spare = a.spare[len(a.spare)-1], a.spare[:len(a.spare)-1]
	return number, nil
}

func (a *PageAllocator) takeTrunk() error {
	return a.editFreelist(func(_ *fileformat.File, firstTrunk, freeCount *uint32) error {
		if *firstTrunk == 0 {
			return nil
		}
		trunk, err := fileformat.ReadTrunk(a, *firstTrunk)
		a.spare, *firstTrunk, *freeCount = append(trunk.Leaves, trunk.Number), trunk.Next, *freeCount-trunk.CountPages()
		slices.Sort(a.spare)
		slices.Reverse(a.spare)
		return err
	})
}

func (a *PageAllocator) extendFile() error {
	if err := a.RemoveTrailingPages(); err != nil {
		return err
	}
	start := a.PageCount()
	end := start + min(max(start/16, minGrowthPageCount), maxGrowthPageCount)
	if end-1 == fileformat.LockBytePage {
		end++
	}
	for number := end - 1; number >= start; number-- {
		if number != fileformat.LockBytePage {
			a.spare = append(a.spare, number)
		}
	}
	return a.Resize(end)
}

// FreePage erases the page.
func (a *PageAllocator) FreePage(number uint32) error {
	a.spare = append(a.spare, number)
	return a.WritePage(number, (*fileformat.Page)(&zeroPage))
}

// Close returns the unused pages to the freelist, with the lowest in its first trunk.
func (a *PageAllocator) Close() error {
	if len(a.spare) == 0 {
		return nil
	}
	spare := a.spare
	a.spare = nil
	return a.editFreelist(func(file *fileformat.File, firstTrunk, freeCount *uint32) error {
		*freeCount += uint32(len(spare))
		for _, trunk := range file.NewTrunks(spare) {
			trunk.Next, *firstTrunk = *firstTrunk, trunk.Number
			if err := a.WritePage(trunk.Number, trunk.Encode()); err != nil {
				return err
			}
		}
		return nil
	})
}

// HasTableLock reports whether a schema change would make a long write start again although it holds a lock.
func (h *Head) HasTableLock() bool { return len(h.executor.observer.locks) > 0 }

// FailExecutor marks err, the failure of an edit that has left the pages inconsistent, so that they are never sealed.
func FailExecutor(err error) error { return wrapStoreError(err) }
