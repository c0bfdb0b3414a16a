package database

import (
	"errors"
	"math"
	"math/bits"
	"sort"

	"github.com/bits-and-blooms/bitset"

	"quorate/internal/query"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/session"
	"quorate/internal/storage/pagestore"
)

const bitsPerWord = 64

// compactPages is the SQLite file of a version without its unused pages. The other pages keep their
// order, and each read renumbers the pointers in one page.
type compactPages struct {
	*overlayPages
	file *fileformat.File
	// used holds the pages that remain, and schemaPages those of the b-tree of sqlite_schema.
	used, schemaPages *bitset.BitSet
	// ranks[i] counts the used pages before word i of used. It has a last element for the total.
	ranks []uint32
}

// openCompactPages returns the file unchanged if it has no unused page, or cannot be renumbered.
func (d *Database) openCompactPages(version *pagestore.Version) (session.Pages, error) {
	live, _, err := d.OpenLivePages(version)
	if err != nil {
		return nil, err
	}
	original := &overlayPages{LivePages: *live, pageCount: live.PageCount(), changed: d.NewPrivatePages()}
	p := &compactPages{overlayPages: original, schemaPages: new(bitset.BitSet)}
	if p.file, err = fileformat.Open(live); err != nil {
		return nil, err
	}
	unused, hasDetachedTrees, err := collectUnusedPages(p.file, version)
	if errors.Is(err, fileformat.ErrMalformed) { // The freelist is damaged.
		return original, nil
	}
	if err != nil || unused.None() {
		return original, err
	}
	canRenumber, err := p.collectSchemaPages()
	if err == nil && !canRenumber && hasDetachedTrees {
		err = query.NewError(query.ClassOverloaded, "no backup is possible until the pages of a dropped table are free; see `quorate job list`")
	}
	if err != nil || !canRenumber {
		return original, err
	}
	p.used = bitset.New(uint(p.file.Header.GetPageCount(live.PageCount()))).SetAll().Difference(unused).Clear(fileformat.LockBytePage)
	p.ranks = []uint32{0}
	for index, word := range p.used.Words() {
		p.ranks = append(p.ranks, p.ranks[index]+uint32(bits.OnesCount64(word)))
	}
	return p, nil
}

// ReadDetachedTrees is Records.GetDetachedTrees for the job records of source.
func ReadDetachedTrees(source PageReader) ([]fileformat.Reference, error) {
	records, err := ReadJobRecords(source)
	if err != nil {
		return nil, err
	}
	return records.GetDetachedTrees()
}

func collectUnusedPages(file *fileformat.File, version *pagestore.Version) (unused *bitset.BitSet, hasDetachedTrees bool, err error) {
	roots, err := ReadDetachedTrees(version)
	if err != nil {
		return nil, false, err
	}
	if unused, err = file.CollectFreePages(0); err != nil {
		return nil, false, err
	}
	file, pages := OpenDiscardedPages(file)
	err = file.AddTreesTo(unused, roots)
	for _, number := range pages.LostNumbers {
		unused.Set(uint(number))
	}
	return unused, len(roots) > 0, err
}

func (p *compactPages) collectSchemaPages() (canRenumber bool, err error) {
	if p.pageCount > fileformat.MaxSelfDescribingPageCount {
		return false, nil
	}
	if err := p.file.AddTreesTo(p.schemaPages, []fileformat.Reference{{}}); err != nil {
		return false, err
	}
	page := new(fileformat.Page)
	for number := range p.schemaPages.Clone().EachSet() {
		if err := p.file.ReadPage(uint32(number), page[:]); err != nil {
			return false, err
		}
		if page.IsOverflow() {
			p.schemaPages.Clear(number)
		} else if isComplete, err := p.file.RenumberRoots(uint32(number), page, func(root uint32) uint32 { return root }); err != nil || !isComplete {
			return false, err
		}
	}
	return true, nil
}

// skipLockBytePage returns the page number of the used page with the given rank.
func skipLockBytePage(rank uint32) uint32 {
	if rank >= fileformat.LockBytePage {
		return rank + 1
	}
	return rank
}

func (p *compactPages) PageCount() uint32 { return skipLockBytePage(p.ranks[len(p.ranks)-1]-1) + 1 }

func (p *compactPages) renumberPage(original uint32) uint32 {
	if !p.used.Test(uint(original)) { // A damaged pointer must not become a valid one.
		return max(original, math.MaxInt32)
	}
	index, lowerBits := original/bitsPerWord, uint64(1)<<(original%bitsPerWord)-1
	return skipLockBytePage(p.ranks[index] + uint32(bits.OnesCount64(p.used.Words()[index]&lowerBits)))
}

func (p *compactPages) findOriginalPage(number uint32) uint32 {
	rank := number
	if number > fileformat.LockBytePage {
		rank--
	}
	index := sort.Search(len(p.ranks), func(index int) bool { return p.ranks[index] > rank }) - 1
	return uint32(index*bitsPerWord) + uint32(bitset.From(p.used.Words()[index:index+1]).Select(uint(rank-p.ranks[index])))
}

func (p *compactPages) ReadPage(number uint32, destination []byte) error {
	if number == fileformat.LockBytePage {
		clear(destination)
		return nil
	}
	original, page := p.findOriginalPage(number), (*fileformat.Page)(destination)
	if err := p.file.ReadPage(original, destination); err != nil {
		return err
	}
	if number == 0 {
		page.SetFreelist(0, 0)
		page.SetPageCount(p.PageCount())
	}
	if p.schemaPages.Test(uint(original)) {
		if _, err := p.file.RenumberRoots(original, page, p.renumberPage); err != nil {
			return err
		}
	}
	source := fileformat.Reference{Number: original, IsOverflow: page.IsOverflow()}
	// A malformed page is copied too, because the backup may be the only way to save the others.
	_ = p.file.VisitPointers(source, page, func(offset int, target fileformat.Reference) {
		page.SetPointer(offset, p.renumberPage(target.Number))
	})
	return nil
}
