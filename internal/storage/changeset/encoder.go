package changeset

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"quorate/internal/platform/scheduler"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/patch"
)

const (
	// An entry ends once it has maxPartBytes or maxPartPages, which bounds the time to send and apply it.
	maxPartBytes = 256 << 10
	maxPartPages = 1024
	// maxPatchBytes is the length above which a page travels as an image, which needs no read of its base.
	maxPatchBytes = 1536
	// The pages of a change are encoded in rounds of up to maxEncoderCount shares of sharePages, on as many goroutines.
	sharePages, maxEncoderCount = 128, 8
)

// Encoder turns changes into entries. It is not safe for concurrent use.
type Encoder struct {
	// ShouldBundle, if set, reports whether to spend processor time on the next pages of a large change to make them shorter.
	ShouldBundle func() bool

	pages    []pagestore.PageID // Those of the current round.
	encoders []*pageEncoder
	body     []byte
	// pageCount is the number of pages that have been compared for body.
	pageCount int
}

// pageEncoder encodes one share of a round.
type pageEncoder struct {
	patches    patch.Encoder
	base, page [pagestore.PageSize]byte
	content    [2 * pagestore.PageSize]byte
	// The operation of each page of the share ends at its element of endOffsets in operations.
	operations []byte
	endOffsets []int
	compressed []byte
}

// Encode passes the entries of change to emit, which may keep them. It sets header.Part and
// header.IsFinal, and does not use change after it has emitted the final entry.
func (e *Encoder) Encode(change *pagestore.Change, header Header, emit func(entry []byte) error) error {
	e.body, e.pages, e.pageCount = appendResizes(e.body[:0], change), e.pages[:0], 0
	header.Part, header.IsFinal = 0, false
	roundPages := sharePages * min(max(scheduler.GetProcessorCount()/2, 1), maxEncoderCount)
	for space, number := range change.WrittenPages() {
		if e.pages = append(e.pages, pagestore.PageID{Space: space, Number: number}); len(e.pages) == roundPages {
			if err := e.encodeRound(change, &header, emit); err != nil {
				return err
			}
		}
	}
	if err := e.encodeRound(change, &header, emit); err != nil {
		return err
	}
	header.IsFinal = true
	return emit(e.takeEntry(header))
}

// encodeRound moves e.pages to e.body, and emits the entries that fill up.
func (e *Encoder) encodeRound(change *pagestore.Change, header *Header, emit func(entry []byte) error) error {
	shareCount := max(len(e.pages)/sharePages, 1)
	for len(e.encoders) < shareCount {
		e.encoders = append(e.encoders, new(pageEncoder))
	}
	usesBundles := len(e.pages) >= sharePages && header.Format >= Format060 && e.ShouldBundle != nil && e.ShouldBundle()
	if err := e.encodeShares(change, shareCount, usesBundles); err != nil {
		return err
	}
	e.pages = e.pages[:0]
	for _, share := range e.encoders[:shareCount] {
		startOffset := 0
		for _, endOffset := range share.endOffsets {
			if len(e.body) >= maxPartBytes && endOffset > startOffset || e.pageCount == maxPartPages {
				if err := emit(e.takeEntry(*header)); err != nil {
					return err
				}
				header.Part++
			}
			e.body, startOffset = append(e.body, share.operations[startOffset:endOffset]...), endOffset
			e.pageCount++
		}
	}
	return nil
}

// encodeShares divides e.pages among the first shareCount of e.encoders.
func (e *Encoder) encodeShares(change *pagestore.Change, shareCount int, usesBundles bool) error {
	if shareCount == 1 {
		return e.encoders[0].encodePages(change, e.pages, usesBundles)
	}
	var workers errgroup.Group
	for index := 1; index < shareCount; index++ {
		workers.Go(func() error {
			return e.encoders[index].encodePages(change, e.pages[len(e.pages)*index/shareCount:len(e.pages)*(index+1)/shareCount], usesBundles)
		})
	}
	scheduler.ReleaseWorker()
	return cmp.Or(e.encoders[0].encodePages(change, e.pages[:len(e.pages)/shareCount], usesBundles), workers.Wait())
}

func (e *Encoder) takeEntry(header Header) []byte {
	entry := append(AppendHeader(make([]byte, 0, maxHeaderBytes+len(e.body)), header), e.body...)
	e.body, e.pageCount = e.body[:0], 0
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

func (e *pageEncoder) encodePages(change *pagestore.Change, pages []pagestore.PageID, usesBundle bool) error {
	e.operations, e.endOffsets = e.operations[:0], e.endOffsets[:0]
	for _, page := range pages {
		if err := e.appendPage(change, page.Space, page.Number); err != nil {
			return err
		}
		e.endOffsets = append(e.endOffsets, len(e.operations))
	}
	if usesBundle {
		e.bundleOperations()
	}
	return nil
}

func (e *pageEncoder) appendPage(change *pagestore.Change, space pagestore.Space, number uint32) error {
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
	// A patch of zeros has all other bytes of its page, and the image of an erased page is shorter than its patch.
	isDense := e.base == [pagestore.PageSize]byte{} && pagestore.PageSize-bytes.Count(e.page[:], []byte{0}) > maxPatchBytes
	if hasBase && !isDense && e.page != [pagestore.PageSize]byte{} {
		encoded.content = e.patches.Append(e.content[:0], e.base[:], e.page[:], maxPatchBytes)
	}
	if encoded.content == nil {
		encoded.kind, encoded.content = operationImage, s2.Encode(e.content[:], e.page[:])
	}
	e.operations = appendOperation(e.operations, encoded)
	return nil
}
