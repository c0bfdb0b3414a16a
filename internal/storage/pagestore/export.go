package pagestore

import (
	"fmt"
	"iter"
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

// Export is a pinned checkpoint. It holds disk space but no memory, and is safe for concurrent use.
type Export struct {
	store  *Store
	source checkpoint
}

// OpenExport pins the last checkpoint. The caller must close the export.
func (s *Store) OpenExport() *Export {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.durable.table.pinCount++
	return &Export{s, s.durable}
}

// Description describes the checkpoint.
func (e *Export) Description() Description { return e.source.description }

// ReadGroup calls visit for each page of group in order. receiverHashes has one element for each
// page. A page with another hash comes with its verified record, which is valid during the call.
func (e *Export) ReadGroup(group Group, receiverHashes []Hash, visit func(StoredPage)) error {
	entries, err := e.store.readLeaf(e.source.table, group)
	if err != nil {
		return e.store.reportCorruption(fmt.Errorf("export %v: %w", group.getKey(0), err))
	}
	var missingEntries []entry
	for position, stored := range entries {
		if stored.hash != receiverHashes[position] {
			missingEntries = append(missingEntries, stored)
		}
	}
	reader := e.source.table.openBatchReader(missingEntries, uncachedGapBytes)
	defer reader.release()
	encoder, block := &recordEncoder{useZstd: e.store.options.UseZstd}, make([]byte, PageSize)
	for position, stored := range entries {
		page := StoredPage{Hash: stored.hash}
		if !stored.isEmpty() && stored.hash != receiverHashes[position] {
			if err := reader.readBlock(e.source.table, stored, block); err != nil {
				return e.store.reportCorruption(fmt.Errorf("export %v: %w", group.getKey(position), err))
			}
			if page.Record = reader.record; stored.isDelta() {
				page.Record = encoder.encodeRecord(block)
			}
		}
		visit(page)
	}
	return nil
}

// Close unpins the checkpoint. It must be called exactly once.
func (e *Export) Close() { e.store.unpinTable(e.source.table) }
