package archiver

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"quorate/internal/storage/archive"
)

// Backlog holds committed entries that the archive lacks and that a snapshot has replaced in the node's log.
// Its file has no name and ends with the process. The zero Backlog is empty, and it is safe for concurrent use.
type Backlog struct {
	mutex     sync.Mutex
	file      *os.File
	sizeBytes int64
	batches   []backlogBatch
}

type backlogBatch struct {
	firstIndex, lastIndex uint64
	offset                int64
	sizeBytes             int
	checksum              uint64
}

// GetExtent returns the index of the last entry, or 0, and the size of the file.
func (b *Backlog) GetExtent() (lastIndex uint64, sizeBytes int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.batches) == 0 {
		return 0, 0
	}
	return b.batches[len(b.batches)-1].lastIndex, b.sizeBytes
}

// GetFirstIndex returns the index of the first entry, or 0.
func (b *Backlog) GetFirstIndex() uint64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.batches) == 0 {
		return 0
	}
	return b.batches[0].firstIndex
}

// AppendEntries stores entries, which are consecutive and not empty, in a file in directory.
func (b *Backlog) AppendEntries(directory string, entries []archive.Entry) error {
	var content bytes.Buffer
	if err := gob.NewEncoder(&content).Encode(entries); err != nil {
		return err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.file == nil {
		file, err := os.CreateTemp(directory, "archive-backlog-")
		if err != nil {
			return err
		}
		if err := os.Remove(file.Name()); err != nil {
			return errors.Join(err, file.Close())
		}
		b.file = file
	}
	if _, err := b.file.WriteAt(content.Bytes(), b.sizeBytes); err != nil {
		return err
	}
	b.batches = append(b.batches, backlogBatch{
		firstIndex: entries[0].Index, lastIndex: entries[len(entries)-1].Index,
		offset: b.sizeBytes, sizeBytes: content.Len(), checksum: xxh3.Hash(content.Bytes()),
	})
	b.sizeBytes += int64(content.Len())
	return nil
}

// ReadEntries returns the entries from firstIndex to lastIndex that one call of AppendEntries stored, or
// nothing if firstIndex is absent.
func (b *Backlog) ReadEntries(firstIndex, lastIndex uint64) (entries []archive.Entry, _ error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	position := slices.IndexFunc(b.batches, func(batch backlogBatch) bool { return batch.firstIndex <= firstIndex && firstIndex <= batch.lastIndex })
	if position < 0 {
		return nil, nil
	}
	batch := b.batches[position]
	content := make([]byte, batch.sizeBytes)
	if _, err := b.file.ReadAt(content, batch.offset); err != nil {
		return nil, err
	}
	if xxh3.Hash(content) != batch.checksum {
		b.batches = b.batches[:position] // They are fetched again.
		return nil, fmt.Errorf("entries %d to %d of the archive backlog do not match their checksum", batch.firstIndex, batch.lastIndex)
	}
	err := gob.NewDecoder(bytes.NewReader(content)).Decode(&entries)
	return slices.DeleteFunc(entries, func(entry archive.Entry) bool { return entry.Index < firstIndex || entry.Index > lastIndex }), err
}

// Clear discards all entries and frees their disk space.
func (b *Backlog) Clear() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.file != nil {
		_ = b.file.Close() // Its content is no longer needed.
	}
	b.file, b.sizeBytes, b.batches = nil, 0, nil
}
