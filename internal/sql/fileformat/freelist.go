package fileformat

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"quorate/internal/storage/pagestore"
)

// MaxTrunkPages is Page.GetTrunkCapacity for a file without reserved bytes.
const MaxTrunkPages = 1 + pagestore.PageSize/4 - 8

// GetTrunkCapacity returns the number of pages that one trunk accounts for: itself and as many leaves as
// SQLite writes. p must be page 0.
func (p *Page) GetTrunkCapacity() int { return MaxTrunkPages - (int(p[reservedBytesOffset])+3)/4 }

// Offsets in a trunk page.
const (
	// NextTrunkOffset is the offset of the pointer to the next trunk.
	NextTrunkOffset = 0
	leafCountOffset = 4
	firstLeafOffset = 8
)

// Trunk is a free page that lists other free pages, its leaves. The content of a leaf has no meaning.
type Trunk struct {
	Number, Next uint32
	Leaves       []uint32
}

// NewTrunks distributes the pages to trunks whose Next is not set.
func (f *File) NewTrunks(numbers []uint32) (trunks []Trunk) {
	for chunk := range slices.Chunk(numbers, f.Header.GetTrunkCapacity()) {
		trunks = append(trunks, Trunk{Number: chunk[0], Leaves: chunk[1:]})
	}
	return trunks
}

// ReadTrunk decodes the trunk in page number.
func ReadTrunk(source Reader, number uint32) (Trunk, error) {
	var page Page
	if err := source.ReadPage(number, page[:]); err != nil {
		return Trunk{}, err
	}
	leafCount := binary.BigEndian.Uint32(page[leafCountOffset:])
	if leafCount > (pagestore.PageSize-firstLeafOffset)/4 {
		return Trunk{}, fmt.Errorf("%w: trunk %d has %d leaves", ErrMalformed, number, leafCount)
	}
	trunk := Trunk{Number: number, Next: page.GetPointer(NextTrunkOffset), Leaves: make([]uint32, leafCount)}
	for index := range trunk.Leaves {
		trunk.Leaves[index] = page.GetPointer(firstLeafOffset + 4*index)
	}
	return trunk, nil
}

// CountPages returns the number of free pages that t accounts for.
func (t Trunk) CountPages() uint32 { return 1 + uint32(len(t.Leaves)) }

// AddPagesTo adds t and its leaves to pages.
func (t Trunk) AddPagesTo(pages *bitset.BitSet) {
	pages.Set(uint(t.Number))
	for _, leaf := range t.Leaves {
		pages.Set(uint(leaf))
	}
}

// Encode returns the content of the page t.Number.
func (t Trunk) Encode() *Page {
	page := new(Page)
	page.SetPointer(NextTrunkOffset, t.Next)
	binary.BigEndian.PutUint32(page[leafCountOffset:], uint32(len(t.Leaves)))
	for index, leaf := range t.Leaves {
		page.SetPointer(firstLeafOffset+4*index, leaf)
	}
	return page
}

// CollectFreePages returns the pages of the freelist that precede the trunk endTrunk, or all if that is 0.
func (f *File) CollectFreePages(endTrunk uint32) (*bitset.BitSet, error) {
	pages := new(bitset.BitSet)
	for number, _ := f.Header.GetFreelist(); number != endTrunk; {
		if number == 0 || pages.Test(uint(number)) {
			return nil, fmt.Errorf("%w: the freelist reaches page %d instead of page %d", ErrMalformed, number, endTrunk)
		}
		trunk, err := ReadTrunk(f, number)
		if err != nil {
			return nil, err
		}
		trunk.AddPagesTo(pages)
		number = trunk.Next
	}
	return pages, nil
}
