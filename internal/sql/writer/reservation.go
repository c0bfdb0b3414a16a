package writer

import (
	"slices"

	"quorate/internal/sql/fileformat"
)

// Reservation owns free pages that the executor's SQLite cannot allocate, so that a job may fill them.
//
// Their trunks stay at the start of the stored freelist, and livePages hides them. Every version is
// therefore a valid SQLite file, and the pages are simply free again when the Epoch ends for any reason.
type Reservation struct {
	// Trunks lists the pages. Only the leaves may be written.
	Trunks []fileformat.Trunk
}

// reservedTrunk is one of the trunks at the start of the stored freelist.
type reservedTrunk struct {
	number, pageCount uint32
	owner             *Reservation
}

// editFreelist lets edit change the reserved trunks and the visible freelist, and then links them.
func (h *Head) editFreelist(edit func(file *fileformat.File, firstTrunk, freeCount *uint32) error) error {
	file, err := fileformat.Open(h)
	if err != nil {
		return err
	}
	firstTrunk, freeCount := file.Header.GetFreelist()
	if err := edit(file, &firstTrunk, &freeCount); err != nil {
		return storeError{err} // The edit is incomplete, so it must not be sealed.
	}
	file.Header.SetFreelist(firstTrunk, freeCount)
	return h.WritePage(0, &file.Header)
}

// ReserveFreePages moves whole trunks from the freelist to owner, until it has moved minPageCount pages
// or the freelist is empty. It returns the number of pages.
func (h *Head) ReserveFreePages(owner *Reservation, minPageCount uint32) (movedCount uint32, err error) {
	err = h.editFreelist(func(_ *fileformat.File, firstTrunk, freeCount *uint32) error {
		for *firstTrunk != 0 && movedCount < minPageCount {
			trunk, err := fileformat.ReadTrunk(h, *firstTrunk)
			if err != nil {
				return err
			}
			*firstTrunk, *freeCount = trunk.Next, *freeCount-trunk.CountPages()
			movedCount += trunk.CountPages()
			if err := h.pushReservedTrunk(owner, trunk); err != nil {
				return err
			}
		}
		return nil
	})
	return movedCount, err
}

// RemoveTrailingPages truncates the file to the size in its header. Releases before 0.4.0 restored a longer
// file as it was, and such pages are neither used nor free.
func (h *Head) RemoveTrailingPages() error {
	file, err := fileformat.Open(h)
	if pageCount := file.Header.GetPageCount(h.PageCount()); err == nil && pageCount < h.PageCount() {
		return h.Resize(pageCount)
	}
	return err
}

// ReserveNewPages extends the file, which must have no trailing pages, by pageCount pages for owner.
func (h *Head) ReserveNewPages(owner *Reservation, pageCount uint32) error {
	numbers := make([]uint32, 0, pageCount)
	for number := h.PageCount(); len(numbers) < cap(numbers); number++ {
		if number != fileformat.LockBytePage {
			numbers = append(numbers, number)
		}
	}
	if err := h.Resize(numbers[pageCount-1] + 1); err != nil {
		return err
	}
	return h.AddReservedPages(owner, numbers)
}

// AddReservedPages gives owner the pages with numbers, to which nothing refers. It retains numbers.
func (h *Head) AddReservedPages(owner *Reservation, numbers []uint32) error {
	return h.editFreelist(func(file *fileformat.File, _, _ *uint32) error {
		for _, trunk := range slices.Backward(file.NewTrunks(numbers)) {
			if err := h.pushReservedTrunk(owner, trunk); err != nil {
				return err
			}
		}
		return nil
	})
}

func (h *Head) pushReservedTrunk(owner *Reservation, trunk fileformat.Trunk) error {
	live := &h.executor.live
	if count := len(live.reserved); count > 0 {
		trunk.Next = live.reserved[count-1].number
	}
	owner.Trunks = append(owner.Trunks, trunk)
	live.reserved = append(live.reserved, reservedTrunk{number: trunk.Number, pageCount: trunk.CountPages(), owner: owner})
	live.reservedCount += trunk.CountPages()
	return h.WritePage(trunk.Number, trunk.Encode())
}

// ReleasePages returns the pages of owner to the freelist.
func (h *Head) ReleasePages(owner *Reservation) error { return h.endReservation(owner, true) }

// TakePages removes the pages of owner from the stored freelist. In the same step, each must become part
// of a b-tree, be reserved again or be truncated.
func (h *Head) TakePages(owner *Reservation) error { return h.endReservation(owner, false) }

func (h *Head) endReservation(owner *Reservation, isReleased bool) error {
	live := &h.executor.live
	owner.Trunks = nil
	return h.editFreelist(func(_ *fileformat.File, firstTrunk, freeCount *uint32) error {
		kept, storedNext, lastKept := live.reserved[:0], *firstTrunk, *firstTrunk
		for _, trunk := range live.reserved {
			next := storedNext
			if trunk.owner != owner {
				kept = append(kept, trunk)
				next, lastKept = lastKept, trunk.number
			} else {
				live.reservedCount -= trunk.pageCount
				if isReleased {
					next, *firstTrunk = *firstTrunk, trunk.number
					*freeCount += trunk.pageCount
				}
			}
			if next != storedNext {
				if err := live.linkTrunk(trunk.number, next); err != nil {
					return err
				}
			}
			storedNext = trunk.number
		}
		live.reserved = kept
		return nil
	})
}

// FreePages adds the pages with numbers, to which nothing refers, to the freelist.
func (h *Head) FreePages(numbers []uint32) error {
	return h.editFreelist(func(file *fileformat.File, firstTrunk, freeCount *uint32) error {
		*freeCount += uint32(len(numbers))
		if *firstTrunk != 0 { // The first trunk is filled first.
			trunk, err := fileformat.ReadTrunk(h, *firstTrunk)
			if err != nil {
				return err
			}
			numbers, *firstTrunk = slices.Concat([]uint32{trunk.Number}, trunk.Leaves, numbers), trunk.Next
		}
		for _, trunk := range file.NewTrunks(numbers) {
			trunk.Next, *firstTrunk = *firstTrunk, trunk.Number
			if err := h.WritePage(trunk.Number, trunk.Encode()); err != nil {
				return err
			}
		}
		return nil
	})
}

// AllocatePage removes one page from the freelist. It returns 0 if that is empty.
func (h *Head) AllocatePage() (number uint32, err error) {
	err = h.editFreelist(func(_ *fileformat.File, firstTrunk, freeCount *uint32) error {
		if *firstTrunk == 0 {
			return nil
		}
		trunk, err := fileformat.ReadTrunk(h, *firstTrunk)
		if err != nil {
			return err
		}
		*freeCount--
		if len(trunk.Leaves) == 0 {
			number, *firstTrunk = trunk.Number, trunk.Next
			return nil
		}
		number, trunk.Leaves = trunk.Leaves[0], trunk.Leaves[1:]
		return h.WritePage(trunk.Number, trunk.Encode())
	})
	return number, err
}
