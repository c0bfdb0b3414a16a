package httpapi

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/go-faster/jx"

	"quorate/internal/platform/codec"
	"quorate/internal/protocol/jsontext"
	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

const (
	byteOrderMark   = "\uFEFF"
	bytesPerElement = 72 // A query.Statement, or a query.Value with its name twice.
)

var (
	errInvalidUTF8   = query.NewError(query.ClassInvalid, "the request is not valid UTF-8")
	errMissingString = errors.New("expected a string")
	errInvalidArray  = errors.New(`an array parameter is a byte array, ["blob", BASE64] or ["text", BASE64]`)
)

// requestDecoder decodes the body of a data request. The grammar has a fixed depth, so the decoder
// does not recurse and refuses deeper nesting at its first byte. It reuses its slices.
type requestDecoder struct {
	json jx.Decoder
	// decoded overwrites the start of the body with its strings and blobs. None is longer than its JSON text, so
	// decoded never reaches what json has yet to read.
	decoded []byte
	// isPostgres says that SQLite's rules for comments do not apply.
	isPostgres bool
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
	content := bytes.TrimPrefix(body, []byte(byteOrderMark))
	switch trimmed := bytes.TrimLeft(content, " \t\r\n"); {
	case len(trimmed) == 0:
	case trimmed[0] == '[':
		if err := d.decodeStatements(content); err != nil {
			return nil, err
		}
	case allowsSQLText:
		if err := syntax.CheckComments(codec.AliasString(body)); err != nil && !d.isPostgres {
			return nil, query.NewError(query.ClassInvalid, "%v", err)
		}
		d.statements = append(d.statements, query.Statement{SQL: codec.AliasString(trimmed)})
	default:
		return nil, query.NewError(query.ClassInvalid, "request body: expected a JSON array of statements; send SQL text with Content-Type: text/plain")
	}
	if len(d.statements) == 0 {
		return nil, query.NewError(query.ClassInvalid, "the request has no statements")
	}
	return d.statements, nil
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
	d.json, d.decoded, d.statements, d.values, d.names = jx.Decoder{}, nil, d.statements[:0], d.values[:0], d.names[:0]
}

func checkCount(count, limit int, noun string) error {
	if count > limit {
		return query.NewError(query.ClassLimit, "the request has more than %d %s", limit, noun)
	}
	return nil
}

func (d *requestDecoder) decodeStatements(content []byte) error {
	if unit := jsontext.ReplaceUnpairedSurrogates(content); unit != 0 {
		return query.NewError(query.ClassInvalid, `request body: the surrogate \u%04x has no partner`, unit)
	}
	d.json.ResetBytes(content)
	d.decoded = content[:0]
	err := d.decodeArray(func(int) error { return d.decodeStatement() })
	switch {
	case query.GetClass(err) == query.ClassLimit:
		return err
	case err != nil:
		return query.NewError(query.ClassInvalid, "request body, statement %d: %v", len(d.statements)+1, err)
	case d.json.Next() != jx.Invalid || !errors.Is(d.json.Skip(), io.EOF):
		return query.NewError(query.ClassInvalid, "request body: unexpected text after the array of statements")
	}
	return nil
}

func (d *requestDecoder) decodeArray(decodeElement func(index int) error) error {
	elements, err := d.json.ArrIter()
	for index := 0; err == nil && elements.Next(); index++ {
		err = decodeElement(index)
	}
	if err != nil {
		return err
	}
	return elements.Err()
}

// takeDecoded makes extended, an extension of d.decoded, the new one and returns the added bytes.
func (d *requestDecoder) takeDecoded(extended []byte) []byte {
	added := extended[len(d.decoded):]
	d.decoded = extended
	return slices.Clip(added)
}

func (d *requestDecoder) decodeString() ([]byte, error) {
	if d.json.Next() != jx.String {
		return nil, errMissingString
	}
	extended, err := d.json.StrAppend(d.decoded)
	if err != nil {
		return nil, fmt.Errorf("a string is unterminated, or has an invalid escape or an unescaped control character: %w", err)
	}
	return d.takeDecoded(extended), nil
}

func (d *requestDecoder) decodeStatement() (err error) {
	valueStart, nameStart, hasNames := len(d.values), len(d.names), false
	var sql []byte
	if d.json.Next() != jx.Array {
		sql, err = d.decodeString()
	} else {
		err = d.decodeArray(func(index int) (err error) {
			switch {
			case index == 0:
				sql, err = d.decodeString()
				return err
			case hasNames:
				return errors.New("expected ']' after the named parameters")
			case index == 1 && d.json.Next() == jx.Object:
				hasNames = true
				return d.decodeNamedValues()
			}
			return d.appendValue()
		})
	}
	if err != nil || sql == nil {
		return cmp.Or(err, errMissingString)
	}
	d.statements = append(d.statements, query.Statement{
		SQL: codec.AliasString(sql), Parameters: slices.Clip(d.values[valueStart:]), Names: slices.Clip(d.names[nameStart:]),
	})
	return checkCount(len(d.statements), maxStatementCount, "statements")
}

func (d *requestDecoder) decodeNamedValues() error {
	nameStart := len(d.names)
	members, err := d.json.ObjIter()
	for err == nil && members.Next() {
		d.names = append(d.names, codec.AliasString(d.takeDecoded(append(d.decoded, members.Key()...))))
		err = d.appendValue()
	}
	if err = cmp.Or(err, members.Err()); err != nil {
		return err
	}
	d.sortedNames = append(d.sortedNames[:0], d.names[nameStart:]...)
	defer clear(d.sortedNames)
	slices.Sort(d.sortedNames)
	for index := 1; index < len(d.sortedNames); index++ {
		if d.sortedNames[index] == d.sortedNames[index-1] {
			return fmt.Errorf("the parameter name %.100q occurs twice", d.sortedNames[index])
		}
	}
	return nil
}

func (d *requestDecoder) appendValue() error {
	value, err := d.decodeValue()
	if err != nil {
		return err
	}
	d.values = append(d.values, value)
	return checkCount(len(d.values), maxValueCount, "parameter values")
}

func (d *requestDecoder) decodeValue() (query.Value, error) {
	switch d.json.Next() {
	case jx.String:
		text, err := d.decodeString()
		return query.NewTextBytes(text), err
	case jx.Number:
		return d.decodeNumber()
	case jx.Array:
		return d.decodeBytes()
	case jx.Bool:
		isTrue, err := d.json.Bool()
		if isTrue {
			return query.NewInteger(1), err
		}
		return query.NewInteger(0), err
	case jx.Null:
		return query.Value{}, d.json.Null()
	}
	return query.Value{}, errors.New("expected a parameter value: null, a boolean, a number, a string or a byte array")
}

// readNumber returns the next number as it is written.
func (d *requestDecoder) readNumber() (string, error) {
	if d.json.Next() != jx.Number {
		return "", errors.New("expected a digit")
	}
	text, err := d.json.Raw()
	return codec.AliasString(text), err
}

func (d *requestDecoder) decodeNumber() (query.Value, error) {
	text, err := d.readNumber()
	if err != nil {
		return query.Value{}, err
	}
	isInteger := !strings.ContainsFunc(text, func(character rune) bool { return character == '.' || character > '9' })
	if isInteger {
		if integer, err := strconv.ParseInt(text, 10, 64); err == nil {
			return query.NewInteger(integer), nil
		}
	}
	number, _ := strconv.ParseFloat(text, 64) // Overflow yields an infinity, as in SQLite.
	// JavaScript and Go write the float 1e20 without an exponent. Any other integer beyond int64
	// would lose digits.
	if isInteger && strconv.FormatFloat(number, 'f', -1, 64) != text {
		return query.Value{}, fmt.Errorf("the integer %.40s does not fit in 64 bits; send it as a string or with an exponent", text)
	}
	return query.NewReal(number), nil
}

// decodeBytes decodes [202, 254], ["blob", "yv4="] or ["text", "yv4="].
func (d *requestDecoder) decodeBytes() (query.Value, error) {
	start, elementCount, tag := len(d.decoded), 0, ""
	err := d.decodeArray(func(index int) (err error) {
		elementCount++
		switch {
		case index == 0 && d.json.Next() == jx.String:
			tag, err = d.json.Str()
			if err == nil && tag != "blob" && tag != "text" {
				return errInvalidArray
			}
			return err
		case tag == "":
			return d.appendByte()
		case index > 1:
			return errInvalidArray
		}
		encoded, err := d.json.StrBytes()
		if err == nil { // The tag keeps the destination at least 8 bytes behind the base64 text.
			d.decoded, err = base64.StdEncoding.AppendDecode(d.decoded, encoded)
		}
		return err
	})
	content := slices.Clip(d.decoded[start:])
	switch {
	case err != nil || tag != "" && elementCount != 2:
		return query.Value{}, cmp.Or(err, errInvalidArray)
	case tag == "text":
		return query.NewTextBytes(content), nil
	}
	return query.NewBlob(content), nil
}

func (d *requestDecoder) appendByte() error {
	text, err := d.readNumber()
	if err != nil {
		return err
	}
	element, err := strconv.ParseUint(text, 10, 8)
	if err != nil {
		return fmt.Errorf("the byte array element %.40s is not an integer from 0 to 255", text)
	}
	d.decoded = append(d.decoded, byte(element))
	return nil
}
