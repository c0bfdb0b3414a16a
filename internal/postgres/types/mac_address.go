package types

import (
	"bytes"
	"encoding/hex"
	"net"
	"regexp"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

var macAddressCodec = &codec{
	parseText: parseMACAddressText, appendBinary: appendBytes,
	parseBinary: func(_ *Context, t *Type, input []byte) (Value, error) {
		return query.NewBlob(input), checkBinaryLength(t, input)
	},
	appendText: func(_ *Context, _ *Type, output []byte, value Value) ([]byte, error) {
		return append(output, net.HardwareAddr(value.Bytes()).String()...), nil
	},
}

// macAddressPattern has the formats of PostgreSQL's manual.
var macAddressPattern = regexp.MustCompile(strings.ReplaceAll(`^(?:X{2}(?::X{2}){5}|X{2}(?:-X{2}){5}|X{6}[-:]?X{6}|X{4}(?:\.X{4}){2}|X{4}(?:-X{4}){2})$`, "X", "[[:xdigit:]]"))

func parseMACAddressText(_ *Context, t *Type, input []byte) (Value, error) {
	text := trimSpace(input)
	switch {
	case macAddressPattern.Match(text):
		octets, err := hex.DecodeString(strings.NewReplacer(":", "", "-", "", ".", "").Replace(string(text)))
		return query.NewBlob(octets), err
	case len(text) >= len("0:0:0:0:0:0") && len(bytes.Trim(text, "0123456789abcdefABCDEFxX:.+- \t\n\r\v\f")) == 0: // PostgreSQL reads some of these.
		return Value{}, query.NewSQLError(sqlstate.FeatureNotSupported, `the format of the macaddr "%s" is not supported`, abbreviateInput(input))
	}
	return Value{}, newSyntaxError(t, input)
}
