package copyformat

import (
	"bytes"
	"encoding/binary"
	"strconv"
	"unicode/utf8"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// maxFieldCount exceeds the number of columns that a table can have.
const maxFieldCount = 2000

// Field is one value of an input row.
type Field struct {
	// Data is the text or binary format of the value.
	Data                        []byte
	IsNull, IsDefault, IsQuoted bool
	// IsValidText says that Data is known to be UTF-8 without a NUL byte.
	IsValidText bool
}

// Reader parses one chunk of whole rows.
type Reader struct {
	// Line is the text of the last row, and empty in the binary format.
	Line []byte

	options *Options
	rest    []byte
	// isValidText is Field.IsValidText for the fields without escapes.
	isValidText bool
	// lineBreak is that of the first line. The others must have the same.
	lineBreak []byte
	fields    []Field
	unescaped []byte
}

func newFormatError(format string, arguments ...any) *query.Error {
	return query.NewSQLError(sqlstate.BadCopyFileFormat, format, arguments...)
}

// NewReader returns a Reader of chunk. If that is the first one, it skips a binary header. A header line is a row.
func (o *Options) NewReader(chunk []byte, isFirst bool) (*Reader, error) {
	if o.Format == Binary && isFirst {
		switch {
		case !bytes.HasPrefix(chunk, []byte(binarySignature)):
			return nil, newFormatError("COPY file signature not recognized")
		case measureBinaryHeader(chunk) > len(chunk):
			return nil, newFormatError("invalid COPY file header (missing length)")
		case binary.BigEndian.Uint16(chunk[len(binarySignature):]) != 0:
			return nil, newFormatError("unrecognized critical flags in COPY file header")
		}
		chunk = chunk[measureBinaryHeader(chunk):]
	}
	isValidText := o.Format != Binary && o.Delimiter < utf8.RuneSelf && utf8.Valid(chunk) && bytes.IndexByte(chunk, 0) < 0
	return &Reader{options: o, rest: chunk, isValidText: isValidText}, nil
}

// ReadRow returns the fields of the next row, which are valid until the next call. found is false at the end.
func (r *Reader) ReadRow() (fields []Field, found bool, err error) {
	r.fields, r.unescaped, r.Line = r.fields[:0], r.unescaped[:0], nil
	if len(r.rest) == 0 {
		return nil, false, nil
	}
	if r.options.Format == Binary {
		found, err = r.readBinaryRow()
		return r.fields, found, err
	}
	line, lineBreak, rest := r.options.cutLine(r.rest)
	if r.rest = rest; r.lineBreak == nil {
		r.lineBreak = lineBreak
	}
	switch {
	case len(lineBreak) > 0 && !bytes.Equal(lineBreak, r.lineBreak):
		return nil, false, r.newLineBreakError(lineBreak)
	case r.options.Format == Text && string(line) == endMarker:
		r.rest = nil
		return nil, false, nil
	}
	special := r.options.Quote
	if r.Line = line; r.options.Format == Text {
		special = '\\'
	}
	if bytes.IndexByte(line, special) < 0 {
		r.splitPlainLine(line)
		return r.fields, true, nil
	}
	for ; err == nil; line = line[1:] {
		var field Field
		raw := line
		if r.options.Format == Text {
			field, line, err = r.cutTextField(line)
		} else {
			field, line, err = r.cutCSVField(line)
		}
		// Without its quotes or escapes, invalid input could become valid. The conversion of the field reports it.
		if raw = raw[:len(raw)-len(line)]; !r.isValidText && !utf8.Valid(raw) {
			field.Data = raw
		}
		if r.fields = append(r.fields, field); len(line) == 0 || len(r.fields) == maxFieldCount {
			break
		}
	}
	return r.fields, true, err
}

// splitPlainLine is the fast path of ReadRow for a line without quotes or escapes.
func (r *Reader) splitPlainLine(line []byte) {
	for len(r.fields) < maxFieldCount {
		length := bytes.IndexByte(line, r.options.Delimiter)
		if length < 0 {
			r.fields = append(r.fields, r.newUnquotedField(line))
			return
		}
		r.fields, line = append(r.fields, r.newUnquotedField(line[:length])), line[length+1:]
	}
}

func (r *Reader) newLineBreakError(lineBreak []byte) error {
	name, escape := "carriage return", `\r`
	if lineBreak[0] == '\n' {
		name, escape = "newline", `\n`
	}
	if r.options.Format == CSV {
		return newFormatError("unquoted %s found in data", name).WithHint("Use quoted CSV field to represent " + name + ".")
	}
	return newFormatError("literal %s found in data", name).WithHint(`Use "` + escape + `" to represent ` + name + ".")
}

func (r *Reader) newUnquotedField(raw []byte) Field {
	o := r.options
	return Field{Data: raw, IsNull: string(raw) == o.Null, IsDefault: o.HasDefault && string(raw) == o.Default, IsValidText: r.isValidText}
}

// cutPlainField returns the text before the first delimiter, and whether it lacks special.
func (r *Reader) cutPlainField(line []byte, special byte) (raw []byte, isPlain bool) {
	for offset, character := range line {
		if character == r.options.Delimiter || character == special {
			return line[:offset], character != special
		}
	}
	return line, true
}

var controlCharacters = [256]byte{'b': '\b', 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t', 'v': '\v'}

// cutTextField returns a rest that is empty or starts with the delimiter.
func (r *Reader) cutTextField(line []byte) (field Field, rest []byte, err error) {
	raw, isPlain := r.cutPlainField(line, '\\')
	if isPlain {
		return r.newUnquotedField(raw), line[len(raw):], nil
	}
	start, offset := len(r.unescaped), 0
	for offset < len(line) && line[offset] != r.options.Delimiter {
		character := line[offset]
		if offset++; character == '\\' {
			if offset == len(line) {
				break
			}
			if line[offset] == '.' {
				return field, nil, newFormatError("end-of-copy marker is not alone on its line")
			}
			var size int
			character, size = decodeEscape(line[offset:])
			offset += size
		}
		r.unescaped = append(r.unescaped, character)
	}
	field = r.newUnquotedField(line[:offset])
	field.Data, field.IsValidText = r.unescaped[start:len(r.unescaped):len(r.unescaped)], false
	return field, line[offset:], nil
}

// decodeEscape takes the text after a backslash.
func decodeEscape(text []byte) (character byte, size int) {
	start, base := 0, 8
	if text[0] == 'x' {
		start, base = 1, 16
	}
	if text[0] == 'x' || text[0]-'0' < 8 {
		for end := min(3, len(text)); end > start; end-- {
			if number, err := strconv.ParseUint(string(text[start:end]), base, 16); err == nil {
				return byte(number), end
			}
		}
	}
	if control := controlCharacters[text[0]]; control != 0 {
		return control, 1
	}
	return text[0], 1
}

// cutCSVField is like cutTextField.
func (r *Reader) cutCSVField(line []byte) (field Field, rest []byte, err error) {
	o := r.options
	raw, isPlain := r.cutPlainField(line, o.Quote)
	if isPlain {
		return r.newUnquotedField(raw), line[len(raw):], nil
	}
	start, offset, isQuoted := len(r.unescaped), 0, false
	for ; offset < len(line) && (isQuoted || line[offset] != o.Delimiter); offset++ {
		if isQuoted && o.isEscapedAt(line, offset) {
			offset++
		} else if line[offset] == o.Quote {
			isQuoted = !isQuoted
			continue
		}
		r.unescaped = append(r.unescaped, line[offset])
	}
	if isQuoted {
		return field, nil, newFormatError("unterminated CSV quoted field")
	}
	return Field{Data: r.unescaped[start:len(r.unescaped):len(r.unescaped)], IsQuoted: true}, line[offset:], nil
}

func (r *Reader) readBinaryRow() (found bool, err error) {
	size := measureBinaryRow(r.rest)
	switch {
	case string(r.rest) == binaryTrailer:
		return false, nil
	case bytes.HasPrefix(r.rest, []byte(binaryTrailer)):
		return false, newFormatError("received copy data after EOF marker")
	case size == 0:
		return false, newFormatError("unexpected EOF in COPY data")
	}
	row := r.rest[2:size]
	for r.rest = r.rest[size:]; len(row) > 0; {
		length := int(int32(binary.BigEndian.Uint32(row)))
		if length < -1 {
			return false, newFormatError("invalid field size")
		}
		end := 4 + max(length, 0)
		r.fields, row = append(r.fields, Field{Data: row[4:end:end], IsNull: length < 0}), row[end:]
	}
	return true, nil
}
