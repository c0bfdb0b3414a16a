package database

import (
	"encoding/binary"
	"math/rand/v2"

	"github.com/bits-and-blooms/bitset"

	"quorate/internal/sql/fileformat"
	"quorate/internal/storage/pagestore"
)

// Redirection is the set of live pages that are read from the staging space. It lets a large change take
// effect in one small entry: its pages are staged beforehand, and copied to the live space afterwards.
// Until then a write to such a page goes to both spaces.
//
// The staging space starts with the set, as a bitmap of little-endian words. The page with number N
// follows at N plus the length of the bitmap. A Redirection is immutable, and nil redirects no page.
type Redirection struct {
	Pages *bitset.BitSet

	id              uint64
	bitmapPageCount uint32
}

// NewRedirection returns a Redirection of pages, and the bitmap with which the staging space must start.
func NewRedirection(pages *bitset.BitSet) (_ *Redirection, bitmap []byte) {
	for _, word := range pages.Words() {
		bitmap = binary.LittleEndian.AppendUint64(bitmap, word)
	}
	return &Redirection{Pages: pages, id: rand.Uint64() | 1, bitmapPageCount: countPages(uint64(len(bitmap)))}, bitmap
}

// FindStagedPage returns the page of the staging space that holds the live page number.
func (r *Redirection) FindStagedPage(number uint32) (stagedNumber uint32, isRedirected bool) {
	if r == nil || !r.Pages.Test(uint(number)) {
		return 0, false
	}
	return r.bitmapPageCount + number, true
}

// SetRedirection puts redirection, which may be nil, into effect.
func (s *State) SetRedirection(redirection *Redirection) {
	s.redirectionID, s.bitmapPageCount = 0, 0
	if redirection != nil {
		s.redirectionID, s.bitmapPageCount = redirection.id, uint64(redirection.bitmapPageCount)
	}
}

// LoadRedirection returns the Redirection that is in effect in source, whose state is state.
func (d *Database) LoadRedirection(source PageReader, state *State) (*Redirection, error) {
	if state.redirectionID == 0 {
		return nil, nil
	}
	if cached := d.redirection.Load(); cached != nil && cached.id == state.redirectionID {
		return cached, nil
	}
	bitmap, err := readBytes(source, state.StagingSpace(), 0, state.bitmapPageCount*pagestore.PageSize)
	if err != nil {
		return nil, err
	}
	words := make([]uint64, len(bitmap)/8)
	if _, err := binary.Decode(bitmap, binary.LittleEndian, words); err != nil {
		return nil, err
	}
	loaded := &Redirection{Pages: bitset.From(words), id: state.redirectionID, bitmapPageCount: uint32(state.bitmapPageCount)}
	d.redirection.Store(loaded)
	return loaded, nil
}

// LivePages is the SQLite file of one version, which must stay pinned.
type LivePages struct {
	version             *pagestore.Version
	space, stagingSpace pagestore.Space
	redirection         *Redirection
}

// OpenFile returns the SQLite file of version.
func (d *Database) OpenFile(version *pagestore.Version) (*fileformat.File, error) {
	pages, _, err := d.OpenLivePages(version)
	if err != nil {
		return nil, err
	}
	return fileformat.Open(pages)
}

// PrefetchPages loads live pages, and any staged copies, into the cache of the store. A change of them
// then keeps neither the writer nor the encoding of its entry waiting for the disk.
func (d *Database) PrefetchPages(numbers []uint32) error {
	version := d.Store.Acquire()
	defer version.Release()
	pages, _, err := d.OpenLivePages(version)
	buffer := make([]byte, pagestore.PageSize)
	for index := 0; index < len(numbers) && err == nil; index++ {
		err = version.ReadPagePrefix(pages.space, numbers[index], buffer, 1)
		if stagedNumber, isRedirected := pages.redirection.FindStagedPage(numbers[index]); isRedirected && err == nil {
			err = version.ReadPagePrefix(pages.stagingSpace, stagedNumber, buffer, 1)
		}
	}
	return err
}

// OpenLivePages returns the SQLite file and the state of version.
func (d *Database) OpenLivePages(version *pagestore.Version) (*LivePages, State, error) {
	var state State
	page := statePagePool.Get().(*[pagestore.PageSize]byte)
	defer statePagePool.Put(page)
	if err := state.Read(version, page); err != nil {
		return nil, state, err
	}
	pages, err := d.locateLivePages(version, &state)
	return &pages, state, err
}

func (d *Database) locateLivePages(version *pagestore.Version, state *State) (LivePages, error) {
	redirection, err := d.LoadRedirection(version, state)
	return LivePages{version: version, space: state.LiveSpace(), stagingSpace: state.StagingSpace(), redirection: redirection}, err
}

// Version returns the version that holds the file.
func (p *LivePages) Version() *pagestore.Version { return p.version }

// PageCount returns the size of the file, which is 0 before the first write.
func (p *LivePages) PageCount() uint32 { return p.version.PageCount(p.space) }

// ReadPage implements fileformat.Reader.
func (p *LivePages) ReadPage(number uint32, destination []byte) error {
	stored := p.locatePage(number)
	return p.version.ReadPage(stored.Space, stored.Number, destination)
}

func (p *LivePages) locatePage(number uint32) pagestore.PageID {
	if stagedNumber, isRedirected := p.redirection.FindStagedPage(number); isRedirected {
		return pagestore.PageID{Space: p.stagingSpace, Number: stagedNumber}
	}
	return pagestore.PageID{Space: p.space, Number: number}
}

// visitChangedPages is pagestore.Version.VisitChangedPages for the file. The version with oldSequence must
// have the same Redirection. A write to a redirected page can leave its live copy unchanged, and the log
// entry then holds only the staged copy.
func (p *LivePages) visitChangedPages(oldSequence uint64, visit func(number uint32)) bool {
	if !p.version.VisitChangedPages(p.space, oldSequence, visit) {
		return false
	}
	return p.redirection == nil || p.version.VisitChangedPages(p.stagingSpace, oldSequence, func(stagedNumber uint32) {
		if stagedNumber >= p.redirection.bitmapPageCount {
			visit(stagedNumber - p.redirection.bitmapPageCount)
		}
	})
}
