package pagestore

import (
	"context"
	"fmt"
	"maps"
)

// editorNode is the private copy of one table node.
type editorNode struct {
	block    [PageSize]byte
	key      pageKey // Any key below the node.
	loaded   bool
	modified bool
}

// editor derives a table from another by copy-on-write. It holds only the nodes on the path to the
// last key, so it writes each node once if keys ascend. Its user holds Store.diskLock and abandons
// it after an error.
type editor struct {
	ctx    context.Context
	store  *Store
	result *table
	path   [rootLevel + 1]editorNode // Invariant: the parent of a loaded node is loaded.
	// victims are the segments that are being cleaned. A node loaded from one is written again.
	victims map[segmentID]bool

	// Reused memory.
	reader  blockReader
	encoded encodedBlock
}

func (s *Store) newEditor(ctx context.Context, origin *table, sequence uint64) *editor {
	result := &table{sequence: sequence, root: origin.root, usage: map[segmentID]segmentUsage{}, deltas: &s.deltas}
	maps.Copy(result.usage, origin.usage)
	return &editor{ctx: ctx, store: s, result: result}
}

// loadNode makes path[level] the node above key.
func (e *editor) loadNode(level int, key pageKey) error {
	node := &e.path[level]
	if node.loaded && (node.key^key)>>(fanoutBits*(level+1)) == 0 {
		return nil
	}
	if err := e.unloadNodes(level); err != nil {
		return err
	}
	stored, err := e.getEntry(level+1, key)
	if err != nil {
		return err
	}
	if err := e.store.segments.makeReadable(e.ctx, stored); err != nil {
		return err
	}
	if err := e.store.readNode(e.result, stored, 0, node.block[:]); err != nil {
		return err
	}
	var records storedBlock
	if len(e.victims) > 0 {
		records, err = e.findRecords(stored)
	}
	node.key, node.loaded, node.modified = key, true, e.isInVictim(records)
	return err
}

func (e *editor) isInVictim(records storedBlock) bool {
	return e.victims[records.segmentID()] || e.victims[records.base.segmentID()]
}

// unloadNodes writes the modified nodes from level 0 to topLevel and updates their parents.
func (e *editor) unloadNodes(topLevel int) error {
	for level := 0; level <= topLevel; level++ {
		node := &e.path[level]
		if node.loaded && node.modified {
			if err := e.writeNode(level); err != nil {
				return err
			}
		}
		node.loaded = false
	}
	return nil
}

func (e *editor) writeNode(level int) error {
	node := &e.path[level]
	if node.block == [PageSize]byte{} {
		return e.setEntry(level+1, node.key, storedBlock{})
	}
	previous, err := e.getEntry(level+1, node.key)
	if err != nil {
		return err
	}
	stored, err := e.storeBlock(level+1, node.key, previous, node.block[:])
	if err == nil {
		e.store.evictNode(previous)
		e.store.cacheNode(stored, node.block[:])
	}
	return err
}

// getEntry returns the entry that leads to key in the node of level. Above rootLevel is the root entry.
func (e *editor) getEntry(level int, key pageKey) (entry, error) {
	if level > rootLevel {
		return e.result.root, nil
	}
	if err := e.loadNode(level, key); err != nil {
		return entry{}, err
	}
	return decodeEntry(e.path[level].block[key.getEntryOffset(level):]), nil
}

// replaceEntry changes the entry for key in the node of level from previous to replacement.
func (e *editor) replaceEntry(level int, key pageKey, previous, replacement storedBlock) error {
	current, err := e.getEntry(level, key)
	if err != nil {
		return err
	}
	if current != previous.entry {
		panic(fmt.Sprintf("replace entry of %v at level %d: it is %x, expected %x", key, level, current, previous.entry))
	}
	if level > rootLevel {
		e.result.root = replacement.entry
	} else {
		node := &e.path[level]
		replacement.encodeTo(node.block[key.getEntryOffset(level):])
		node.modified = true
	}
	e.adjustUsage(replacement.entry, +1)
	e.adjustUsage(replacement.base, +1)
	e.adjustUsage(previous.entry, -1)
	e.adjustUsage(previous.base, -1)
	return nil
}

func (e *editor) adjustUsage(stored entry, sign int64) {
	if stored.isEmpty() {
		return
	}
	id := stored.segmentID()
	if liveBytes := e.result.usage[id].liveBytes + sign*stored.length(); liveBytes > 0 {
		e.result.usage[id] = segmentUsage{e.store.segments.byID[id], liveBytes}
	} else {
		delete(e.result.usage, id)
	}
}

// setEntry makes replacement the target of the entry for key in the node of level.
func (e *editor) setEntry(level int, key pageKey, replacement storedBlock) error {
	stored, err := e.getEntry(level, key)
	if err != nil || stored == replacement.entry {
		return err
	}
	previous, err := e.findRecords(stored)
	if err != nil {
		return err
	}
	return e.replaceEntry(level, key, previous, replacement)
}

// storeRecord appends a full record and makes it the content of the page key.
func (e *editor) storeRecord(key pageKey, hash Hash, record []byte) error {
	stored, err := e.store.segments.appendRecord(e.ctx, hash, record)
	if err != nil {
		return err
	}
	return e.setEntry(0, key, storedBlock{entry: stored})
}

// findNextPage returns the first stored page in [key, endKey), or an empty entry.
func (e *editor) findNextPage(key, endKey pageKey) (pageKey, entry, error) {
	for level := rootLevel; key < endKey; {
		stored, err := e.getEntry(level, key)
		switch {
		case err != nil:
			return 0, entry{}, err
		case stored.isEmpty():
			shift := fanoutBits * level
			key, level = (key>>shift+1)<<shift, rootLevel
		case level == 0:
			return key, stored, nil
		default:
			level--
		}
	}
	return endKey, entry{}, nil
}

// truncateSpaces removes the pages beyond limits.
func (e *editor) truncateSpaces(limits PageCounts) error {
	for space := range Space(SpaceCount) {
		for key := makePageKey(space, limits[space]); ; {
			foundKey, stored, err := e.findNextPage(key, makePageKey(space+1, 0))
			if err != nil {
				return err
			}
			if stored.isEmpty() {
				break
			}
			if err := e.setEntry(0, foundKey, storedBlock{}); err != nil {
				return err
			}
			key = foundKey + 1
		}
	}
	return nil
}

// finishTable writes the remaining nodes and returns the table, which is readable but not durable.
func (e *editor) finishTable() (*table, error) {
	if err := e.unloadNodes(rootLevel); err != nil {
		return nil, err
	}
	if err := e.store.segments.writeBuffer(e.ctx); err != nil {
		return nil, err
	}
	e.store.tables = append(e.store.tables, e.result)
	return e.result, nil
}
