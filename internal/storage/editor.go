package storage

import (
	"context"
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
}

func (s *Store) newEditor(ctx context.Context, origin *table, sequence uint64) *editor {
	result := &table{sequence: sequence, root: origin.root, usage: map[segmentID]segmentUsage{}}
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
	if e.store.segments.isBuffered(stored) {
		if err := e.store.segments.writeBuffer(e.ctx); err != nil {
			return err
		}
	}
	if err := e.store.readNode(e.result, stored, 0, node.block[:]); err != nil {
		return err
	}
	node.key, node.loaded, node.modified = key, true, e.victims[stored.segmentID()]
	return nil
}

// unloadNodes writes the modified nodes from level 0 to topLevel and updates their parents.
func (e *editor) unloadNodes(topLevel int) error {
	for level := 0; level <= topLevel; level++ {
		node := &e.path[level]
		if node.loaded && node.modified {
			var stored entry
			if node.block != [PageSize]byte{} {
				var err error
				if stored, err = e.store.segments.appendBlock(e.ctx, node.block[:]); err != nil {
					return err
				}
				e.store.cacheNode(stored, node.block[:])
			}
			e.store.evictNode(e.replaceEntry(level+1, node.key, stored))
		}
		node.loaded = false
	}
	return nil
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

// replaceEntry changes an entry in the loaded node of level and returns the previous one.
func (e *editor) replaceEntry(level int, key pageKey, replacement entry) entry {
	previous := e.result.root
	if level > rootLevel {
		e.result.root = replacement
	} else {
		node := &e.path[level]
		encoded := node.block[key.getEntryOffset(level):]
		previous = decodeEntry(encoded)
		replacement.encodeTo(encoded)
		node.modified = node.modified || replacement != previous
	}
	e.adjustUsage(replacement, +1)
	e.adjustUsage(previous, -1)
	return previous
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

// setPage makes stored the entry of the page key.
func (e *editor) setPage(key pageKey, stored entry) error {
	if err := e.loadNode(0, key); err != nil {
		return err
	}
	e.replaceEntry(0, key, stored)
	return nil
}

// storeRecord appends record and makes it the content of the page key.
func (e *editor) storeRecord(key pageKey, hash Hash, record []byte) error {
	stored, err := e.store.segments.appendRecord(e.ctx, hash, record)
	if err != nil {
		return err
	}
	return e.setPage(key, stored)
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
			e.replaceEntry(0, foundKey, entry{})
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
