package database

import (
	"slices"
	"sort"
	"strings"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/storage/pagestore"
)

// MaxRecordBytes limits the encoded size of all records together.
const MaxRecordBytes = 3 << 20

// Record is a replicated key-value pair that SQL cannot reach. Callers must not modify Value.
type Record struct {
	Key   string
	Value []byte
}

// Records is sorted by key and immutable.
type Records []Record

// FindValue returns the value of key.
func (r Records) FindValue(key string) ([]byte, bool) {
	if index, found := r.findKey(key); found {
		return r[index].Value, true
	}
	return nil, false
}

// SelectPrefix returns the records whose keys start with prefix.
func (r Records) SelectPrefix(prefix string) Records {
	start, end := r.findPrefix(prefix)
	return r[start:end:end]
}

func (r Records) findKey(key string) (int, bool) {
	return slices.BinarySearchFunc(r, key, func(record Record, key string) int { return strings.Compare(record.Key, key) })
}

func (r Records) findPrefix(prefix string) (start, end int) {
	start, _ = r.findKey(prefix)
	return start, start + sort.Search(len(r)-start, func(index int) bool { return !strings.HasPrefix(r[start+index].Key, prefix) })
}

// WithValue returns a copy in which key has value, or is absent if value is nil.
func (r Records) WithValue(key string, value []byte) Records {
	start, found := r.findKey(key)
	following := r[start:]
	if found {
		following = following[1:]
	}
	if value == nil {
		return slices.Concat(r[:start], following)
	}
	return slices.Concat(r[:start], Records{{Key: key, Value: value}}, following)
}

// WithNewest returns a copy that has only the keepCount greatest of the keys with prefix.
func (r Records) WithNewest(prefix string, keepCount int) Records {
	start, end := r.findPrefix(prefix)
	return slices.Concat(r[:start], r[max(start, end-keepCount):])
}

// AppendTo appends the encoding of r.
func (r Records) AppendTo(encoded []byte) []byte {
	for _, record := range r {
		encoded = codec.AppendBytes(codec.AppendString(encoded, record.Key), record.Value)
	}
	return encoded
}

func countPages(byteCount uint64) uint32 {
	return uint32((byteCount + pagestore.PageSize - 1) / pagestore.PageSize)
}

// DecodeRecords is the inverse of Records.AppendTo. The values alias encoded.
func DecodeRecords(encoded []byte) (records Records, err error) {
	reader := codec.NewReader(encoded)
	for reader.Len() > 0 {
		records = append(records, Record{Key: reader.ReadString(), Value: reader.ReadBytes()})
	}
	return records, reader.Err()
}

// ReadRecords returns the records of source, whose state is s.
func (s *State) ReadRecords(source PageReader) (Records, error) {
	encoded, err := readBytes(source, SystemSpace, 1, s.recordBytes)
	if err != nil {
		return nil, err
	}
	return DecodeRecords(encoded)
}

// readBytes is the inverse of WritePages.
func readBytes(source PageReader, space pagestore.Space, firstNumber uint32, byteCount uint64) ([]byte, error) {
	content := make([]byte, countPages(byteCount)*pagestore.PageSize)
	for index := range countPages(byteCount) {
		if err := source.ReadPage(space, firstNumber+index, content[index*pagestore.PageSize:][:pagestore.PageSize]); err != nil {
			return nil, err
		}
	}
	return content[:byteCount], nil
}

// WriteRecords replaces the records of pages. The caller must then write s.
func (s *State) WriteRecords(pages *pagestore.Writer, records Records) error {
	encoded := records.AppendTo(nil)
	if len(encoded) > MaxRecordBytes {
		return query.NewError(query.ClassLimit, "system records would have %d bytes, the limit is %d", len(encoded), MaxRecordBytes)
	}
	erased := make([]byte, max(int(s.recordBytes)-len(encoded), 0))
	s.recordBytes = uint64(len(encoded))
	s.recordsEpoch++
	return WritePages(pages, SystemSpace, 1, append(encoded, erased...))
}

// WritePages stores content from page number on, padded with zeros to a whole page.
func WritePages(pages *pagestore.Writer, space pagestore.Space, number uint32, content []byte) error {
	var page [pagestore.PageSize]byte
	for chunk := range slices.Chunk(content, pagestore.PageSize) {
		clear(page[copy(page[:], chunk):])
		if err := pages.WritePage(space, number, page[:]); err != nil {
			return err
		}
		number++
	}
	return nil
}
