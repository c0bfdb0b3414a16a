package pagestore

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"quorate/internal/platform/scheduler"
)

// GroupSize is the largest number of pages in a Group.
const GroupSize = fanout

// Group is the unit of transfer between stores: the consecutive pages of one page table leaf.
type Group struct {
	Space       Space
	FirstNumber uint32 // A multiple of GroupSize.
	PageCount   int    // From 1 to GroupSize.
}

func (g Group) getKey(position int) pageKey {
	return makePageKey(g.Space, g.FirstNumber+uint32(position))
}

// Groups yields the groups that hold all pages, in ascending order.
func (p PageCounts) Groups() iter.Seq[Group] {
	return func(yield func(Group) bool) {
		for space, pageCount := range p {
			for first := 0; first < int(pageCount); first += GroupSize {
				if !yield(Group{Space(space), uint32(first), min(GroupSize, int(pageCount)-first)}) {
					return
				}
			}
		}
	}
}

// StoredPage is a page in transfer.
type StoredPage struct {
	Hash Hash
	// Record is a full record of the page. It is empty if the page is unwritten or the receiver has it.
	Record []byte
	// IsUnreadable says that the source's copy is damaged, and IsLost that no other member has one either. Record is then empty.
	IsUnreadable, IsLost bool
}

// Decode writes the content of a page that has a record to destination, and verifies its hash.
func (p StoredPage) Decode(destination []byte) error {
	return decodeRecord(p.Record, p.Hash, destination)
}

// readLeaf returns the entries of the pages of group.
func (s *Store) readLeaf(source *table, group Group) ([]entry, error) {
	leaf, err := s.findEntry(source, group.getKey(0), 1)
	if err != nil {
		return nil, err
	}
	var block [PageSize]byte
	if err := s.readNode(source, leaf, 0, block[:]); err != nil {
		return nil, err
	}
	return decodeEntries(block[:], group.PageCount), nil
}

func decodeEntries(node []byte, entryCount int) []entry {
	entries := make([]entry, entryCount)
	for position := range entries {
		entries[position] = decodeEntry(node[position*entrySize:])
	}
	return entries
}

// sparseGroupPages is the number of missing pages up to which compressing cached ones is cheaper than reading
// their scattered records.
const sparseGroupPages = GroupSize / 4

// Export is a pinned checkpoint or version. It is safe for concurrent use.
type Export struct {
	// ListsUnreadablePages makes ReadGroup report a damaged page as StoredPage.IsUnreadable, and continue.
	ListsUnreadablePages bool

	store  *Store
	source checkpoint // The table lacks changedKeys, and its pages beyond baseLimits were truncated.
	// version is nil in the export of a checkpoint.
	version     *Version
	baseLimits  PageCounts
	changedKeys []pageKey // Ascending.
}

// OpenExport pins the last checkpoint, which holds disk space but no memory. The caller must close the export.
func (s *Store) OpenExport() *Export {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.durable.table.pinCount++
	return &Export{store: s, source: s.durable, baseLimits: s.durable.description.PageCounts}
}

// OpenExport exports a published version that the caller has pinned, without a checkpoint. Like a reader, the
// export keeps the pages in memory that later versions replace. The caller must close it.
func (v *Version) OpenExport() *Export {
	s := v.store
	v.Retain()
	for {
		s.mutex.Lock()
		base, baseLimits := v.base, v.baseLimits
		base.pinCount++
		s.mutex.Unlock()
		var changedKeys []pageKey
		for page := range s.cache.dirtyPages {
			if base.sequence < page.begin && page.begin <= v.sequence && v.sequence < page.end {
				changedKeys = append(changedKeys, page.key)
			}
		}
		// The frames that the base lacks stay dirty until the version has a newer base.
		s.mutex.Lock()
		isComplete := v.base == base
		s.mutex.Unlock()
		if isComplete {
			slices.Sort(changedKeys)
			return &Export{store: s, source: checkpoint{v.Description(), base}, version: v, baseLimits: baseLimits, changedKeys: changedKeys}
		}
		s.unpinTable(base)
	}
}

// Description describes the exported version.
func (e *Export) Description() Description { return e.source.description }

// ReadGroup calls visit for each page of group in order. receiverHashes has one element for each
// page. A page with another hash comes with its verified record, which is valid during the call.
func (e *Export) ReadGroup(group Group, receiverHashes []Hash, visit func(StoredPage)) error {
	return e.readGroup(group, receiverHashes, true, visit)
}

// ReadUnverifiedGroup is ReadGroup for a receiver that verifies the records. It passes stored ones on as they are.
func (e *Export) ReadUnverifiedGroup(group Group, receiverHashes []Hash, visit func(StoredPage)) error {
	return e.readGroup(group, receiverHashes, false, visit)
}

func (e *Export) readGroup(group Group, receiverHashes []Hash, verifiesRecords bool, visit func(StoredPage)) error {
	entries, err := e.store.readLeaf(e.source.table, group)
	if err != nil {
		return e.store.reportCorruption(fmt.Errorf("export %v: %w", group.getKey(0), err))
	}
	origins, storedEntries := e.planGroup(group, entries, receiverHashes)
	reader := e.source.table.openBatchReader(storedEntries, uncachedGapBytes)
	defer reader.release()
	encoder, block := blockEncoderPool.Get().(*blockEncoder), blockPool.Get().(*[PageSize]byte)
	defer blockEncoderPool.Put(encoder)
	defer blockPool.Put(block)
	encoder.records.useZstd = e.store.options.UseZstd
	var work yielder
	for position, stored := range entries {
		page, key := StoredPage{Hash: stored.hash}, group.getKey(position)
		switch origin := origins[position]; {
		case origin == originNone:
		case origin == originVersion:
			if err := e.version.ReadPage(group.Space, uint32(key), block[:]); err != nil {
				return err
			}
			if page.Hash = hashBlock(block[:]); page.Hash != receiverHashes[position] {
				page.Record = encoder.records.encodeRecord(block[:])
			}
		case origin == originCache && e.store.cache.peekBlock(key, e.version.sequence, stored.hash, block[:]):
			page.Record = encoder.records.encodeRecord(block[:])
		case !verifiesRecords && !stored.isDelta() && !stored.isLostPage() && reader.batch.findRecord(stored) != nil:
			page.Record = reader.batch.findRecord(stored)
		default:
			err := reader.readBlock(e.source.table, stored, block[:])
			if err != nil && !e.store.copySubstitute(stored, block[:]) {
				err = e.store.reportCorruption(fmt.Errorf("export %v: %w", key, e.store.markPageLoss(key, err)))
				if !e.ListsUnreadablePages || !IsDamage(err) {
					return err
				}
				page.IsUnreadable, page.IsLost = true, errors.Is(err, ErrPageLost)
			} else if page.Record = reader.record; stored.isDelta() || err != nil {
				page.Record = encoder.records.encodeRecord(block[:])
			}
		}
		if visit(page); origins[position] != originNone {
			work.countPage()
		}
	}
	return nil
}

// yielder counts the pages that a transfer or a checkpoint has compressed or decompressed on one goroutine.
type yielder int

// countPage lets requests run after every few pages.
func (y *yielder) countPage() {
	const pagesPerYield = 16
	if *y++; *y%pagesPerYield == 0 {
		scheduler.YieldProcessor()
	}
}

// pageOrigin says where an export finds the content of a page.
type pageOrigin uint8

const (
	originNone    pageOrigin = iota // The page is unwritten or the receiver has it.
	originVersion                   // The table lacks the page.
	originCache                     // The cache probably has the page of the table.
	originSegment
)

// planGroup clears the entries of truncated pages. It returns the origin of each page, and the entries to read.
func (e *Export) planGroup(group Group, entries []entry, receiverHashes []Hash) (origins [GroupSize]pageOrigin, storedEntries []entry) {
	first, _ := slices.BinarySearch(e.changedKeys, group.getKey(0))
	for _, key := range e.changedKeys[first:] {
		if key-group.getKey(0) >= pageKey(group.PageCount) {
			break
		}
		origins[key%GroupSize] = originVersion
	}
	missingCount := 0
	for position, stored := range entries {
		if !group.getKey(position).isWithin(e.baseLimits) {
			entries[position] = entry{}
		} else if origins[position] == originNone && !stored.isEmpty() && stored.hash != receiverHashes[position] {
			origins[position] = originSegment
			missingCount++
		}
	}
	for position, stored := range entries {
		switch {
		case origins[position] != originSegment:
		case e.version != nil && (stored.isDelta() || missingCount <= sparseGroupPages) &&
			e.store.cache.findFrame(group.getKey(position), e.version.sequence).index != 0:
			origins[position] = originCache
		default:
			storedEntries = append(storedEntries, stored)
		}
	}
	return origins, storedEntries
}

// Close unpins the export. It must be called exactly once.
func (e *Export) Close() {
	e.store.unpinTable(e.source.table)
	if e.version != nil {
		e.version.Release()
	}
}
