// Package idempotency keeps the results of recent writes by key, in FIFO rings of pages.
package idempotency

import (
	"encoding/binary"
	"errors"

	"quorate/internal/storage/pagestore"
)

const (
	// maxInlineResultBytes limits a record of the key ring to 128 bytes.
	maxInlineResultBytes = 128 - headerBytes
	// minRetainedResultCount limits the results of one key to that fraction of the result ring.
	minRetainedResultCount = 64
	// referenceTag starts a reference to the result ring. No record of query.Recorder starts with 0.
	referenceTag = 0
)

// Layout locates the two rings of a Table.
type Layout struct{ Keys, Results Region }

// CountRetainedKeys returns how many of the latest keys a Table holds, whatever their results.
func (l Layout) CountRetainedKeys() uint64 {
	return min(l.Keys.KeyCount, l.Keys.Bytes/(headerBytes+maxInlineResultBytes))
}

// State is what the owner of a Table persists atomically with its pages.
type State struct{ Keys, Results Extent }

// Table maps keys to records. Large results have their own ring, so that they cannot evict keys: a
// retry without a result is an error, but a retry without a key would run twice. It is not safe for
// concurrent use.
type Table struct{ keys, results *ring }

// Open loads the table that state describes.
func Open(writer *pagestore.Writer, layout Layout, state State) (*Table, error) {
	keys, keysError := openRing(writer, layout.Keys, state.Keys)
	results, resultsError := openRing(writer, layout.Results, state.Results)
	return &Table{keys: keys, results: results}, errors.Join(keysError, resultsError)
}

// Prefetch starts loading the memory that a later Find or Add of key reads.
func (t *Table) Prefetch(key Key) { t.keys.index.prefetchSlot(uint32(key.Lo)) }

// Find returns the record of key, or nil. hasResults is false if only its RequestHash is retained.
func (t *Table) Find(key Key) (record *Record, hasResults bool, err error) {
	record, err = t.keys.findRecord(key)
	if record == nil || err != nil || len(record.Results) == 0 || record.Results[0] != referenceTag {
		return record, record != nil, err
	}
	referenced, err := t.results.findRecord(NewKey(string(record.Results)))
	if referenced == nil {
		return &Record{RequestHash: record.RequestHash}, false, err
	}
	return referenced, true, err
}

// Add stores the record of a key that the table does not hold.
func (t *Table) Add(key Key, record Record) error {
	if len(record.Results) > maxInlineResultBytes {
		// The head of the key ring never repeats, even if key is used again after its eviction.
		reference := binary.LittleEndian.AppendUint64([]byte{referenceTag}, t.keys.extent.Head)
		if uint64(len(record.Results)) <= t.results.region.Bytes/minRetainedResultCount {
			if err := t.results.addRecord(NewKey(string(reference)), record); err != nil {
				return err
			}
		}
		record.Results = reference
	}
	return t.keys.addRecord(key, record)
}

// Flush writes the buffered pages and returns the state to persist.
func (t *Table) Flush() (State, error) {
	return State{Keys: t.keys.extent, Results: t.results.extent}, errors.Join(t.keys.pages.flush(), t.results.pages.flush())
}
