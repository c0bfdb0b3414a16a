package copyformat

import (
	"encoding/binary"
	"math"
	"slices"
)

const binaryTrailer = "\xff\xff"

// AppendHeader appends what precedes the rows, which may be nothing.
func (o *Options) AppendHeader(output []byte, columnNames []string) []byte {
	if o.Format == Binary {
		return append(append(output, binarySignature...), make([]byte, 8)...)
	}
	if !o.HasHeader {
		return output
	}
	fields := make([]Field, len(columnNames))
	for index, name := range columnNames {
		fields[index].Data = []byte(name)
	}
	return o.AppendRow(output, fields)
}

// AppendTrailer appends what follows the rows, which may be nothing.
func (o *Options) AppendTrailer(output []byte) []byte {
	if o.Format == Binary {
		return append(output, binaryTrailer...)
	}
	return output
}

// AppendRow appends one row. In CSV, Field.IsQuoted forces quotes.
func (o *Options) AppendRow(output []byte, fields []Field) []byte {
	if o.Format == Binary {
		output = binary.BigEndian.AppendUint16(output, uint16(len(fields)))
		for _, field := range fields {
			if field.IsNull {
				output = binary.BigEndian.AppendUint32(output, math.MaxUint32)
			} else {
				output = append(binary.BigEndian.AppendUint32(output, uint32(len(field.Data))), field.Data...)
			}
		}
		return output
	}
	for index, field := range fields {
		if index > 0 {
			output = append(output, o.Delimiter)
		}
		switch {
		case field.IsNull:
			output = append(output, o.Null...)
		case o.Format == Text:
			output = o.appendTextField(output, field.Data)
		default:
			output = o.appendCSVField(output, field.Data, field.IsQuoted || len(fields) == 1 && string(field.Data) == endMarker)
		}
	}
	return append(output, '\n')
}

var escapeLetters = [256]byte{'\b': 'b', '\f': 'f', '\n': 'n', '\r': 'r', '\t': 't', '\v': 'v', '\\': '\\'}

func (o *Options) appendTextField(output, text []byte) []byte {
	for _, character := range text {
		if letter := escapeLetters[character]; letter != 0 {
			output = append(output, '\\', letter)
		} else if character == o.Delimiter {
			output = append(output, '\\', character)
		} else {
			output = append(output, character)
		}
	}
	return output
}

func (o *Options) appendCSVField(output, text []byte, forcesQuotes bool) []byte {
	needsQuotes := func(character byte) bool {
		return character == o.Delimiter || character == o.Quote || character == '\n' || character == '\r'
	}
	if !forcesQuotes && string(text) != o.Null && !slices.ContainsFunc(text, needsQuotes) {
		return append(output, text...)
	}
	output = append(output, o.Quote)
	for _, character := range text {
		if character == o.Quote || character == o.Escape {
			output = append(output, o.Escape)
		}
		output = append(output, character)
	}
	return append(output, o.Quote)
}
