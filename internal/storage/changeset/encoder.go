package changeset

import (
	"errors"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/patch"
)

const (
	// An entry ends once it has maxPartBytes or maxPartPages, which bounds the time to send and apply it.
	maxPartBytes = 256 << 10
	maxPartPages = 1024
	// maxPatchBytes is the length above which a page travels as an image, which needs no read of its base.
	maxPatchBytes = 1536
)

// Encoder turns changes into entries. It is not safe for concurrent use.
type Encoder struct {
	patches    patch.Encoder
	base, page [pagestore.PageSize]byte
	content    [2 * pagestore.PageSize]byte
	body       []byte
}

// Encode passes the entries of change to emit, which may keep them. It sets header.Part and
// header.IsFinal, and does not use change after it has emitted the final entry.
func (e *Encoder) Encode(change *pagestore.Change, header Header, emit func(entry []byte) error) error {
	e.body = appendResizes(e.body[:0], change)
	header.Part, header.IsFinal = 0, false
	pageCount := 0
	for space, number := range change.WrittenPages() {
		if len(e.body) >= maxPartBytes || pageCount == maxPartPages {
			if err := emit(e.takeEntry(header)); err != nil {
				return err
			}
			header.Part++
			pageCount = 0
		}
		if err := e.appendPage(change, space, number); err != nil {
			return err
		}
		pageCount++
	}
	header.IsFinal = true
	return emit(e.takeEntry(header))
}

func (e *Encoder) takeEntry(header Header) []byte {
	entry := append(AppendHeader(make([]byte, 0, maxHeaderBytes+len(e.body)), header), e.body...)
	e.body = e.body[:0]
	return entry
}

func appendResizes(body []byte, change *pagestore.Change) []byte {
	for space := range pagestore.Space(pagestore.SpaceCount) {
		previousCount := change.Base.PageCount(space)
		for _, pageCount := range [...]uint32{change.LowestCounts[space], change.Result.PageCount(space)} {
			if pageCount != previousCount {
				body = appendOperation(body, operation{kind: operationResize, space: space, number: pageCount})
			}
			previousCount = pageCount
		}
	}
	return body
}

func (e *Encoder) appendPage(change *pagestore.Change, space pagestore.Space, number uint32) error {
	hasBase := true
	if number >= change.LowestCounts[space] {
		clear(e.base[:])
	} else if err := change.Base.ReadPage(space, number, e.base[:]); errors.Is(err, pagestore.ErrPageLost) {
		hasBase = false // SQLite reuses a free page without reading it.
	} else if err != nil {
		return err
	}
	if err := change.Result.ReadPage(space, number, e.page[:]); err != nil || hasBase && e.page == e.base {
		return err
	}
	encoded := operation{kind: operationPatch, space: space, number: number, hash: xxh3.Hash(e.page[:])}
	if hasBase && e.page != [pagestore.PageSize]byte{} { // The image of an erased page is shorter than its patch.
		encoded.content = e.patches.Append(e.content[:0], e.base[:], e.page[:], maxPatchBytes)
	}
	if encoded.content == nil {
		encoded.kind, encoded.content = operationImage, s2.Encode(e.content[:], e.page[:])
	}
	e.body = appendOperation(e.body, encoded)
	return nil
}
