package btree

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"quorate/internal/query"
	"quorate/internal/sql/fileformat"
)

// paddingBytes follow the content of a RowBatch, so that a reader can load whole words.
const paddingBytes = 16

// location is the serial type of a field and its offset in RowBatch.data.
type location struct{ serialType, offset uint32 }

// shortFieldBytes has the length for each serial type of one byte.
var shortFieldBytes = func() (lengths [256]uint32) {
	for serialType := range 0x80 {
		lengths[serialType] = measureField(uint32(serialType))
	}
	return lengths
}()

func measureField(serialType uint32) uint32 {
	if serialType < serialBlob {
		return uint32(fixedBytes[serialType])
	}
	return (serialType - serialBlob) / 2
}

// RowBatch holds rows of a table, and decodes one field of many rows at a time.
type RowBatch struct {
	// Rowids has an element for each row.
	Rowids []int64
	// IgnoresRowids permits any content of those elements.
	IgnoresRowids bool

	tree Tree
	// data holds the record of defaults, pages up to pagesEnd, and then single records.
	data                 []byte
	pagesStart, pagesEnd int
	// locations has len(defaults) elements for each row.
	locations, defaults []location
}

// Reset makes b an empty batch for the first len(defaults) fields of the table t. A row that ends earlier has the values
// of defaults.
func (b *RowBatch) Reset(t Tree, defaults []query.Value) {
	b.tree, b.data, b.defaults = t, slices.Grow(AppendRecord(b.data[:0], defaults), paddingBytes), make([]location, len(defaults))
	b.pagesStart, b.pagesEnd = len(b.data), len(b.data)
	b.locateFields(b.defaults, 0, len(b.data))
	b.RemoveRows()
}

// SizeBytes returns the memory of b.
func (b *RowBatch) SizeBytes() int { return cap(b.data) + 8*cap(b.locations) + 8*cap(b.Rowids) }

// CountRecordBytes returns the size of the rows that are not in the pages.
func (b *RowBatch) CountRecordBytes() int { return len(b.data) - b.pagesEnd }

// RemoveRows keeps the pages.
func (b *RowBatch) RemoveRows() {
	b.Rowids, b.locations, b.data = b.Rowids[:0], b.locations[:0], b.data[:b.pagesEnd]
}

// ReplacePages removes the rows, and returns space that the caller fills with pageCount leaves.
func (b *RowBatch) ReplacePages(pageCount int) []byte {
	b.pagesEnd = b.pagesStart + pageCount*len(fileformat.Page{})
	b.data = slices.Grow(b.data[:b.pagesStart], b.pagesEnd-b.pagesStart+paddingBytes)
	b.RemoveRows()
	return b.data[b.pagesStart:]
}

// AddLeafRows adds the rows of the page with pageIndex in the result of ReplacePages, from firstCell on. It stops after
// a row with overflow pages, and returns the next cell, or 0 at the end of the page.
func (b *RowBatch) AddLeafRows(pageIndex, firstCell int) (nextCell int, _ error) {
	start, usableBytes, fieldCount := b.pagesStart+pageIndex*len(fileformat.Page{}), b.tree.getUsableBytes(), len(b.defaults)
	page := b.data[start : start+usableBytes]
	cellCount := int(binary.BigEndian.Uint16(page[cellCountOffset:]))
	if pageKind(page[0]) != tableLeaf || rightChildOffset+cellOffsetBytes*cellCount > usableBytes {
		return 0, fmt.Errorf("%w: a leaf of the table at page %d has type %d and %d cells", fileformat.ErrMalformed, b.tree.Root, page[0], cellCount)
	}
	row := len(b.Rowids)
	b.resize(row + cellCount - firstCell)
	if b.IgnoresRowids && fieldCount == 0 {
		return 0, nil
	}
	rowids, locations := b.Rowids, b.locations
	for index := firstCell; index < cellCount; index, row = index+1, row+1 {
		cellOffset := min(int(binary.BigEndian.Uint16(page[rightChildOffset+cellOffsetBytes*index:])), usableBytes)
		fields := locations[row*fieldCount:][:fieldCount]
		if rowid, offset, payloadBytes := parseShortCell(binary.BigEndian.Uint64(page[cellOffset : cellOffset+8])); payloadBytes <= usableBytes-maxLocalMarginBytes {
			if offset += cellOffset; offset+payloadBytes <= usableBytes && locateShortFields(fields, page[offset:offset+payloadBytes], uint32(start+offset)) {
				rowids[row] = rowid
				continue
			}
		}
		parsed, isValid := parseCell(tableLeaf, page[cellOffset:], usableBytes)
		if !isValid {
			return 0, fmt.Errorf("%w: cell %d ends after a leaf of the table at page %d", fileformat.ErrMalformed, index, b.tree.Root)
		}
		rowids[row] = parsed.rowid
		if !b.locateFields(fields, start+cap(page)-cap(parsed.payload), len(parsed.payload)) {
			b.resize(row + 1)
			return (index + 1) % cellCount, b.appendRecord(fields, parsed, true)
		}
	}
	return 0, nil
}

// parseShortCell takes the first 8 bytes of a leaf's cell, and decodes them without a branch that depends on the sizes.
// payloadBytes is too large for a page if the size has more than 2 bytes or the rowid more than 5.
func parseShortCell(word uint64) (rowid int64, payloadOffset, payloadBytes int) {
	isLong := word >> 63
	size := (word>>56&0x7f)<<(7*isLong) | word>>48&0xff&-isLong | (word>>55&isLong)<<16
	word <<= 8 + 8*isLong
	rowidBytes := uint64(bits.LeadingZeros64(^word&0x8080808080808080))/8 + 1
	word >>= (64 - 8*rowidBytes) & 63
	word = word&0x7f | word>>1&(0x7f<<7) | word>>2&(0x7f<<14) | word>>3&(0x7f<<21) | word>>4&(0x7f<<28)
	return int64(word), int(1 + isLong + rowidBytes), int(size | (rowidBytes+2)>>3<<16)
}

// maxLocalMarginBytes is the part of a page that a payload without overflow pages cannot use.
const maxLocalMarginBytes = 35

func (b *RowBatch) resize(rowCount int) {
	locationCount := rowCount * len(b.defaults)
	b.Rowids = slices.Grow(b.Rowids, max(rowCount-len(b.Rowids), 0))[:rowCount]
	b.locations = slices.Grow(b.locations, max(locationCount-len(b.locations), 0))[:locationCount]
}

// AddRow adds the row with rowid, if it exists. cursor reads the table of b.
func (b *RowBatch) AddRow(cursor *Cursor, rowid int64) (isFound bool, _ error) {
	found, isFound, err := cursor.findRow(rowid)
	if !isFound {
		return false, err
	}
	row := len(b.Rowids)
	b.resize(row + 1)
	b.Rowids[row] = rowid
	return true, b.appendRecord(b.locations[row*len(b.defaults):], found, false)
}

// appendRecord copies the record of source, without its overflow pages unless fields needs them.
func (b *RowBatch) appendRecord(fields []location, source cell, readsOverflow bool) (err error) {
	record, start := source.payload, len(b.data)
	if readsOverflow {
		if record, err = b.tree.readRecord(source); err != nil {
			return err
		}
	}
	if start+len(record) > math.MaxInt32 {
		return fmt.Errorf("a batch of rows has %d bytes, expected at most %d", start+len(record), math.MaxInt32)
	}
	b.data = append(slices.Grow(b.data, len(record)+paddingBytes), record...)
	switch {
	case locateShortFields(fields, record, uint32(start)) || b.locateFields(fields, start, len(record)):
		return nil
	case readsOverflow:
		return fmt.Errorf("%w: the fields of row %d end after its record", fileformat.ErrMalformed, source.rowid)
	}
	b.data = b.data[:start]
	return b.appendRecord(fields, source, true)
}

// locateShortFields fails unless record, which is at start, holds all of fields with serial types of one byte.
func locateShortFields(fields []location, record []byte, start uint32) bool {
	if len(record) <= len(fields) || int(record[0]) <= len(fields) {
		return false
	}
	union, offset := record[0], start+uint32(record[0])
	for index, serialType := range record[1:][:len(fields)] {
		fields[index] = location{uint32(serialType), offset}
		offset += shortFieldBytes[serialType]
		union |= serialType
	}
	return union < 0x80 && int(offset-start) <= len(record)
}

// locateFields fails if one of fields is not within the first localBytes of the record at start.
func (b *RowBatch) locateFields(fields []location, start, localBytes int) bool {
	record := b.data[start : start+localBytes]
	offset, typeOffset := readVarint(record, 0)
	if offset > uint64(localBytes) {
		return false
	}
	header := record[:offset]
	for index := range fields {
		if typeOffset >= len(header) {
			copy(fields[index:], b.defaults[index:])
			break
		}
		var serialType uint64
		serialType, typeOffset = readVarint(header, typeOffset)
		fields[index] = location{uint32(serialType), uint32(start) + uint32(offset)}
		offset += uint64(measureField(uint32(serialType)))
	}
	return offset <= uint64(localBytes)
}

// ReadIntegers decodes field in rows, with 0 for a value that is no integer. It returns the number of those.
func (b *RowBatch) ReadIntegers(field int, rows []int32, integers []int64) (otherCount int) {
	data, locations, fieldCount := b.data[:cap(b.data)], b.locations[field:], len(b.defaults)
	integers = integers[:len(rows)]
	for index, row := range rows {
		switch found := locations[int(row)*fieldCount]; {
		case found.serialType-1 < serialReal-1:
			integers[index] = int64(binary.BigEndian.Uint64(data[found.offset:])) >> ((64 - 8*shortFieldBytes[found.serialType]) & 63)
		case found.serialType-serialZero <= 1:
			integers[index] = int64(found.serialType - serialZero)
		default:
			integers[index] = 0
			otherCount++
		}
	}
	return otherCount
}

// GetText returns nil unless field is a text in row. The result has spare capacity, which the caller may read.
func (b *RowBatch) GetText(field int, row int32) []byte {
	found := b.locations[int(row)*len(b.defaults)+field]
	if found.serialType < serialText || found.serialType&1 == 0 {
		return nil
	}
	return b.data[found.offset : found.offset+(found.serialType-serialText)/2]
}

// GetValue returns field in row. It aliases b.
func (b *RowBatch) GetValue(field int, row int32) query.Value {
	found := b.locations[int(row)*len(b.defaults)+field]
	switch content := b.data[found.offset:][:measureField(found.serialType)]; {
	case found.serialType >= serialBlob && found.serialType&1 == 0:
		return query.NewBlob(content)
	case found.serialType >= serialBlob:
		return query.NewTextBytes(content)
	case found.serialType == serialReal:
		return query.NewReal(math.Float64frombits(binary.BigEndian.Uint64(content)))
	}
	var integer [1]int64
	if b.ReadIntegers(field, []int32{row}, integer[:]) > 0 {
		return query.Value{}
	}
	return query.NewInteger(integer[0])
}
