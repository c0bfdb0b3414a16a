package types

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

var arrayCodec = &codec{parseText: parseArrayText, parseBinary: parseArrayBinary, appendText: appendArrayText, appendBinary: appendArrayBinary}

// vectorCodec serves int2vector and oidvector: arrays that start at 0, written as numbers between spaces.
var vectorCodec = &codec{
	parseBinary: parseArrayBinary,
	appendBinary: func(c *Context, t *Type, output []byte, value Value) ([]byte, error) {
		if array := DecodeArray(value); array.dimensionCount == 0 { // Unlike an array, an empty vector has a dimension.
			value = query.NewTextBytes((&Array{dimensionCount: 1}).AppendEncoded(nil))
		}
		return appendArrayBinary(c, t, output, value)
	},
	parseText: func(c *Context, t *Type, input []byte) (_ Value, err error) {
		words := bytes.Fields(input)
		elements := make([]Value, len(words))
		for index, word := range words {
			if elements[index], err = t.Element.codec.parseText(c, t.Element, word); err != nil {
				return Value{}, err
			}
		}
		return NewVector(elements), nil
	},
	appendText: func(_ *Context, _ *Type, output []byte, value Value) ([]byte, error) {
		array := DecodeArray(value)
		for index, element := range array.IterateElements() {
			if index > 0 {
				output = append(output, ' ')
			}
			output = strconv.AppendInt(output, element.Integer(), 10)
		}
		return output, nil
	},
}

// NewVector returns a value of type int2vector or oidvector.
func NewVector(elements []Value) Value {
	array := DecodeArray(NewArray(Int2, elements))
	array.dimensions[0].Lower = 0
	return query.NewTextBytes(array.AppendEncoded(nil))
}

// AppendBounds appends the result of array_dims.
func (a *Array) AppendBounds(output []byte) []byte {
	for _, dimension := range a.Dimensions() {
		output = fmt.Appendf(output, "[%d:%d]", dimension.Lower, dimension.Lower+dimension.Length-1)
	}
	return output
}

// CountBoundaries returns how many nested arrays start at the element with the given index.
func (a *Array) CountBoundaries(index int) (count int) {
	for size := 1; count < a.dimensionCount; count++ {
		if size *= int(a.dimensions[a.dimensionCount-1-count].Length); index%size != 0 {
			break
		}
	}
	return count
}

func appendArrayText(c *Context, t *Type, output []byte, value Value) (_ []byte, err error) {
	const openers, closers = "{{{{{{", "}}}}}}"
	array := DecodeArray(value)
	if array.dimensionCount == 0 {
		return append(output, "{}"...), nil
	}
	if slices.ContainsFunc(array.Dimensions(), func(dimension Dimension) bool { return dimension.Lower != 1 }) {
		output = append(array.AppendBounds(output), '=')
	}
	for index, element := range array.IterateElements() {
		count := array.CountBoundaries(index)
		if index > 0 {
			output = append(append(output, closers[:count]...), ',')
		}
		if output = append(output, openers[:count]...); element.Kind() == query.KindNull {
			output = append(output, "NULL"...)
			continue
		}
		start := len(output)
		if output, err = t.Element.AppendText(c, output, element); err != nil {
			return output, err
		}
		if text := output[start:]; len(text) == 0 || bytes.EqualFold(text, []byte("NULL")) || bytes.ContainsAny(text, "\"\\{}, \t\n\r\v\f") {
			output = quoteTail(output, start, false)
		}
		if err := c.CheckOutput(output); err != nil {
			return output, err
		}
	}
	return append(output, closers[:array.dimensionCount]...), nil
}

// quoteTail puts output[start:] in double quotes. It escapes a quote or backslash with a backslash, or by doubling it.
func quoteTail(output []byte, start int, doublesCharacter bool) []byte {
	end := len(output)
	output = append(output, '"')
	for _, character := range output[start:end] {
		if character == '\\' || character == '"' && doublesCharacter {
			output = append(output, character)
		} else if character == '"' {
			output = append(output, '\\')
		}
		output = append(output, character)
	}
	return append(append(output[:start], output[end:]...), '"')
}

// arrayParser reads the text format of an array.
type arrayParser struct {
	context     *Context
	elementType *Type
	input, rest []byte
	elements    []byte
	buffer      []byte
	// dimensions has the lengths that are known, and -1 for the others.
	dimensions []Dimension
	// isRankKnown is set once dimensions can no longer grow.
	isRankKnown bool
}

func (p *arrayParser) newError(detail string) error {
	return query.NewSQLError(sqlstate.InvalidTextRepresentation, `malformed array literal: "%s"`, abbreviateInput(p.input)).WithDetail("%s", detail)
}

// accept skips white space, and consumes character if that is next.
func (p *arrayParser) accept(character byte) bool {
	for len(p.rest) > 0 && isSpace(p.rest[0]) {
		p.rest = p.rest[1:]
	}
	if len(p.rest) == 0 || p.rest[0] != character {
		return false
	}
	p.rest = p.rest[1:]
	return true
}

func parseArrayText(c *Context, t *Type, input []byte) (Value, error) {
	p := arrayParser{context: c, elementType: t.Element.GetBase(), input: input, rest: input}
	if err := p.parseBounds(); err != nil {
		return Value{}, err
	}
	if !p.accept('{') {
		return Value{}, p.newError(`Array value must start with "{" or dimension information.`)
	}
	if err := p.parseLevel(0); err != nil {
		return Value{}, err
	}
	if len(trimSpace(p.rest)) > 0 {
		return Value{}, p.newError("Junk after closing right brace.")
	}
	array := Array{Collation: t.Element.Collation, Elements: p.elements}
	if err := array.SetDimensions(p.dimensions...); err != nil {
		return Value{}, err
	}
	return array.Encode()
}

func (p *arrayParser) parseBounds() error {
	for p.accept('[') {
		bounds, rest, _ := bytes.Cut(p.rest, []byte("]"))
		lowerText, upperText, hasLower := bytes.Cut(bounds, []byte(":"))
		if !hasLower {
			lowerText, upperText = []byte("1"), lowerText
		}
		lower, lowerError := strconv.ParseInt(string(lowerText), 10, 64)
		upper, upperError := strconv.ParseInt(string(upperText), 10, 64)
		switch {
		case len(p.dimensions) == MaxDimensionCount:
			return newDimensionCountError()
		case lowerError != nil || upperError != nil:
			return p.newError(`"[" must introduce explicitly-specified array dimensions.`)
		case !Int4.FitsInteger(lower) || !Int4.FitsInteger(upper) || upper == math.MaxInt32 || upper-lower >= math.MaxInt32:
			return query.NewSQLError(sqlstate.ProgramLimitExceeded, "array bound is out of integer range")
		case upper < lower:
			return query.NewSQLError(sqlstate.ArraySubscriptError, "upper bound cannot be less than lower bound")
		}
		p.dimensions, p.isRankKnown, p.rest = append(p.dimensions, Dimension{Length: int32(upper - lower + 1), Lower: int32(lower)}), true, rest
	}
	if p.isRankKnown && !p.accept('=') {
		return p.newError(`Missing "=" after array dimensions.`)
	}
	return nil
}

// parseLevel reads up to the brace that closes the one just read.
func (p *arrayParser) parseLevel(level int) (err error) {
	const mismatch = "Multidimensional arrays must have sub-arrays with matching dimensions."
	switch {
	case level == MaxDimensionCount:
		return newDimensionCountError()
	case level < len(p.dimensions):
	case p.isRankKnown:
		return p.newError(mismatch)
	default:
		p.dimensions = append(p.dimensions, Dimension{Length: -1, Lower: 1})
	}
	var length int32
	for ; !p.accept('}'); length++ {
		switch {
		case length > 0 && !p.accept(','):
			return p.newError("Unexpected array element or end of input.")
		case p.accept('{'):
			err = p.parseLevel(level + 1)
		case level+1 != len(p.dimensions):
			err = p.newError(mismatch)
		default:
			p.isRankKnown, err = true, p.parseElement()
		}
		if err != nil {
			return err
		}
	}
	if expected := &p.dimensions[level].Length; *expected < 0 {
		*expected = length
	} else if *expected != length {
		return p.newError(mismatch)
	}
	return nil
}

func (p *arrayParser) parseElement() (err error) {
	isQuoted := p.accept('"')
	// The first protectedCount bytes of text end with a quoted or escaped one, so they keep their white space.
	text, protectedCount, index := p.buffer[:0], 0, 0
	for ; ; index++ {
		if index >= len(p.rest) || p.rest[index] == '\\' && index+1 == len(p.rest) {
			return p.newError("Unexpected end of input.")
		}
		character := p.rest[index]
		if character == '\\' {
			index++
			text, protectedCount = append(text, p.rest[index]), len(text)+1
		} else if character == '"' || !isQuoted && (character == ',' || character == '{' || character == '}') {
			break
		} else {
			text = append(text, character)
		}
	}
	if p.buffer, p.rest = text, p.rest[index:]; isQuoted {
		p.rest = p.rest[1:]
	}
	for !isQuoted && len(text) > protectedCount && isSpace(text[len(text)-1]) {
		text = text[:len(text)-1]
	}
	var element Value
	switch isBare := !isQuoted && protectedCount == 0; {
	case isBare && len(text) == 0, !isQuoted && (p.rest[0] == '"' || p.rest[0] == '{'):
		return p.newError(fmt.Sprintf(`Unexpected "%c" character.`, p.rest[0]))
	case isQuoted && len(p.rest) > 0 && p.rest[0] != ',' && p.rest[0] != '}' && !isSpace(p.rest[0]):
		return p.newError("Incorrectly quoted array element.")
	case !isBare || !bytes.EqualFold(text, []byte("NULL")):
		element, err = p.elementType.codec.parseText(p.context, p.elementType.GetBase(), text)
	}
	if err == nil {
		element, err = p.context.ConvertToDomain(p.elementType, element)
	}
	p.elements = AppendPacked(p.elements, element)
	return cmp.Or(err, CheckSize(len(p.elements)))
}
