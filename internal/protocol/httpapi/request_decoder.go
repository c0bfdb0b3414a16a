package httpapi

import (
	"bytes"
	"encoding/base64"
	"slices"
	"strconv"
	"unicode/utf8"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

const (
	byteOrderMark   = "\uFEFF"
	bytesPerElement = 72 // A query.Statement, or a query.Value with its name twice.
)

var errInvalidUTF8 = query.NewError(query.ClassInvalid, "the request is not valid UTF-8")

// requestDecoder decodes the body of a data request. The grammar has a fixed depth, so the decoder
// does not recurse and refuses deeper nesting at its first byte. It reuses its slices.
type requestDecoder struct {
	jsonScanner
	statements []query.Statement
	// values and names hold the parameters of all statements.
	values      []query.Value
	names       []string
	sortedNames []string
}

// decodeBody returns at least one statement, or an error. It overwrites body, and the statements
// alias it. allowsSQLText permits a body that is not a JSON array; no SQL starts with '['.
func (d *requestDecoder) decodeBody(body []byte, allowsSQLText bool) ([]query.Statement, error) {
	d.reset()
	if !utf8.Valid(body) {
		return nil, errInvalidUTF8
	}
	d.input = body
	d.acceptText(byteOrderMark)
	switch {
	case d.acceptByte('['):
		for more := !d.acceptByte(']'); more; more = d.continueSequence(']') {
			d.decodeStatement()
		}
		if d.peekByte(); d.offset < len(body) {
			d.fail("unexpected text after the array of statements")
		}
	case d.offset == len(body):
	case allowsSQLText:
		if err := syntax.CheckComments(codec.AliasString(body)); err != nil {
			return nil, query.NewError(query.ClassInvalid, "%v", err)
		}
		d.statements = append(d.statements, query.Statement{SQL: codec.AliasString(body[d.offset:])})
	default:
		d.fail("expected a JSON array of statements; send SQL text with Content-Type: text/plain")
	}
	if d.err == nil && len(d.statements) == 0 {
		return nil, query.NewError(query.ClassInvalid, "the request has no statements")
	}
	return d.statements, d.err
}

// estimateDecodedBytes returns the memory that decodeBody may need beside body itself.
func estimateDecodedBytes(body []byte) int {
	return min(bytes.Count(body, []byte(",")), maxStatementCount+maxValueCount) * bytesPerElement
}

// reset drops every reference to the last body.
func (d *requestDecoder) reset() {
	clear(d.statements)
	clear(d.values)
	clear(d.names)
	d.jsonScanner, d.statements, d.values, d.names = jsonScanner{}, d.statements[:0], d.values[:0], d.names[:0]
}

func (d *requestDecoder) checkCount(count, limit int, noun string) {
	if count > limit && d.err == nil {
		d.err = query.NewError(query.ClassLimit, "the request has more than %d %s", limit, noun)
		d.offset = len(d.input)
	}
}

func (d *requestDecoder) decodeStatement() {
	valueStart, nameStart := len(d.values), len(d.names)
	isArray := d.acceptByte('[')
	sql := codec.AliasString(d.readString())
	for isArray && d.continueSequence(']') {
		if len(d.values) == valueStart && d.acceptByte('{') {
			d.decodeNamedValues()
			d.requireByte(']')
			break
		}
		d.appendValue()
	}
	d.statements = append(d.statements, query.Statement{
		SQL: sql, Parameters: slices.Clip(d.values[valueStart:]), Names: slices.Clip(d.names[nameStart:]),
	})
	d.checkCount(len(d.statements), maxStatementCount, "statements")
}

func (d *requestDecoder) decodeNamedValues() {
	nameStart := len(d.names)
	for more := !d.acceptByte('}'); more; more = d.continueSequence('}') {
		d.names = append(d.names, codec.AliasString(d.readString()))
		d.requireByte(':')
		d.appendValue()
	}
	d.sortedNames = append(d.sortedNames[:0], d.names[nameStart:]...)
	slices.Sort(d.sortedNames)
	for index := 1; index < len(d.sortedNames) && d.err == nil; index++ {
		if d.sortedNames[index] == d.sortedNames[index-1] {
			d.fail("the parameter name %.100q occurs twice", d.sortedNames[index])
		}
	}
	clear(d.sortedNames)
}

func (d *requestDecoder) appendValue() {
	d.values = append(d.values, d.decodeValue())
	d.checkCount(len(d.values), maxValueCount, "parameter values")
}

func (d *requestDecoder) decodeValue() query.Value {
	switch next := d.peekByte(); {
	case next == '"':
		return query.NewTextBytes(d.readString())
	case next == '-' || isDigit(next):
		return d.decodeNumber()
	case d.acceptText("["):
		if d.peekByte() == '"' {
			return d.decodeTaggedBytes()
		}
		return d.decodeByteArray()
	case d.acceptText("true"):
		return query.NewInteger(1)
	case d.acceptText("false"):
		return query.NewInteger(0)
	case !d.acceptText("null"):
		d.fail("expected a parameter value: null, a boolean, a number, a string or a byte array")
	}
	return query.Value{}
}

func (d *requestDecoder) decodeNumber() query.Value {
	text, isInteger := d.readNumber()
	if isInteger {
		if integer, err := strconv.ParseInt(text, 10, 64); err == nil {
			return query.NewInteger(integer)
		}
	}
	number, _ := strconv.ParseFloat(text, 64) // Overflow yields an infinity, as in SQLite.
	// JavaScript and Go write the float 1e20 without an exponent. Any other integer beyond int64
	// would lose digits.
	if isInteger && strconv.FormatFloat(number, 'f', -1, 64) != text {
		d.fail("the integer %.40s does not fit in 64 bits; send it as a string or with an exponent", text)
	}
	return query.NewReal(number)
}

// decodeByteArray decodes the rest of [202, 254] in place.
func (d *requestDecoder) decodeByteArray() query.Value {
	blob := d.input[d.offset:d.offset]
	for more := !d.acceptByte(']'); more; more = d.continueSequence(']') {
		text, _ := d.readNumber()
		element, err := strconv.ParseUint(text, 10, 8)
		if err != nil {
			d.fail("the byte array element %.40s is not an integer from 0 to 255", text)
			break
		}
		blob = append(blob, byte(element))
	}
	return query.NewBlob(blob)
}

// decodeTaggedBytes decodes the rest of ["blob", "yv4="] or ["text", "yv4="] in place.
func (d *requestDecoder) decodeTaggedBytes() query.Value {
	destination := d.input[d.offset:] // The tag keeps this at least 8 bytes behind the base64 text.
	tag := codec.AliasString(d.readString())
	isBlob, isText := tag == "blob", tag == "text"
	if !isBlob && !isText {
		d.fail(`an array parameter is a byte array, ["blob", BASE64] or ["text", BASE64]`)
	}
	d.requireByte(',')
	length, err := base64.StdEncoding.Decode(destination, d.readString())
	if err != nil {
		d.fail("%v", err)
	}
	d.requireByte(']')
	if isText {
		return query.NewTextBytes(destination[:length])
	}
	return query.NewBlob(destination[:length])
}
