package pagestore

import (
	"fmt"
	"slices"
)

// lostPageRecord takes the place of a page that no member can read. No block has a record this short, so every read
// fails as it does on the source, and the table keeps the hash by which the page may yet be found.
var lostPageRecord = []byte{0xff}

func (e entry) isLostPage() bool { return !e.isDelta() && e.length() == int64(len(lostPageRecord)) }

// IncomingGroup is a group whose local pages have been verified.
type IncomingGroup struct {
	Group
	// VerifiedCount is the number of local copies that InspectGroup has read.
	VerifiedCount int

	pass     int
	previous importedGroup
	// localEntries has GroupSize elements, which are empty for a page that is unwritten or unreadable. If an
	// earlier pass stored the group, they are the entries of its leaf, without the bases of deltas.
	localEntries []storedBlock
	pages        []StoredPage
	err          error // Why the leaf of an earlier pass is unreadable.
}

// InspectGroup reads and verifies the local copies of the pages of group, unless an earlier pass has. A page
// that cannot be read, for whatever reason, counts as absent and is therefore transferred.
func (i *Import) InspectGroup(group Group) *IncomingGroup {
	i.mutex.Lock()
	incoming := &IncomingGroup{Group: group, pass: i.pass, previous: i.groups[group.getKey(0)], localEntries: make([]storedBlock, GroupSize)}
	i.mutex.Unlock()
	block := blockPool.Get().(*[PageSize]byte)
	defer blockPool.Put(block)
	err := i.store.readNode(i.readable, incoming.previous.leaf, 0, block[:])
	switch {
	case incoming.previous.pass != 0 && err != nil:
		incoming.err = err
		return incoming
	case incoming.previous.pass != 0:
		for position := range incoming.localEntries {
			incoming.localEntries[position].entry = decodeEntry(block[position*entrySize:])
		}
		return incoming
	case err == nil && !incoming.previous.leaf.isEmpty():
		incoming.verifyLocalPages(i.readable, decodeEntries(block[:], group.PageCount))
	}
	if entries, err := i.store.readLeaf(i.base, group); err == nil {
		incoming.verifyLocalPages(i.base, entries)
	}
	return incoming
}

// verifyLocalPages adopts the intact ones of candidates for the pages that have no local copy yet.
func (g *IncomingGroup) verifyLocalPages(source *table, candidates []entry) {
	for position := range candidates {
		if !g.localEntries[position].isEmpty() {
			candidates[position] = entry{}
		}
	}
	reader, block := source.openBatchReader(candidates, uncachedGapBytes), blockPool.Get().(*[PageSize]byte)
	defer reader.release()
	defer blockPool.Put(block)
	var work yielder
	for position, stored := range candidates {
		if !stored.isEmpty() && reader.readBlock(source, stored, block[:]) == nil {
			work.countPage()
			g.VerifiedCount++
			g.localEntries[position] = storedBlock{stored, reader.header.base}
		}
	}
}

// LocalHashes returns the hash of the intact local copy of each page, or 0 if there is none.
func (g *IncomingGroup) LocalHashes() []Hash {
	hashes := make([]Hash, g.PageCount)
	for position := range hashes {
		if local := g.localEntries[position]; !local.isLostPage() { // This pass's source may have it.
			hashes[position] = local.hash
		}
	}
	return hashes
}

// IsNew reports whether neither a pass nor an earlier import has stored the group.
func (g *IncomingGroup) IsNew() bool { return g.previous == importedGroup{} }

// SetPages verifies the sender's answer to LocalHashes and keeps pages until StoreGroup. An unreadable page must be lost.
func (g *IncomingGroup) SetPages(pages []StoredPage) error {
	if len(pages) != g.PageCount {
		return fmt.Errorf("%w: group has %d pages, expected %d", ErrInvalidTransfer, len(pages), g.PageCount)
	}
	block := blockPool.Get().(*[PageSize]byte)
	defer blockPool.Put(block)
	var work yielder
	for position, page := range pages {
		if page.IsLost {
			pages[position].Record = lostPageRecord
			continue
		}
		if len(page.Record) == 0 && !page.IsUnreadable && (page.Hash == 0 || page.Hash == g.localEntries[position].hash) {
			continue
		}
		work.countPage()
		if err := decodeRecord(page.Record, page.Hash, block[:]); err != nil {
			return fmt.Errorf("%w: %v: %w", ErrInvalidTransfer, g.getKey(position), err)
		}
	}
	g.pages = pages
	return nil
}

// StoreGroup writes the received pages of group, once in each pass. Any error ends the import.
func (i *Import) StoreGroup(group *IncomingGroup) error {
	writer := <-i.idleWriters
	defer func() { i.idleWriters <- writer }()
	i.mutex.Lock()
	err, isCurrent := i.err, group.pass == i.pass && group.previous == i.groups[group.getKey(0)]
	i.mutex.Unlock()
	if err != nil {
		return err
	}
	if !isCurrent || len(group.pages) != group.PageCount {
		panic(fmt.Sprintf("store the group at %v: it has %d of %d pages, or its inspection in pass %d is outdated",
			group.getKey(0), len(group.pages), group.PageCount, group.pass))
	}
	if err = group.err; err == nil {
		err = i.writeGroup(writer, group)
	}
	if err != nil {
		return i.recordFailure(fmt.Errorf("import the group at %v: %w", group.getKey(0), err))
	}
	return nil
}

func (i *Import) writeGroup(writer *importWriter, group *IncomingGroup) (err error) {
	wasCounted := group.previous.pass != 0
	changes := map[segmentID]int64{} // To liveBytes.
	var replaced []entry
	var leaf [PageSize]byte
	for position, local := range group.localEntries {
		var next storedBlock
		switch {
		case position >= group.PageCount || group.pages[position].Hash == 0:
		case len(group.pages[position].Record) == 0:
			next = local
		default:
			if next.entry, err = writer.appendRecord(group.pages[position].Hash, group.pages[position].Record); err != nil {
				return err
			}
		}
		next.encodeTo(leaf[position*entrySize:])
		if !wasCounted || next != local {
			adjustLiveBytes(changes, next, +1)
		}
		if wasCounted && next != local {
			replaced = append(replaced, local.entry)
		}
	}
	result := importedGroup{group.previous.leaf, group.pass}
	if !wasCounted || len(replaced) > 0 {
		if result.leaf, err = writer.appendLeaf(&leaf); err != nil {
			return err
		}
		adjustLiveBytes(changes, storedBlock{entry: result.leaf}, +1)
		if wasCounted {
			i.subtractRecords(changes, append(replaced, group.previous.leaf))
		}
		i.store.evictNode(group.previous.leaf)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.groups[group.getKey(0)] = result
	for id, byteCount := range changes {
		if i.liveBytes[id] += byteCount; i.liveBytes[id] == 0 {
			delete(i.liveBytes, id)
		}
	}
	return nil
}

// subtractRecords subtracts the records of blocks from liveBytes. The base of an unreadable delta stays live, as in
// editor.findRecords.
func (i *Import) subtractRecords(liveBytes map[segmentID]int64, blocks []entry) {
	deltas := slices.DeleteFunc(slices.Clone(blocks), func(stored entry) bool { return !stored.isDelta() })
	reader, block := i.readable.openBatchReader(deltas, cachedGapBytes), blockPool.Get().(*[PageSize]byte)
	defer reader.release()
	defer blockPool.Put(block)
	for _, stored := range blocks {
		records := storedBlock{entry: stored}
		if stored.isDelta() && reader.readBlock(i.readable, stored, block[:]) == nil {
			records.base = reader.header.base
		}
		adjustLiveBytes(liveBytes, records, -1)
	}
}

func adjustLiveBytes(liveBytes map[segmentID]int64, records storedBlock, sign int64) {
	for _, stored := range [...]entry{records.entry, records.base} {
		if stored.isEmpty() {
			continue
		}
		if id := stored.segmentID(); liveBytes[id]+sign*stored.length() == 0 {
			delete(liveBytes, id)
		} else {
			liveBytes[id] += sign * stored.length()
		}
	}
}
