package vector

import (
	"encoding/binary"
	"math"
	"slices"

	"quorate/internal/postgres/numeric"
	"quorate/internal/query"
)

// A row of a spool has this form, in little-endian order. It exists only during one query.
//
//	its size in 4 bytes, its hash in 8, a tag of 1 byte and a word of 8 for each field, and the bytes of texts and blobs
//
// A tag is a query.Kind or tagCompact. The word of a text or a blob has its offset in the row above its length.
const (
	rowHashOffset, rowHeaderBytes, fieldBytes = 4, 12, 9
	tagCompact                                = byte(query.KindBlob) + 1
	maxRowBytes                               = 1 << 30
)

func getRowSize(row []byte) int { return int(binary.LittleEndian.Uint32(row)) }

func getRowHash(row []byte) uint64 { return binary.LittleEndian.Uint64(row[rowHashOffset:]) }

// appendRows encodes rowCount rows after data, and appends their offsets. hashes may be nil.
func appendRows(a *arena, data []byte, offsets []uint32, rowCount int, vectors []*vector, hashes []uint64) ([]byte, []uint32) {
	fixedBytes, ends := rowHeaderBytes+fieldBytes*len(vectors), a.words.allocateZeros(rowCount)
	for _, v := range vectors {
		for row := range v.values {
			ends[row] += int64(len(v.values[row].Bytes()))
		}
	}
	totalBytes := len(data) + rowCount*fixedBytes
	for _, contentBytes := range ends {
		totalBytes += int(contentBytes)
	}
	if totalBytes > maxRowBytes {
		requireSuccess(ErrMemoryExhausted)
	}
	offset := len(data)
	data, offsets = grow(a.memory, data, totalBytes-offset)[:totalBytes], grow(a.memory, offsets, rowCount+1)[:len(offsets)+rowCount]
	starts := offsets[len(offsets)-rowCount:]
	for row := range starts {
		size, header := fixedBytes+int(ends[row]), data[offset:][:rowHeaderBytes]
		binary.LittleEndian.PutUint32(header, uint32(size))
		if hashes != nil {
			binary.LittleEndian.PutUint64(header[rowHashOffset:], hashes[row])
		}
		starts[row], ends[row] = uint32(offset), int64(fixedBytes)
		offset += size
	}
	for field, v := range vectors {
		if v.values != nil {
			encodeValues(data, starts, ends, rowHeaderBytes+fieldBytes*field, v.values)
		} else {
			encodeWords(data[rowHeaderBytes+fieldBytes*field:], starts, v)
		}
	}
	return data, offsets
}

func encodeWords(data []byte, starts []uint32, v *vector) {
	tag := byte(query.KindInteger)
	if v.isDecimal {
		tag = tagCompact
	}
	for row, word := range v.words[:len(starts)] {
		field := data[starts[row]:][:fieldBytes]
		field[0] = tag
		binary.LittleEndian.PutUint64(field[1:], uint64(word))
	}
	for row, isNull := range v.nulls {
		if isNull {
			data[starts[row]] = byte(query.KindNull)
		}
	}
}

// encodeValues advances ends, the used bytes of each row.
func encodeValues(data []byte, starts []uint32, ends []int64, fieldOffset int, values []query.Value) {
	for index, value := range values {
		row, word := data[starts[index]:], uint64(value.Integer())
		if value.Kind() >= query.KindText {
			word = uint64(ends[index])<<32 | uint64(len(value.Bytes()))
			ends[index] += int64(copy(row[ends[index]:], value.Bytes()))
		}
		row[fieldOffset] = byte(value.Kind())
		binary.LittleEndian.PutUint64(row[fieldOffset+1:], word)
	}
}

// rowReference has the index of a block above the offset of a row in it.
type rowReference = int64

// nullRow refers to a row whose fields are all NULL.
const nullRow rowReference = -1

func makeReference(blockIndex, offset int) rowReference { return int64(blockIndex)<<32 | int64(offset) }

// rowSource is the columnSource of encoded rows.
type rowSource struct {
	// columns has that of each field, or nil.
	columns    []*Column
	blocks     [][]byte
	references []rowReference
}

func (s *rowSource) getRow(reference rowReference) []byte {
	return s.blocks[reference>>32][uint32(reference):]
}

// addBlock adds all rows of block.
func (s *rowSource) addBlock(block []byte) {
	for offset := 0; offset < len(block); offset += getRowSize(block[offset:]) {
		s.references = append(s.references, makeReference(len(s.blocks), offset))
	}
	s.blocks = append(s.blocks, block)
}

// withRows returns a source of other rows in the same blocks.
func (s *rowSource) withRows(references []rowReference) *rowSource {
	return &rowSource{s.columns, s.blocks, references}
}

func (s *rowSource) loadColumn(a *arena, column *Column, rows []int32) *vector {
	if field := slices.Index(s.columns, column); field >= 0 {
		return s.loadField(a, field, column.class, rows)
	}
	return nil
}

func (s *rowSource) loadField(a *arena, field int, c class, rows []int32) *vector {
	if c != classValue {
		if v := s.loadWords(a, field, c, rows); v != nil {
			return v
		}
	}
	v := a.newValues(len(rows))
	for index, row := range rows {
		v.values[index] = s.getValue(a, s.references[row], field)
	}
	return v.convertToWords(a, c)
}

// loadWords returns nil if a field has no word.
func (s *rowSource) loadWords(a *arena, field int, c class, rows []int32) *vector {
	v, fieldOffset := a.newWords(len(rows), c), rowHeaderBytes+fieldBytes*field
	for index, row := range rows {
		reference := s.references[row]
		if reference == nullRow {
			v.setNull(a, index)
			continue
		}
		encoded := s.getRow(reference)[fieldOffset:][:fieldBytes]
		switch v.words[index] = int64(binary.LittleEndian.Uint64(encoded[1:])); encoded[0] {
		case byte(query.KindInteger), tagCompact:
		case byte(query.KindNull):
			v.setNull(a, index)
		default:
			return nil
		}
	}
	return v
}

// getBytes returns a field that is a text or a blob.
func (s *rowSource) getBytes(reference rowReference, field int) []byte {
	row := s.getRow(reference)
	word := binary.LittleEndian.Uint64(row[rowHeaderBytes+fieldBytes*field+1:])
	return row[word>>32:][:uint32(word)]
}

func (s *rowSource) getValue(a *arena, reference rowReference, field int) query.Value {
	if reference == nullRow {
		return query.Value{}
	}
	row := s.getRow(reference)
	encoded := row[rowHeaderBytes+fieldBytes*field:][:fieldBytes]
	switch word := binary.LittleEndian.Uint64(encoded[1:]); encoded[0] {
	case byte(query.KindInteger):
		return query.NewInteger(int64(word))
	case byte(query.KindReal):
		return query.NewReal(math.Float64frombits(word))
	case byte(query.KindText):
		return query.NewTextBytes(row[word>>32:][:uint32(word)])
	case byte(query.KindBlob):
		return query.NewBlob(row[word>>32:][:uint32(word)])
	case tagCompact:
		return a.encodeCompact(numeric.Compact(word))
	}
	return query.Value{}
}

// emitRows passes the rows of s to consume in batches, with the index of the first row of each.
func (s *rowSource) emitRows(w *worker, consume func(b *batch, firstIndex int)) {
	for start, mark := 0, w.getMark(); start < len(s.references); start += targetRowCount {
		part := s.withRows(s.references[start:min(start+targetRowCount, len(s.references))])
		consume(w.newBatch(len(part.references), part), start)
		w.release(mark)
		w.checkProgress()
	}
}
