package client

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"github.com/go-faster/jx"
	"github.com/segmentio/asm/base64"
)

const (
	readBufferBytes      = 32 << 10
	maxPooledBase64Bytes = 1 << 20
)

// valueDecoder reads result values from a JSON stream. No value aliases its buffers.
type valueDecoder struct {
	*jx.Decoder
	base64Buffer []byte // Invariant: its capacity is at most maxPooledBase64Bytes.
}

var decoderPool = sync.Pool{New: func() any { return &valueDecoder{Decoder: jx.Decode(nil, readBufferBytes)} }}

// decodeValue reads one result value in the format of the exact flag.
func (d *valueDecoder) decodeValue() (any, error) {
	switch d.Next() {
	case jx.String:
		return d.Str()
	case jx.Number:
		return d.decodeNumber()
	case jx.Array:
		return d.decodeTaggedBytes()
	default:
		return nil, d.Null()
	}
}

func (d *valueDecoder) decodeNumber() (any, error) {
	text, err := d.Raw()
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(text, func(character byte) bool { return character == '.' || character == 'e' || character == 'E' }) {
		return strconv.ParseInt(string(text), 10, 64)
	}
	return parseReal(string(text))
}

func parseReal(text string) (float64, error) {
	number, err := strconv.ParseFloat(text, 64)
	if errors.Is(err, strconv.ErrRange) {
		return number, nil // 9e999 encodes infinity.
	}
	return number, err
}

// decodeTaggedBytes reads the [tag, base64] form.
func (d *valueDecoder) decodeTaggedBytes() (any, error) {
	var tag string
	var content []byte
	elementCount := 0
	err := d.Arr(func(*jx.Decoder) (err error) {
		if elementCount++; elementCount == 1 {
			tag, err = d.Str()
		} else {
			content, err = d.decodeBase64()
		}
		return err
	})
	switch {
	case err != nil:
		return nil, err
	case elementCount != 2 || (tag != blobTag && tag != textTag):
		return nil, fmt.Errorf("result value with tag %.100q and %d elements is not a [tag, base64] pair", tag, elementCount)
	case tag == textTag:
		return string(content), nil
	default:
		return content, nil
	}
}

// decodeBase64 replaces jx.Decoder.Base64, which grows a new buffer for each string that spans reads.
func (d *valueDecoder) decodeBase64() ([]byte, error) {
	encoded, err := d.StrAppend(d.base64Buffer[:0])
	if err != nil {
		return nil, err
	}
	if cap(encoded) <= maxPooledBase64Bytes {
		d.base64Buffer = encoded
	}
	content := make([]byte, base64.StdEncoding.DecodedLen(len(encoded)))
	length, err := base64.StdEncoding.Decode(content, encoded)
	return content[:length], err
}
