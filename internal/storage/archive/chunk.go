package archive

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"quorate/internal/platform/codec"
	"quorate/internal/storage/pagestore"
)

// chunkPages is persisted. It is a multiple of pagestore.GroupSize.
const chunkPages = 2048

// pageRange is the chunkPages pages of a space that start at firstNumber.
type pageRange struct {
	space       pagestore.Space
	firstNumber uint32
}

// listGroups returns the groups of the range that exist in a version with pageCounts.
func (r pageRange) listGroups(pageCounts pagestore.PageCounts) []pagestore.Group {
	var groups []pagestore.Group
	end := min(int(r.firstNumber)+chunkPages, int(pageCounts[r.space]))
	for first := int(r.firstNumber); first < end; first += pagestore.GroupSize {
		groups = append(groups, pagestore.Group{Space: r.space, FirstNumber: uint32(first), PageCount: min(pagestore.GroupSize, end-first)})
	}
	return groups
}

// chunk is the content of a range at a log index: the pages of a base object, overlaid by those of at
// most one delta object. Checkpoints share the objects of unchanged ranges.
type chunk struct {
	pageRange
	index uint64
	// baseIndex and deltaIndex are the log indexes at which the objects were written. deltaIndex is 0 without a delta.
	baseIndex, deltaIndex uint64
	// digest is the hash of the hashes of the pages.
	digest uint64
}

// Each name starts with the log index at which the object was written, and determines its content.
func (c chunk) formatBaseName() string {
	return fmt.Sprintf("%s-%d-%d", formatIndex(c.baseIndex), c.space, c.firstNumber)
}

// formatHashesName names the base object without its records, against which a delta is computed.
func (c chunk) formatHashesName() string { return c.formatBaseName() + ".hashes" }

func (c chunk) formatDeltaName() string {
	return fmt.Sprintf("%s-%d-%d.delta-%d", formatIndex(c.deltaIndex), c.space, c.firstNumber, c.baseIndex)
}

func appendPage(buffer []byte, page pagestore.StoredPage) []byte {
	return codec.AppendBytes(codec.AppendUint(buffer, uint64(page.Hash)), page.Record)
}

func computeDigest(pages []pagestore.StoredPage) uint64 {
	hashes := make([]byte, 0, 8*len(pages))
	for _, page := range pages {
		hashes = binary.LittleEndian.AppendUint64(hashes, uint64(page.Hash))
	}
	return xxh3.Hash(hashes)
}

func (h *History) readPages(ctx context.Context, name string) ([]pagestore.StoredPage, error) {
	var pages []pagestore.StoredPage
	err := h.archive.readObject(ctx, h.joinName(pageDirectory, name), func(reader *codec.Reader) {
		for reader.Len() > 0 && reader.Err() == nil && len(pages) < chunkPages {
			pages = append(pages, pagestore.StoredPage{Hash: pagestore.Hash(reader.ReadUint()), Record: reader.ReadBytes()})
		}
	})
	return pages, err
}

// readChunk returns the pages of the range that existed at stored.index. Their records are not yet verified.
func (h *History) readChunk(ctx context.Context, stored chunk) ([]pagestore.StoredPage, error) {
	pages, err := h.readPages(ctx, stored.formatBaseName())
	if err == nil && stored.deltaIndex != 0 {
		base := pages
		pages, err = h.readPages(ctx, stored.formatDeltaName())
		for position := range min(len(pages), len(base)) {
			if pages[position].Hash == base[position].Hash {
				pages[position] = base[position]
			}
		}
	}
	if err == nil && computeDigest(pages) != stored.digest {
		err = newDamageError("object %s has other pages than its checkpoint", h.joinName(pageDirectory, stored.formatBaseName()))
	}
	return pages, err
}

// exportedRange is a range of an export, in relation to a base object.
type exportedRange struct {
	// content has a record for each page that differs from the base.
	content     []byte
	recordCount int
	// hashes holds the pages without their records.
	hashes []pagestore.StoredPage
}

func exportRange(export *pagestore.Export, pages pageRange, base []pagestore.StoredPage) (exported exportedRange, _ error) {
	baseHashes := make([]pagestore.Hash, chunkPages)
	for position, page := range base {
		baseHashes[position] = page.Hash
	}
	for _, group := range pages.listGroups(export.Description().PageCounts) {
		err := export.ReadGroup(group, baseHashes[group.FirstNumber-pages.firstNumber:][:group.PageCount], func(page pagestore.StoredPage) {
			exported.content = appendPage(exported.content, page)
			exported.hashes = append(exported.hashes, pagestore.StoredPage{Hash: page.Hash})
			if len(page.Record) > 0 {
				exported.recordCount++
			}
		})
		if err != nil {
			return exported, err
		}
	}
	return exported, nil
}

// CopyChunk adds the next chunk to an unfinished checkpoint, and returns the number of bytes that it read.
// export is at checkpoint.EndIndex or later, and existed at exportTime. previous, if not nil, is the
// latest published checkpoint, whose objects are reused.
func (h *History) CopyChunk(ctx context.Context, checkpoint, previous *Checkpoint, export *pagestore.Export, exportTime time.Time) (int, error) {
	pages, _ := checkpoint.findRange(len(checkpoint.chunks))
	copied := chunk{pageRange: pages}
	if previous != nil {
		if reusable := previous.findChunk(pages.space, pages.firstNumber); reusable != nil {
			copied = *reusable
		}
	}
	copied.index = export.Description().Index
	byteCount, isStored, err := h.putDelta(ctx, &copied, export)
	if err == nil && !isStored {
		byteCount, err = h.putBase(ctx, &copied, export)
	}
	if err != nil {
		return 0, err
	}
	checkpoint.chunks = append(checkpoint.chunks, copied)
	if copied.index > checkpoint.EndIndex {
		checkpoint.EndIndex, checkpoint.EndTime = copied.index, exportTime
	}
	return byteCount, nil
}

// putDelta stores nothing and reports false if copied needs a new base.
func (h *History) putDelta(ctx context.Context, copied *chunk, export *pagestore.Export) (byteCount int, isStored bool, _ error) {
	if copied.baseIndex == 0 {
		return 0, false, nil
	}
	base, err := h.readPages(ctx, copied.formatHashesName())
	if errors.Is(err, ErrDamaged) {
		return 0, false, nil
	}
	if err != nil {
		return 0, false, err
	}
	exported, err := exportRange(export, copied.pageRange, base)
	if err != nil || exported.recordCount > len(exported.hashes)/2 {
		return 0, false, err
	}
	if digest := computeDigest(exported.hashes); digest != copied.digest {
		copied.deltaIndex, copied.digest = copied.index, digest
		err = h.archive.putObject(ctx, h.joinName(pageDirectory, copied.formatDeltaName()), exported.content)
	}
	return len(exported.content), true, err
}

func (h *History) putBase(ctx context.Context, copied *chunk, export *pagestore.Export) (byteCount int, _ error) {
	exported, err := exportRange(export, copied.pageRange, nil)
	if err != nil {
		return 0, err
	}
	copied.baseIndex, copied.deltaIndex, copied.digest = copied.index, 0, computeDigest(exported.hashes)
	if err := h.archive.putObject(ctx, h.joinName(pageDirectory, copied.formatBaseName()), exported.content); err != nil {
		return 0, err
	}
	var hashes []byte
	for _, page := range exported.hashes {
		hashes = appendPage(hashes, page)
	}
	return len(exported.content), h.archive.putObject(ctx, h.joinName(pageDirectory, copied.formatHashesName()), hashes)
}

// ForgetUnusableChunks keeps CopyChunk from reusing the chunks of previous whose objects are missing or among
// corruptNames, or whose base was written before minimumIndex. Otherwise damage, or a deleted row, could stay for ever.
func (h *History) ForgetUnusableChunks(ctx context.Context, previous *Checkpoint, minimumIndex uint64, corruptNames []string) error {
	missingNames, err := h.findMissingPageObjects(ctx, previous.listObjectNames())
	if err != nil {
		return err
	}
	isUnusable := map[string]bool{}
	for _, name := range append(missingNames, corruptNames...) {
		isUnusable[name] = true
	}
	for position, stored := range previous.chunks {
		if stored.baseIndex < minimumIndex || isUnusable[stored.formatBaseName()] || isUnusable[stored.formatDeltaName()] {
			previous.chunks[position] = chunk{pageRange: stored.pageRange}
		}
	}
	return nil
}
