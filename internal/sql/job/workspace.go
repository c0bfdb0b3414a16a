package job

import (
	"math"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"quorate/internal/sql/database"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/rowid"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/pagestore"
)

// Each reservation adds a quarter to the earlier ones, within these bounds.
const (
	minReservedPageCount = 64
	maxReservedPageCount = 16 * fileformat.MaxTrunkPages
)

// maxSmallCacheTime is the expected execution time up to which SQLite gets a small cache.
const maxSmallCacheTime = 250 * time.Millisecond

// bufferedPageCount is the number of changed pages that stay in memory while that is not scarce.
const bufferedPageCount = 32768

// workspace is a private, writable copy of one version, which implements session.Pages. Its new pages have
// numbers that are reserved in the newest version, so they can be merged without relocation.
//
// Its header claims a huge file with a huge freelist, so that SQLite takes every new page from the
// freelist. The last trunk of that list is generated when SQLite first reads it.
type workspace struct {
	job     *job
	version *pagestore.Version
	base    *fileformat.File
	// A reserved page is usable only if it is in freeInBase, or at least basePageCount. freeInBase is loaded on demand.
	freeInBase    *bitset.BitSet
	basePageCount uint32
	// pageCount is the fictitious size of the file.
	pageCount uint32
	limits    sqlite.Limits
	changed   *database.PrivatePages
	rowids    *rowid.Reservation
	journal   *sqlite.TemporaryFile
	// hasFixedSize refuses further trunks. A check of the freelist would reserve pages until its next poll.
	hasFixedSize bool
	// isOutOfSpace says that changed could not grow. The writer can still run a DELETE, which needs no such file.
	isOutOfSpace bool
	// onBasePage is called for each access to a page of base.
	onBasePage func(number uint32)

	reservation *writer.Reservation
	// The pages of reservation.Trunks[:sortedTrunkCount] are divided into usable and unusable.
	sortedTrunkCount int
	usable, unusable bitset.BitSet
	// unlisted holds the usable pages that are in no generated trunk. The first is the next such trunk.
	unlisted []uint32
	// unstored holds the usable pages that have changed since they were last stored in the newest version.
	unstored, stored bitset.BitSet
	// recentReads holds the pages that were read from base, and recentWrites those that were written, since it was chosen.
	recentReads, recentWrites bitset.BitSet
	// unmerged holds the pages of base whose changes a merge omits.
	unmerged bitset.BitSet
	// needsErasure says that the workspace counts in erasureState.pendingCount.
	needsErasure bool
	// head is set while the workspace is used inside a step.
	head *writer.Head
	// staging is set once the workspace has claimed the staging space.
	staging *writer.Staging
}

// openWorkspace copies the newest version. It calls prepare in the step that chooses that version.
// The caller must close the workspace even after an error.
func (j *job) openWorkspace(prepare func(*writer.Head)) (*workspace, error) {
	source := j.manager.database
	w := &workspace{
		job: j, changed: source.NewPrivatePages(), journal: sqlite.NewTemporaryFile(source.TemporaryDirectory),
		rowids: source.Rowids.NewReservation(), reservation: new(writer.Reservation), onBasePage: func(uint32) {},
	}
	w.changed.ExtraBufferCount = bufferedPageCount
	err := j.runStep(func(head *writer.Head) error {
		if head.PageCount() == 0 {
			return errUnsupported
		}
		if err := head.RemoveTrailingPages(); err != nil {
			return err
		}
		prepare(head)
		w.needsErasure = true
		if err := j.epoch.erasure.addPending(head); err != nil {
			return err
		}
		err := w.reservePages(head, minReservedPageCount)
		w.version, w.basePageCount = head.AcquireVersion(), head.PageCount()
		return err
	})
	if err != nil {
		return w, err
	}
	if w.base, err = source.OpenFile(w.version); err != nil {
		return w, err
	}
	w.rowids.SetVersion(w.version.Sequence())
	w.limits = source.GetLimits(w.basePageCount)
	// The size leaves room for the growth of the workspace, and for that of the newest version meanwhile.
	const sparePageCount, maxPageCount = 1 << 22, math.MaxInt32
	w.pageCount = uint32(min(4*(int64(w.basePageCount)+w.limits.GrowthBytes/pagestore.PageSize)+sparePageCount, maxPageCount))
	return w, w.resetFreelist()
}

// resetFreelist gives the workspace the header of its base, with a freelist of only the unlisted pages.
func (w *workspace) resetFreelist() error {
	if err := w.ensureUnlistedPages(0); err != nil {
		return err
	}
	header := w.base.Header
	header.SetPageCount(w.pageCount)
	header.SetFreelist(w.unlisted[0], w.pageCount/2)
	return w.changed.WritePage(0, header[:])
}

// replaceBase takes over the pin of version, whose content is file.
func (w *workspace) replaceBase(version *pagestore.Version, file *fileformat.File) {
	w.releaseBase()
	w.version, w.base, w.basePageCount, w.freeInBase = version, file, file.Header.GetPageCount(math.MaxUint32), nil
	w.recentReads.ClearAll()
	w.recentWrites.ClearAll()
}

// openSession uses the fields Poll and RecordsChangedRows of config.
func (w *workspace) openSession(config session.Config, hasJournal bool) (*session.Session, error) {
	connection, err := session.Open(session.Config{
		Mode: session.ModeWrite, Pages: w, Poll: config.Poll, CheckCanceled: config.Poll, RecordsChangedRows: config.RecordsChangedRows, Journal: w.journal,
		TemporaryDirectory: w.job.manager.database.TemporaryDirectory,
		MemoryBudget:       w.job.manager.database.SessionMemory, ChooseRowid: w.rowids.ChooseRowid,
		Postgres: session.PostgresConfig{Sequences: w.job.manager.database.Sequences, IsNewCluster: w.job.manager.database.Catalog().IsNewCluster},
	})
	if err != nil {
		return nil, err
	}
	connection.ObserveExplicitRowids(w.rowids.RecordExplicitRowids)
	// The cache size bounds the memory of a sort. A short job would spend a third of its time on the page faults of a large one.
	cachePragma := "PRAGMA cache_size=-16384"
	if report := w.job.report; report != nil && report.isPredicted && report.executionTime < maxSmallCacheTime {
		cachePragma = "PRAGMA cache_size=-1024"
	}
	err = connection.ExecuteTrusted(cachePragma)
	if err == nil {
		err = connection.SetJournal(hasJournal)
	}
	if err != nil {
		connection.Close()
		return nil, err
	}
	return connection, nil
}

func (w *workspace) PageCount() uint32 { return w.pageCount }

func (w *workspace) ReadPage(number uint32, destination []byte) error {
	if number == w.unlisted[0] {
		if err := w.generateTrunk(); err != nil {
			return err
		}
	}
	if w.changed.Contains(number) {
		return w.changed.ReadPage(number, destination)
	}
	if w.usable.Test(uint(number)) {
		clear(destination)
		return nil
	}
	if w.version == nil {
		return errUnsupported
	}
	w.onBasePage(number)
	w.recentReads.Set(uint(number))
	return w.base.ReadPage(number, destination)
}

func (w *workspace) WritePage(number uint32, source []byte) error {
	if w.usable.Test(uint(number)) {
		w.unstored.Set(uint(number))
	} else {
		w.onBasePage(number)
	}
	w.recentWrites.Set(uint(number))
	err := w.changed.WritePage(number, source)
	w.isOutOfSpace = w.isOutOfSpace || err != nil
	return err
}

// Truncate has nothing to do, because the size of the file never changes.
func (w *workspace) Truncate(uint32) error { return nil }

func (w *workspace) generateTrunk() error {
	if w.hasFixedSize {
		return errUnsupported
	}
	if err := w.ensureUnlistedPages(0); err != nil {
		return err
	}
	count := min(len(w.unlisted)-1, w.base.Header.GetTrunkCapacity())
	trunk := fileformat.Trunk{Number: w.unlisted[0], Leaves: w.unlisted[1:count], Next: w.unlisted[count]}
	w.unlisted = w.unlisted[count:]
	return w.changed.WritePage(trunk.Number, trunk.Encode()[:])
}

// ensureUnlistedPages makes w.unlisted hold at least a trunk, its successor and extraCount further pages.
func (w *workspace) ensureUnlistedPages(extraCount int) error {
	for {
		if err := w.sortReservedPages(); err != nil || len(w.unlisted) >= 2+extraCount {
			return err
		}
		usableCount := w.usable.Count()
		if int64(usableCount)*pagestore.PageSize > w.limits.GrowthBytes {
			return w.limits.NewGrowthError()
		}
		missingCount := uint(max(extraCount-len(w.unlisted), 0))
		pageCount := uint32(min(missingCount+max((usableCount+w.unusable.Count()+missingCount)/4, minReservedPageCount), maxReservedPageCount))
		if err := w.runStep(func(head *writer.Head) error { return w.reservePages(head, pageCount) }); err != nil {
			return err
		}
	}
}

// takeUnlistedPages returns count usable pages for the caller's own use. resetFreelist must follow.
func (w *workspace) takeUnlistedPages(count int) ([]uint32, error) {
	if err := w.ensureUnlistedPages(count); err != nil {
		return nil, err
	}
	taken := w.unlisted[:count:count]
	w.unlisted = w.unlisted[count:]
	return taken, nil
}

func (w *workspace) runStep(run func(*writer.Head) error) error {
	if w.head != nil {
		return run(w.head)
	}
	return w.job.runStep(run)
}

func (w *workspace) reservePages(head *writer.Head, pageCount uint32) error {
	reservedCount, err := head.ReserveFreePages(w.reservation, pageCount)
	if err != nil || reservedCount >= pageCount {
		return err
	}
	return head.ReserveNewPages(w.reservation, pageCount-reservedCount)
}

// sortReservedPages sets aside the trunks, and the pages that were freed after w.version: they hold its data.
func (w *workspace) sortReservedPages() (err error) {
	if w.sortedTrunkCount == len(w.reservation.Trunks) {
		return nil
	}
	if w.freeInBase == nil && w.version != nil {
		if w.freeInBase, err = w.base.CollectFreePages(0); err != nil {
			return err
		}
	}
	previousCount := len(w.unlisted)
	for _, trunk := range w.reservation.Trunks[w.sortedTrunkCount:] {
		w.unusable.Set(uint(trunk.Number))
		for _, leaf := range trunk.Leaves {
			if w.version == nil || leaf >= w.basePageCount || w.freeInBase.Test(uint(leaf)) {
				w.usable.Set(uint(leaf))
				w.unlisted = append(w.unlisted, leaf)
			} else {
				w.unusable.Set(uint(leaf))
			}
		}
	}
	w.sortedTrunkCount = len(w.reservation.Trunks)
	if slices.Sort(w.unlisted[previousCount:]); len(w.unlisted) > 0 && w.unlisted[len(w.unlisted)-1] >= w.pageCount {
		return errConflict
	}
	return nil
}

// collectUnusedPages returns the reserved pages and the pages of base that the workspace does not use.
func (w *workspace) collectUnusedPages() (*fileformat.File, *bitset.BitSet, error) {
	file, err := fileformat.Open(w)
	if err != nil {
		return nil, nil, err
	}
	unused, err := file.CollectFreePages(w.unlisted[0])
	if err != nil {
		return nil, nil, err
	}
	for _, number := range w.unlisted {
		unused.Set(uint(number))
	}
	unused.InPlaceUnion(&w.unusable)
	return file, unused, nil
}

// releaseBase may be called once SQLite needs no further page of base.
func (w *workspace) releaseBase() {
	if w.version != nil {
		w.version.Release()
		w.version = nil
	}
}

// close discards the workspace, and returns its reserved pages to the freelist in the background.
func (w *workspace) close() {
	w.releaseBase()
	w.rowids.Release()
	w.changed.Reset()
	w.journal.Reset()
	w.job.manager.startCleanup(w.job.epoch, func(cleanup *job) error {
		if err := cleanup.drainStaging(w.staging); err != nil {
			return err
		}
		if err := cleanup.releaseReservation(w.reservation, &w.stored); err != nil || !w.needsErasure {
			return err
		}
		return cleanup.runStep(cleanup.epoch.erasure.removePending)
	})
}
