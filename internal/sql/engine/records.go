package engine

import (
	"bytes"
	"slices"
	"sort"
	"strings"

	"quorate/internal/platform/codec"
	"quorate/internal/sql/query"
	"quorate/internal/storage/pagestore"
)

// maxRecordBytes limits the encoded size of all records together.
const maxRecordBytes = 4 << 20

// Record is a replicated key-value pair that SQL cannot reach. Callers must not modify Value.
type Record struct {
	Key   string
	Value []byte
}

// EncodePutRecord returns the command that creates or replaces a record.
func EncodePutRecord(key string, value []byte) []byte {
	return codec.AppendBytes(codec.AppendString(newCommand(commandPutRecord, 0), key), value)
}

// EncodeDeleteRecord returns the command that deletes a record if it exists.
func EncodeDeleteRecord(key string) []byte {
	return codec.AppendString(newCommand(commandDeleteRecord, 0), key)
}

// EncodeTrimRecords returns the command that deletes all but the keepCount greatest keys with prefix.
func EncodeTrimRecords(prefix string, keepCount int) []byte {
	return codec.AppendUint(codec.AppendString(newCommand(commandTrimRecords, 0), prefix), uint64(keepCount))
}

// GetRecord returns the value of key as of the last finished Apply.
func (e *Engine) GetRecord(key string) ([]byte, bool) {
	records := *e.records.Load()
	if index, found := records.findKey(key); found {
		return records[index].Value, true
	}
	return nil, false
}

// ListRecords returns the records whose keys start with prefix, in key order.
func (e *Engine) ListRecords(prefix string) []Record {
	records := *e.records.Load()
	start, end := records.findPrefix(prefix)
	return slices.Clone(records[start:end])
}

// HasRecords reports whether a key may start with prefix. It is true while a corrupt store has
// kept the records from loading, so that missing users are not mistaken for no users.
func (e *Engine) HasRecords(prefix string) bool {
	records := e.records.Load()
	start, end := records.findPrefix(prefix)
	return start < end || records == &unreadableRecords
}

// unreadableRecords stands for the records until they have been loaded once.
var unreadableRecords recordSet

// recordSet is sorted by key and immutable.
type recordSet []Record

func (r recordSet) findKey(key string) (int, bool) {
	return slices.BinarySearchFunc(r, key, func(record Record, key string) int { return strings.Compare(record.Key, key) })
}

func (r recordSet) findPrefix(prefix string) (start, end int) {
	start, _ = r.findKey(prefix)
	return start, start + sort.Search(len(r)-start, func(index int) bool { return !strings.HasPrefix(r[start+index].Key, prefix) })
}

// applyCommand returns the records after a command of one of the three record kinds.
func (r recordSet) applyCommand(kind commandKind, body *codec.Reader) recordSet {
	key := body.ReadString()
	if kind == commandTrimRecords {
		start, end := r.findPrefix(key)
		return slices.Concat(r[:start], r[end-int(min(body.ReadUint(), uint64(end-start))):])
	}
	start, found := r.findKey(key)
	following := r[start:]
	if found {
		following = following[1:]
	}
	if kind == commandDeleteRecord {
		return slices.Concat(r[:start], following)
	}
	return slices.Concat(r[:start], recordSet{{Key: key, Value: bytes.Clone(body.ReadBytes())}}, following)
}

func (r recordSet) encode() (encoded []byte) {
	for _, record := range r {
		encoded = codec.AppendBytes(codec.AppendString(encoded, record.Key), record.Value)
	}
	return encoded
}

func countPages(byteCount uint64) uint32 {
	return uint32((byteCount + pagestore.PageSize - 1) / pagestore.PageSize)
}

func readRecords(source pageReader, state *systemState) (recordSet, error) {
	encoded := make([]byte, countPages(state.recordBytes)*pagestore.PageSize)
	for number := range countPages(state.recordBytes) {
		if err := source.ReadPage(systemSpace, 1+number, encoded[number*pagestore.PageSize:][:pagestore.PageSize]); err != nil {
			return nil, err
		}
	}
	var records recordSet
	reader := codec.NewReader(encoded[:state.recordBytes])
	for reader.Len() > 0 {
		records = append(records, Record{Key: reader.ReadString(), Value: reader.ReadBytes()})
	}
	return records, reader.Err()
}

func (a *applier) applyRecordCommand(kind commandKind, body *codec.Reader) (*query.Error, error) {
	records := a.records.applyCommand(kind, body)
	if err := body.Finish(); err != nil {
		return nil, err
	}
	encoded := records.encode()
	if len(encoded) > maxRecordBytes {
		return query.NewError(query.ClassLimit, "system records would have %d bytes, the limit is %d", len(encoded), maxRecordBytes), nil
	}
	erased := make([]byte, max(int(a.state.recordBytes)-len(encoded), 0))
	a.records, a.state.recordBytes = &records, uint64(len(encoded))
	return nil, a.writePages(systemSpace, 1, append(encoded, erased...))
}
