package pagestore

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"quorate/internal/platform/codec"
	"quorate/internal/storage/filesystem"
)

const (
	stagedImportName          = "import"
	stagedImportMagic         = "QRTIMPRT"
	stagedImportFormatVersion = 1
)

// stagedImport holds the groups of an unfinished import. They are only candidates for the next one, which
// verifies each page and keeps it only if its source has the same hash.
type stagedImport struct {
	// leaves is indexed by the key of a group's first page.
	leaves map[pageKey]entry
	// table has no root. It lists the segments of the groups, without live bytes. It is nil if nothing is staged.
	table *table
}

// SaveProgress makes the stored groups durable. The next import, in this process or another, starts from
// them, unless the store has checkpointed a later commit meanwhile. StoreGroup waits for the call.
func (i *Import) SaveProgress() error {
	for range i.writers {
		<-i.idleWriters
	}
	defer func() {
		for _, writer := range i.writers {
			i.idleWriters <- writer
		}
	}()
	if err := i.syncWriters(); err != nil || len(i.groups) == 0 {
		return err
	}
	s := i.store
	staged := stagedImport{leaves: make(map[pageKey]entry, len(i.groups)), table: i.listSegments()}
	for key, group := range i.groups {
		staged.leaves[key] = group.leaf
	}
	// Cancellation must not lose the received pages. Local pages may be in the active segment.
	if err := s.commitFile(context.Background(), stagedImportName, staged.encode); err != nil {
		return i.recordFailure(fmt.Errorf("save the progress of an import: %w", err))
	}
	s.setStagedImport(staged)
	s.dropUnusedTables()
	return nil
}

// listSegments returns a table without a root that lists the segments of all groups.
func (i *Import) listSegments() *table {
	result := &table{sequence: i.store.latest.Load().sequence + 1, usage: map[segmentID]segmentUsage{}}
	for _, group := range i.groups {
		if group.pass == 0 {
			maps.Copy(result.usage, i.store.staged.table.usage)
			break
		}
	}
	for id := range i.liveBytes {
		result.usage[id] = segmentUsage{segment: i.store.segments.byID[id]}
	}
	return result
}

func (s *Store) setStagedImport(staged stagedImport) {
	s.staged, s.tables = staged, append(s.tables, staged.table)
}

// dropStagedImport lets removeUnusedSegments delete the groups of an unfinished import.
func (s *Store) dropStagedImport() {
	if s.staged.table != nil {
		s.staged = stagedImport{}
		// The next write reports a failure. The file is harmless if it remains: see loadStagedImport.
		_ = s.segments.runWrite(func() error { return s.options.FileSystem.Remove(filepath.Join(s.directory, stagedImportName)) })
	}
}

// loadStagedImport ignores a file that is unreadable, has another format or lists a missing segment. If the IDs
// of its segments have been reused, its pages fail their verification.
func (s *Store) loadStagedImport() {
	content, err := filesystem.ReadFile(s.options.FileSystem, filepath.Join(s.directory, stagedImportName))
	if err != nil {
		return
	}
	leaves, sizes, err := decodeStagedImport(content)
	if err != nil {
		return
	}
	loaded := &table{sequence: firstSequence + 1, usage: map[segmentID]segmentUsage{}}
	for id, listedSize := range sizes {
		opened := s.segments.byID[id]
		if opened == nil {
			return
		}
		if size, err := opened.file.Size(); err != nil || size < listedSize {
			return
		}
		loaded.usage[id] = segmentUsage{segment: opened}
	}
	for id, listedSize := range sizes { // Like loadCheckpoint, it excludes an unsynced tail.
		opened := s.segments.byID[id]
		if s.durable.table.usage[id].segment == nil || listedSize > opened.size {
			s.counters.diskBytes.Add(listedSize - opened.size)
			opened.size = listedSize
		}
	}
	s.setStagedImport(stagedImport{leaves, loaded})
}

func (s stagedImport) encode() []byte {
	buffer := codec.AppendUint([]byte(stagedImportMagic), stagedImportFormatVersion)
	buffer = codec.AppendUint(buffer, uint64(len(s.table.usage)))
	for _, id := range slices.Sorted(maps.Keys(s.table.usage)) {
		buffer = codec.AppendUint(codec.AppendUint(buffer, uint64(id)), uint64(s.table.usage[id].segment.size))
	}
	buffer = codec.AppendUint(buffer, uint64(len(s.leaves)))
	for key, leaf := range s.leaves {
		buffer = codec.AppendUint(buffer, uint64(key/GroupSize))
		buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, uint64(leaf.hash)), leaf.location)
	}
	return codec.AppendChecksum(buffer)
}

func decodeStagedImport(content []byte) (leaves map[pageKey]entry, segmentSizes map[segmentID]int64, err error) {
	checked, isValid := codec.CutChecksum(content)
	body, hasMagic := bytes.CutPrefix(checked, []byte(stagedImportMagic))
	reader := codec.NewReader(body)
	if !isValid || !hasMagic || reader.ReadUint() != stagedImportFormatVersion {
		return nil, nil, fmt.Errorf("%w: file %q has a wrong magic, format version or checksum", codec.ErrMalformed, stagedImportName)
	}
	leaves, segmentSizes = map[pageKey]entry{}, map[segmentID]int64{}
	for range reader.ReadCount() {
		id := segmentID(readBoundedUint(&reader, "segment ID", maxSegmentID))
		segmentSizes[id] = int64(readBoundedUint(&reader, "segment size", maxSegmentBytes))
	}
	for range reader.ReadCount() {
		key := pageKey(readBoundedUint(&reader, "group number", uint64(endPageKey/GroupSize-1))) * GroupSize
		var encoded [entrySize]byte
		copy(encoded[:], reader.ReadFixed(entrySize))
		leaves[key] = decodeEntry(encoded[:])
	}
	return leaves, segmentSizes, reader.Finish()
}
