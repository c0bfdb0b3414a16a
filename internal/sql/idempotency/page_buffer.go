package idempotency

import (
	"math"

	"quorate/internal/storage/pagestore"
)

const noPage = math.MaxUint32

type bufferedPage struct {
	number  uint32
	content [pagestore.PageSize]byte
}

// pageBuffer gives byte access to a circular array of pages. It buffers the last page written and
// the last page read, which are normally the head and the tail of the ring.
type pageBuffer struct {
	writer *pagestore.Writer
	region Region
	// Invariant: the two have different numbers, unless both are noPage.
	lastWritten, lastRead bufferedPage
	isDirty               bool
}

func (b *pageBuffer) initialize(writer *pagestore.Writer, region Region) {
	b.writer, b.region = writer, region
	b.lastWritten.number, b.lastRead.number = noPage, noPage
}

func (b *pageBuffer) getPageNumber(offset uint64) uint32 {
	return b.region.FirstPage + uint32(offset%b.region.Bytes/pagestore.PageSize)
}

func (b *pageBuffer) loadPage(page *bufferedPage, number uint32) error {
	page.number = number
	return b.writer.ReadPage(b.region.Space, number, page.content[:])
}

func (b *pageBuffer) read(destination []byte, offset uint64) error {
	for len(destination) > 0 {
		page := &b.lastRead
		if number := b.getPageNumber(offset); number == b.lastWritten.number {
			page = &b.lastWritten
		} else if number != page.number {
			if err := b.loadPage(page, number); err != nil {
				return err
			}
		}
		length := copy(destination, page.content[offset%pagestore.PageSize:])
		destination, offset = destination[length:], offset+uint64(length)
	}
	return nil
}

func (b *pageBuffer) write(source []byte, offset uint64) error {
	for len(source) > 0 {
		if number := b.getPageNumber(offset); number != b.lastWritten.number {
			if err := b.flush(); err != nil {
				return err
			}
			b.lastRead.number = noPage
			if err := b.loadPage(&b.lastWritten, number); err != nil {
				return err
			}
		}
		length := copy(b.lastWritten.content[offset%pagestore.PageSize:], source)
		source, offset, b.isDirty = source[length:], offset+uint64(length), true
	}
	return nil
}

func (b *pageBuffer) flush() error {
	if !b.isDirty {
		return nil
	}
	b.isDirty = false
	return b.writer.WritePage(b.region.Space, b.lastWritten.number, b.lastWritten.content[:])
}
