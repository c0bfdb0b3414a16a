package types

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

var (
	rangeCodec      = &codec{parseText: parseRangeText, parseBinary: parseRangeBinary, appendText: appendRangeText, appendBinary: appendRangeBinary}
	multirangeCodec = &codec{
		parseText: parseMultirangeText, parseBinary: parseMultirangeBinary, appendText: appendMultirangeText, appendBinary: appendMultirangeBinary,
	}
)

// The flags that start the binary format of a range.
const (
	rangeIsEmpty = 1 << iota
	rangeIncludesLower
	rangeIncludesUpper
	rangeLacksLower
	rangeLacksUpper
)

const emptyRangeText = "empty"

func newMalformedRangeError(kindName string, input []byte) error {
	return query.NewSQLError(sqlstate.InvalidTextRepresentation, `malformed %s literal: "%s"`, kindName, abbreviateInput(input))
}

// rangeLiteral is the text format of a range with unconverted bounds, of which an absent one is nil.
type rangeLiteral struct {
	isEmpty     bool
	texts       [2][]byte
	isInclusive [2]bool
}

// cutRangeLiteral reads the range that starts input.
func cutRangeLiteral(input []byte) (literal rangeLiteral, rest []byte, isValid bool) {
	if len(input) >= len(emptyRangeText) && bytes.EqualFold(input[:len(emptyRangeText)], []byte(emptyRangeText)) {
		return rangeLiteral{isEmpty: true}, input[len(emptyRangeText):], true
	}
	if len(input) == 0 || input[0] != '[' && input[0] != '(' {
		return literal, nil, false
	}
	rest = input
	for index := range literal.texts {
		bound := rest[1:]
		if literal.texts[index], rest = cutQuotedField(bound, ",)]"); len(rest) == 0 || (rest[0] == ',') != (index == 0) {
			return literal, nil, false
		}
		if len(rest) < len(bound) && literal.texts[index] == nil {
			literal.texts[index] = []byte{}
		}
	}
	literal.isInclusive = [2]bool{input[0] == '[', rest[0] == ']'}
	return literal, rest[1:], true
}

func (literal rangeLiteral) convert(c *Context, t *Type) (_ []Range, err error) {
	if literal.isEmpty {
		return nil, nil
	}
	var bounds [2]Bound
	for index, text := range literal.texts {
		if bounds[index].IsInclusive = literal.isInclusive[index]; text != nil {
			if bounds[index].Value, err = t.Subtype.ParseText(c, text); err != nil {
				return nil, err
			}
		}
	}
	return t.NewRange(bounds[0], bounds[1])
}

func parseRangeText(c *Context, t *Type, input []byte) (Value, error) {
	literal, rest, isValid := cutRangeLiteral(trimSpace(input))
	if !isValid || len(rest) > 0 {
		return Value{}, newMalformedRangeError("range", input)
	}
	ranges, err := literal.convert(c, t)
	if err != nil {
		return Value{}, err
	}
	return t.EncodeRanges(ranges)
}

func parseMultirangeText(c *Context, t *Type, input []byte) (Value, error) {
	var ranges []Range
	rest, separator := trimSpace(input), byte('{')
	if len(rest) > 0 && rest[0] == separator && string(trimSpace(rest[1:])) == "}" {
		return t.EncodeRanges(nil)
	}
	for ; separator == '{' || string(rest) != "}"; separator = ',' {
		if len(rest) == 0 || rest[0] != separator {
			return Value{}, newMalformedRangeError("multirange", input)
		}
		literal, next, isValid := cutRangeLiteral(trimSpace(rest[1:]))
		if !isValid {
			return Value{}, newMalformedRangeError("multirange", input)
		}
		converted, err := literal.convert(c, t.Range)
		if err = cmp.Or(err, checkItemCount(t, len(ranges)+1)); err != nil {
			return Value{}, err
		}
		ranges, rest = append(ranges, converted...), trimSpace(next)
	}
	return t.EncodeRanges(t.GetSubtype().Collation.MergeRanges(ranges))
}

func appendRangeText(c *Context, t *Type, output []byte, value Value) (_ []byte, err error) {
	ranges := t.DecodeRanges(nil, value)
	if len(ranges) == 0 {
		return append(output, emptyRangeText...), nil
	}
	lower, upper := ranges[0].Lower, ranges[0].Upper
	output = append(output, "(["[NewBool(lower.IsInclusive).Integer()])
	for index, bound := range [...]Bound{lower, upper} {
		if start := len(output); !bound.IsInfinite() {
			if output, err = t.Subtype.AppendText(c, output, bound.Value); err != nil {
				return output, err
			}
			if bytes.IndexByte(output[start:], ' ') >= 0 { // No subtype has another character that needs quotes.
				output = quoteTail(output, start, true)
			}
		}
		if index == 0 {
			output = append(output, ',')
		}
	}
	return append(output, ")]"[NewBool(upper.IsInclusive).Integer()]), nil
}

func appendMultirangeText(c *Context, t *Type, output []byte, value Value) (_ []byte, err error) {
	output = append(output, '{')
	array := DecodeArray(value)
	for index, element := range array.IterateElements() {
		if index > 0 {
			output = append(output, ',')
		}
		if output, err = appendRangeText(c, t.Range, output, element); err == nil {
			err = c.CheckOutput(output)
		}
		if err != nil {
			return output, err
		}
	}
	return append(output, '}'), nil
}

func parseRangeBinary(c *Context, t *Type, input []byte) (_ Value, err error) {
	if len(input) == 0 {
		return Value{}, newBinaryError(t)
	}
	flags, reader := input[0], binaryReader{rest: input[1:]}
	var bounds [2]Bound
	for index := range bounds {
		if bounds[index].IsInclusive = flags&(rangeIncludesLower<<index) != 0; flags&(rangeIsEmpty|rangeLacksLower<<index) == 0 {
			if bounds[index].Value, err = reader.readValue(c, t.Subtype); err == nil && bounds[index].IsInfinite() {
				err = newBinaryError(t)
			}
			if err != nil {
				return Value{}, err
			}
		}
	}
	if len(reader.rest) > 0 {
		return Value{}, newBinaryError(t)
	}
	var ranges []Range
	if flags&rangeIsEmpty == 0 {
		if ranges, err = t.NewRange(bounds[0], bounds[1]); err != nil {
			return Value{}, err
		}
	}
	return t.EncodeRanges(ranges)
}

func appendRangeBinary(c *Context, t *Type, output []byte, value Value) (_ []byte, err error) {
	ranges, flagsIndex := t.DecodeRanges(nil, value), len(output)
	if len(ranges) == 0 {
		return append(output, rangeIsEmpty), nil
	}
	output = append(output, 0)
	for index, bound := range [...]Bound{ranges[0].Lower, ranges[0].Upper} {
		if bound.IsInclusive {
			output[flagsIndex] |= rangeIncludesLower << index
		}
		if bound.IsInfinite() {
			output[flagsIndex] |= rangeLacksLower << index
		} else if output, err = appendBinaryValue(c, t.Subtype, output, bound.Value); err != nil {
			return output, err
		}
	}
	return output, nil
}

func parseMultirangeBinary(c *Context, t *Type, input []byte) (Value, error) {
	reader := binaryReader{rest: input}
	var ranges []Range
	for range uint32(reader.readInt32()) {
		element, err := reader.readValue(c, t.Range)
		if err == nil && element.Kind() == query.KindNull {
			err = newBinaryError(t)
		}
		if err = cmp.Or(err, checkItemCount(t, len(ranges)+1)); err != nil {
			return Value{}, err
		}
		ranges = t.Range.DecodeRanges(ranges, element)
	}
	if reader.isMalformed || len(reader.rest) > 0 {
		return Value{}, newBinaryError(t)
	}
	return t.EncodeRanges(t.GetSubtype().Collation.MergeRanges(ranges))
}

func appendMultirangeBinary(c *Context, t *Type, output []byte, value Value) (_ []byte, err error) {
	array := DecodeArray(value)
	output = binary.BigEndian.AppendUint32(output, uint32(array.CountElements()))
	for _, element := range array.IterateElements() {
		if output, err = appendBinaryValue(c, t.Range, output, element); err != nil {
			return output, err
		}
	}
	return output, nil
}
