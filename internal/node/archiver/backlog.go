package archiver

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"quorate/internal/platform/codec"
	"quorate/internal/storage/archive"
	"quorate/internal/storage/filesystem"
)

// backlogFileName ends with the version of the format.
const backlogFileName = "archive-backlog-1"

// stagedBacklogFileName holds the entries for a log that is about to replace the node's.
const stagedBacklogFileName = backlogFileName + ".new"

// LogBase identifies the last entry that a snapshot or a compaction has removed from a node's log.
type LogBase struct {
	ClusterID   string
	Index, Term uint64
}

// Backlog durably holds committed entries that the archive lacks and that a snapshot has replaced in the node's
// log. It is safe for concurrent use.
type Backlog struct {
	path string

	mutex     sync.Mutex
	file      *os.File
	sizeBytes int64
	batches   []backlogBatch
	// inheritedBase, if its Index is not 0, is the base for which Open accepted an earlier process's entries.
	inheritedBase LogBase
}

// batchHeader precedes the entries of one call of AppendEntries. Checksum covers the cluster ID, both indexes and the entries.
type batchHeader struct{ FirstIndex, LastIndex, SizeBytes, Checksum uint64 }

type backlogBatch struct {
	batchHeader
	clusterID string
	offset    int64
}

func (b backlogBatch) computeChecksum(content []byte) uint64 {
	return xxh3.HashSeed(content, xxh3.HashString(fmt.Sprint(b.clusterID, " ", b.FirstIndex, b.LastIndex)))
}

// Open must precede any other call. It keeps the file in directory only if that holds the entry at base, which
// proves that its entries precede the node's log. The file of OpenStaged replaces it under the same condition.
func (b *Backlog) Open(directory string, base LogBase) {
	path := filepath.Join(directory, backlogFileName)
	if !b.openFile(filepath.Join(directory, stagedBacklogFileName), base) {
		b.openFile(path, base)
	} else if os.Rename(b.path, path) == nil { // The next Open repeats a rename that fails or is not durable.
		b.path = path
	}
}

// OpenStaged is like Open, but begins an empty file and leaves the present one unchanged. Each is valid for
// its own log, so a crash before or after the replacement of the log loses no entry.
func (b *Backlog) OpenStaged(directory string) {
	b.openFile(filepath.Join(directory, stagedBacklogFileName), LogBase{})
}

func (b *Backlog) openFile(path string, base LogBase) (isKept bool) {
	b.path = path
	b.loadBatches(base.ClusterID)
	if entries, err := b.ReadEntries(base.Index, base.Index); err != nil || len(entries) != 1 || entries[0].Term != base.Term {
		b.Clear()
		return false
	}
	b.inheritedBase = base
	return true
}

// loadBatches stops at the first unreadable or incomplete batch, because the other members can supply it.
func (b *Backlog) loadBatches(clusterID string) {
	var err error
	if b.file, err = os.OpenFile(b.path, os.O_RDWR, 0); err != nil {
		return
	}
	fileBytes, err := b.file.Seek(0, io.SeekEnd)
	for err == nil {
		batch := backlogBatch{clusterID: clusterID, offset: b.sizeBytes + int64(binary.Size(batchHeader{}))}
		err = binary.Read(io.NewSectionReader(b.file, b.sizeBytes, fileBytes-b.sizeBytes), binary.LittleEndian, &batch.batchHeader)
		if err != nil || batch.SizeBytes == 0 || batch.SizeBytes > uint64(fileBytes-batch.offset) {
			return
		}
		b.addBatch(batch)
	}
}

func (b *Backlog) addBatch(batch backlogBatch) {
	b.batches, b.sizeBytes = append(b.batches, batch), batch.offset+int64(batch.SizeBytes)
}

// ClearIfStale discards an earlier process's entries once the log has another base, because a snapshot can come
// from a cluster that has lost them.
func (b *Backlog) ClearIfStale(clusterID string, baseIndex uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if inherited := b.inheritedBase; inherited.Index > 0 && (inherited.Index != baseIndex || inherited.ClusterID != clusterID) {
		b.removeFile()
	}
}

// GetExtent returns the index of the last entry, or 0, and the size of the file.
func (b *Backlog) GetExtent() (lastIndex uint64, sizeBytes int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.batches) == 0 {
		return 0, 0
	}
	return b.batches[len(b.batches)-1].LastIndex, b.sizeBytes
}

// GetFirstIndex returns the index of the first entry, or 0.
func (b *Backlog) GetFirstIndex() uint64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.batches) == 0 {
		return 0
	}
	return b.batches[0].FirstIndex
}

// AppendEntries stores entries of the cluster with clusterID, which are consecutive and not empty.
func (b *Backlog) AppendEntries(clusterID string, entries []archive.Entry) (err error) {
	content := archive.EncodeEntries(entries)
	batch := backlogBatch{clusterID: clusterID}
	batch.FirstIndex, batch.LastIndex, batch.SizeBytes = entries[0].Index, entries[len(entries)-1].Index, uint64(len(content))
	batch.Checksum = batch.computeChecksum(content)
	header, _ := binary.Append(nil, binary.LittleEndian, batch.batchHeader) // It cannot fail for this type.
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.file == nil {
		if b.file, err = os.OpenFile(b.path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600); err != nil {
			return err
		}
	}
	if _, err := b.file.WriteAt(append(header, content...), b.sizeBytes); err != nil {
		return err
	}
	if err := errors.Join(b.file.Sync(), filesystem.OS{}.SyncDirectory(filepath.Dir(b.path))); err != nil {
		return err
	}
	batch.offset = b.sizeBytes + int64(len(header))
	b.addBatch(batch)
	return nil
}

// ReadEntries returns the entries from firstIndex to lastIndex that one call of AppendEntries stored, or
// nothing if firstIndex is absent.
func (b *Backlog) ReadEntries(firstIndex, lastIndex uint64) ([]archive.Entry, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	position := slices.IndexFunc(b.batches, func(batch backlogBatch) bool { return batch.FirstIndex <= firstIndex && firstIndex <= batch.LastIndex })
	if position < 0 {
		return nil, nil
	}
	batch := b.batches[position]
	content := make([]byte, batch.SizeBytes)
	if _, err := b.file.ReadAt(content, batch.offset); err != nil {
		return nil, err
	}
	if batch.computeChecksum(content) != batch.Checksum {
		b.removeFile() // The entries are fetched again.
		return nil, fmt.Errorf("entries %d to %d of the archive backlog do not match their checksum", batch.FirstIndex, batch.LastIndex)
	}
	reader := codec.NewReader(content)
	entries := archive.DecodeEntries(&reader, batch.FirstIndex, batch.LastIndex)
	return slices.DeleteFunc(entries, func(entry archive.Entry) bool { return entry.Index < firstIndex || entry.Index > lastIndex }), reader.Finish()
}

// Close keeps the file for a later Open. No other call may follow.
func (b *Backlog) Close() {
	if b.file != nil {
		_ = b.file.Close() // AppendEntries has synced every write.
	}
}

// Clear discards all entries and frees their disk space.
func (b *Backlog) Clear() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.removeFile()
}

func (b *Backlog) removeFile() {
	if b.file != nil {
		_, _ = b.file.Close(), os.Remove(b.path) // A remaining file is truncated, or checked by Open.
	}
	b.file, b.sizeBytes, b.batches, b.inheritedBase = nil, 0, nil, LogBase{}
}
