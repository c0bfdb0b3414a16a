package textsearch

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// PostgreSQL's limits.
const (
	maxLexemeBytes   = 2046
	maxVectorBytes   = 1<<20 - 1
	maxPosition      = 1<<14 - 1
	maxPositionCount = 256
)

// Position is 4 times the offset of a word plus its weight, from 0 for D to 3 for A.
type Position uint16

// NewPosition limits offset to maxPosition.
func NewPosition(offset, weight int) Position { return Position(min(offset, maxPosition)<<2 | weight) }

// GetOffset returns the number of the word in its text.
func (p Position) GetOffset() int { return int(p >> 2) }

// GetWeight returns an index of WeightLetters.
func (p Position) GetWeight() int { return int(p & 3) }

// WeightLetters lists the weights in ascending order.
const WeightLetters = "DCBA"

// ParseWeight takes a letter in any case, and returns -1 for another byte.
func ParseWeight(letter byte) int { return strings.IndexByte(WeightLetters, letter&^0x20) }

// Entry is a lexeme with its ascending positions, if it has any.
type Entry struct {
	Lexeme    string
	Positions []Position
}

// Vector is a decoded tsvector, sorted by its lexemes.
type Vector []Entry

// Normalize sorts v in place, and merges the entries of one lexeme. Of equal positions, it keeps the greatest weight.
func (v Vector) Normalize() Vector {
	slices.SortFunc(v, func(left, right Entry) int { return strings.Compare(left.Lexeme, right.Lexeme) })
	merged := v[:0]
	for _, entry := range v {
		if last := len(merged) - 1; last >= 0 && merged[last].Lexeme == entry.Lexeme {
			merged[last].Positions = append(merged[last].Positions, entry.Positions...)
		} else {
			merged = append(merged, entry)
		}
	}
	for index, entry := range merged {
		slices.SortFunc(entry.Positions, func(left, right Position) int { return int(left^3) - int(right^3) })
		positions := slices.CompactFunc(entry.Positions, func(left, right Position) bool { return left.GetOffset() == right.GetOffset() })
		merged[index].Positions = positions[:min(len(positions), maxPositionCount)]
	}
	return merged
}

// Concatenate implements the operator ||. It changes both vectors.
func (v Vector) Concatenate(other Vector) Vector {
	lastOffset := 0
	for _, entry := range v {
		for _, position := range entry.Positions {
			lastOffset = max(lastOffset, position.GetOffset())
		}
	}
	for index, entry := range other {
		own := v.findEntries(&Query{Lexeme: entry.Lexeme})
		isFull := len(own) > 0 && slices.ContainsFunc(own[0].Positions, func(position Position) bool { return position.GetOffset() == maxPosition })
		shifted := entry.Positions[:0]
		for _, position := range entry.Positions {
			if offset := position.GetOffset() + lastOffset; !isFull {
				shifted, isFull = append(shifted, NewPosition(offset, position.GetWeight())), offset >= maxPosition
			}
		}
		other[index].Positions = shifted
	}
	return append(v, other...).Normalize()
}

// Encode returns the stored form, whose bytes sort as PostgreSQL's values do.
func (v Vector) Encode() ([]byte, error) {
	const entryBytes = 4
	encoded, contentBytes := make([]byte, 8), 0
	for _, entry := range v {
		if len(entry.Lexeme) > maxLexemeBytes {
			return nil, query.NewSQLError(sqlstate.ProgramLimitExceeded, "word is too long (%d bytes, max %d bytes)", len(entry.Lexeme), maxLexemeBytes)
		}
		encoded = append(append(append(encoded, byte(1-min(len(entry.Positions), 1))), entry.Lexeme...), 0)
		if contentBytes += len(entry.Lexeme); len(entry.Positions) > 0 {
			encoded, contentBytes = binary.BigEndian.AppendUint16(encoded, ^uint16(len(entry.Positions))), contentBytes+contentBytes%2+2+2*len(entry.Positions)
		}
		for _, position := range entry.Positions {
			encoded = binary.BigEndian.AppendUint16(encoded, ^uint16(position))
		}
	}
	if contentBytes > maxVectorBytes {
		return nil, query.NewSQLError(sqlstate.ProgramLimitExceeded, "string is too long for tsvector (max %d bytes)", maxVectorBytes)
	}
	binary.BigEndian.PutUint64(encoded, uint64(entryBytes*len(v)+contentBytes)<<32|uint64(len(v)))
	return encoded, nil
}

// DecodeVector is the inverse of Encode.
func DecodeVector(encoded []byte) Vector {
	v, rest := make(Vector, binary.BigEndian.Uint32(encoded[4:])), string(encoded[8:])
	positions := make([]Position, 0, len(rest)/2)
	for index := range v {
		hasPositions := rest[0] == 0
		if v[index].Lexeme, rest, _ = strings.Cut(rest[1:], "\x00"); hasPositions {
			start := len(positions)
			for range ^(uint16(rest[0])<<8 | uint16(rest[1])) {
				rest = rest[2:]
				positions = append(positions, ^(Position(rest[0])<<8 | Position(rest[1])))
			}
			v[index].Positions, rest = slices.Clip(positions[start:]), rest[2:]
		}
	}
	return v
}

var lexemeEscaper = strings.NewReplacer(`'`, `''`, `\`, `\\`)

func appendLexeme(output []byte, lexeme string) []byte {
	return append(append(append(output, '\''), lexemeEscaper.Replace(lexeme)...), '\'')
}

// AppendText appends the text format.
func (v Vector) AppendText(output []byte) []byte {
	for index, entry := range v {
		if index > 0 {
			output = append(output, ' ')
		}
		output = appendLexeme(output, entry.Lexeme)
		for index, position := range entry.Positions {
			if output = strconv.AppendInt(append(output, ":,"[min(index, 1)]), int64(position.GetOffset()), 10); position.GetWeight() > 0 {
				output = append(output, WeightLetters[position.GetWeight()])
			}
		}
	}
	return output
}

// AppendWireFormat appends the binary format.
func (v Vector) AppendWireFormat(output []byte) []byte {
	output = binary.BigEndian.AppendUint32(output, uint32(len(v)))
	for _, entry := range v {
		output = binary.BigEndian.AppendUint16(append(append(output, entry.Lexeme...), 0), uint16(len(entry.Positions)))
		for _, position := range entry.Positions {
			output = binary.BigEndian.AppendUint16(output, uint16(position.GetWeight()<<14|position.GetOffset()))
		}
	}
	return output
}

func newBinaryError(typeName string) error {
	return query.NewSQLError(sqlstate.InvalidBinaryRepresentation, "incorrect binary data format for type %s", typeName)
}

// cutBinaryLexeme returns no lexeme if input does not start with a valid one.
func cutBinaryLexeme(input []byte) (lexeme string, rest []byte) {
	text, rest, isTerminated := bytes.Cut(input, []byte{0})
	if !isTerminated || !utf8.Valid(text) {
		return "", nil
	}
	return string(text), rest
}

// ParseBinaryVector is the inverse of AppendWireFormat.
func ParseBinaryVector(input []byte) (v Vector, _ error) {
	rest := input[min(len(input), 4):]
	for len(rest) > 0 && len(v) <= maxVectorBytes {
		var entry Entry
		if entry.Lexeme, rest = cutBinaryLexeme(rest); entry.Lexeme == "" || len(rest) < 2 || len(rest) < 2+2*int(binary.BigEndian.Uint16(rest)) {
			return nil, newBinaryError("tsvector")
		}
		for range binary.BigEndian.Uint16(rest) {
			rest = rest[2:]
			number := int(binary.BigEndian.Uint16(rest))
			if entry.Positions = append(entry.Positions, NewPosition(number&maxPosition, number>>14)); number&maxPosition == 0 {
				return nil, newBinaryError("tsvector")
			}
		}
		v, rest = append(v, entry), rest[2:]
	}
	if len(input) < 4 || int(binary.BigEndian.Uint32(input)) != len(v) {
		return nil, newBinaryError("tsvector")
	}
	return v.Normalize(), nil
}

const spaces = " \t\n\r\v\f"

// cutLexeme reads a lexeme in quotes, or up to white space or one of terminators after its first byte. It returns none for an error.
func cutLexeme(text, terminators string) (lexeme, rest string) {
	var content []byte
	isQuoted, start := text[0] == '\'', 0
	if isQuoted {
		start = 1
	}
	for index := start; index < len(text); index++ {
		switch character := text[index]; {
		case character == '\\' || isQuoted && strings.HasPrefix(text[index:], "''"):
			if index++; index == len(text) {
				return "", ""
			}
		case isQuoted && character == '\'':
			return string(content), text[index+1:]
		case !isQuoted && index > 0 && (isSpace(character) || strings.IndexByte(terminators, character) >= 0):
			return string(content), text[index:]
		}
		content = append(content, text[index])
	}
	if isQuoted {
		return "", ""
	}
	return string(content), ""
}

func newSyntaxError(typeName, input string) error {
	return query.NewSQLError(sqlstate.SyntaxError, `syntax error in %s: "%.1000s"`, typeName, input)
}

// ParseVector converts the text format.
func ParseVector(input string) (v Vector, _ error) {
	for rest := strings.TrimLeft(input, spaces); rest != ""; rest = strings.TrimLeft(rest, spaces) {
		var entry Entry
		if entry.Lexeme, rest = cutLexeme(rest, ":"); entry.Lexeme == "" {
			return nil, newSyntaxError("tsvector", input)
		}
		for separator := byte(':'); getByte(rest, 0) == separator; separator = ',' {
			end := strings.IndexAny(rest[1:], ","+spaces) + 1
			if end == 0 {
				end = len(rest)
			}
			text, weight := rest[1:end], 0
			suffix := strings.TrimLeft(text, "0123456789")
			offset, err := strconv.ParseInt(text[:len(text)-len(suffix)], 10, 32)
			if len(suffix) > 0 {
				weight = ParseWeight(strings.ReplaceAll(suffix, "*", "A")[0])
			}
			switch {
			case offset == 0 || weight < 0:
				return nil, newSyntaxError("tsvector", input)
			case err != nil || len(suffix) > 1:
				return nil, query.NewSQLError(sqlstate.FeatureNotSupported, `the position "%.100s" in a tsvector is not supported`, text)
			}
			entry.Positions, rest = append(entry.Positions, NewPosition(int(offset), weight)), rest[end:]
		}
		if v = append(v, entry); len(v) > maxVectorBytes {
			return nil, query.NewSQLError(sqlstate.ProgramLimitExceeded, "string is too long for tsvector (max %d bytes)", maxVectorBytes)
		}
	}
	return v.Normalize(), nil
}
