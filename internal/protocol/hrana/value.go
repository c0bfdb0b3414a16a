package hrana

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"unicode/utf8"

	"github.com/go-faster/jx"

	"quorate/internal/platform/codec"
	"quorate/internal/protocol/jsontext"
	"quorate/internal/query"
)

// valueFields holds the fields of a value, which can arrive in any order.
type valueFields struct {
	kind string
	// content is the field value, or the field base64. contentType is its JSON type.
	content     []byte
	contentType jx.Type
	isBase64    bool
}

func (d *decoder) appendValue() error {
	var fields valueFields
	err := d.decodeObject(func(key string) (err error) {
		switch key {
		case "type":
			fields.kind, err = d.decodeString()
		case "value", "base64":
			fields.isBase64, fields.contentType = key == "base64", d.json.Next()
			if fields.contentType == jx.String {
				fields.content, err = d.decodeBytes()
			} else {
				fields.content, err = d.json.Raw()
			}
		default:
			err = d.json.Skip()
		}
		return err
	})
	if err != nil {
		return err
	}
	value, err := fields.convertToValue()
	if err != nil {
		return err
	}
	d.values = append(d.values, value)
	return checkCount(len(d.values), maxValueCount, "parameter values")
}

func (f *valueFields) convertToValue() (query.Value, error) {
	isString, isNumber := f.contentType == jx.String, f.contentType == jx.Number
	switch {
	case f.kind == "null":
		return query.Value{}, nil
	case f.isBase64 != (f.kind == "blob"):
	case f.kind == "text" && isString:
		return query.NewTextBytes(f.content), nil
	case f.kind == "integer":
		if integer, err := strconv.ParseInt(codec.AliasString(f.content), 10, 64); err == nil {
			return query.NewInteger(integer), nil
		}
	case f.kind == "float" && isNumber:
		if number, err := strconv.ParseFloat(codec.AliasString(f.content), 64); err == nil || errors.Is(err, strconv.ErrRange) {
			return query.NewReal(number), nil // Overflow yields an infinity, as in SQLite.
		}
	case f.kind == "blob" && isString: // The JavaScript client pads, and the Go client does not.
		if blob, err := base64.RawStdEncoding.AppendDecode([]byte{}, bytes.TrimRight(f.content, "=")); err == nil {
			return query.NewBlob(blob), nil
		}
	}
	return query.Value{}, fmt.Errorf("%.40q is not a value of the type %.40q", f.content, f.kind)
}

func (d *decoder) appendNamedValue(names *[]string) error {
	name, valueStart := "", len(d.values)
	err := d.decodeObject(func(key string) (err error) {
		switch key {
		case "name":
			name, err = d.decodeString()
		case "value":
			err = d.appendValue()
		default:
			err = d.json.Skip()
		}
		return err
	})
	if err != nil {
		return err
	}
	if name == "" || len(d.values) != valueStart+1 {
		return errors.New("a named argument needs a name and one value")
	}
	*names = append(*names, name)
	return nil
}

// appendValue encodes TEXT that is not UTF-8 as a blob, because a JSON string cannot hold its bytes.
func appendValue(buffer []byte, value query.Value) []byte {
	switch kind := value.Kind(); {
	case kind == query.KindNull:
		return append(buffer, `{"type":"null"}`...)
	case kind == query.KindInteger:
		return append(strconv.AppendInt(append(buffer, `{"type":"integer","value":"`...), value.Integer(), 10), `"}`...)
	case kind == query.KindReal:
		return append(jsontext.AppendReal(append(buffer, `{"type":"float","value":`...), value.Real()), '}')
	case kind == query.KindText && utf8.Valid(value.Bytes()):
		return append(jsontext.AppendValidString(append(buffer, `{"type":"text","value":`...), codec.AliasString(value.Bytes())), '}')
	default: // The Go client reads a padded blob as NULL.
		return append(base64.RawStdEncoding.AppendEncode(append(buffer, `{"type":"blob","base64":"`...), value.Bytes()), `"}`...)
	}
}
