package copyformat

import (
	"bytes"
	"encoding/binary"
)

const (
	binarySignature = "PGCOPY\n\xff\r\n\x00"
	// binaryHeaderBytes covers the signature, the flags and the length of the extension.
	binaryHeaderBytes = len(binarySignature) + 8
	endMarker         = `\.`
)

// findLineEnd returns the offset of the first line break that is neither escaped nor quoted, or len(data).
func (o *Options) findLineEnd(data []byte) int {
	special := o.Quote
	if o.Format == Text {
		special = '\\'
	}
	if end := bytes.IndexByte(data[:min(len(data), 1024)], '\n'); end >= 0 {
		if line := data[:end]; bytes.IndexByte(line, special) < 0 && bytes.IndexByte(line, '\r') < 0 {
			return end
		}
	}
	isQuoted := false
	for offset := 0; offset < len(data); offset++ {
		switch character := data[offset]; {
		case o.Format == Text && character == '\\':
			offset++
		case o.Format == Text:
			if character == '\n' || character == '\r' {
				return offset
			}
		case isQuoted && o.isEscapedAt(data, offset):
			offset++
		case character == o.Quote:
			isQuoted = !isQuoted
		case !isQuoted && (character == '\n' || character == '\r'):
			return offset
		}
	}
	return len(data)
}

// isEscapedAt reports whether, inside CSV quotes, data has an escape sequence at offset.
func (o *Options) isEscapedAt(data []byte, offset int) bool {
	return data[offset] == o.Escape && offset+1 < len(data) && (data[offset+1] == o.Quote || data[offset+1] == o.Escape)
}

// cutLine returns the first line of data and the line break that ends it, which is empty at the end of data.
func (o *Options) cutLine(data []byte) (line, lineBreak, rest []byte) {
	end := o.findLineEnd(data)
	next := min(end+1, len(data))
	if next < len(data) && data[end] == '\r' && data[next] == '\n' {
		next++
	}
	return data[:end], data[end:next], data[next:]
}

// measureBinaryHeader returns the size of the header, which may exceed len(data).
func measureBinaryHeader(data []byte) int {
	if len(data) < binaryHeaderBytes {
		return binaryHeaderBytes
	}
	return binaryHeaderBytes + int(binary.BigEndian.Uint32(data[binaryHeaderBytes-4:]))
}

// measureBinaryRow returns the size of the first row of data, or 0 if that is incomplete or the trailer.
func measureBinaryRow(data []byte) int {
	if len(data) < 2 {
		return 0
	}
	size, fieldCount := 2, int16(binary.BigEndian.Uint16(data))
	for range fieldCount {
		if size+4 > len(data) {
			return 0
		}
		size += 4 + max(int(int32(binary.BigEndian.Uint32(data[size:]))), 0)
	}
	if fieldCount < 0 || size > len(data) {
		return 0
	}
	return size
}

// FindBoundary returns the size of the whole rows at the start of data, which is 0 if there are none. isFirst says
// that data starts the input. The end marker and whatever follows it are left for the last chunk.
func (o *Options) FindBoundary(data []byte, isFirst bool) (boundary int) {
	if o.Format == Binary {
		if isFirst {
			if boundary = measureBinaryHeader(data); boundary > len(data) {
				return 0
			}
		}
		for size := measureBinaryRow(data[boundary:]); size > 0; size = measureBinaryRow(data[boundary:]) {
			boundary += size
		}
		return boundary
	}
	for {
		line, lineBreak, rest := o.cutLine(data[boundary:])
		mayContinue := len(rest) == 0 && string(lineBreak) == "\r"
		if len(lineBreak) == 0 || mayContinue || o.Format == Text && string(line) == endMarker {
			return boundary
		}
		boundary = len(data) - len(rest)
	}
}
