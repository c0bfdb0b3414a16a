package types

import (
	"strings"

	"quorate/internal/postgres/textsearch"
	"quorate/internal/query"
)

// NewSearchVector returns a value of type tsvector, unless err is set.
func NewSearchVector(vector textsearch.Vector, err error) (Value, error) {
	if err != nil {
		return Value{}, err
	}
	encoded, err := vector.Encode()
	return query.NewBlob(encoded), err
}

// NewSearchQuery returns a value of type tsquery, unless err is set.
func NewSearchQuery(tree *textsearch.Query, err error) (Value, error) {
	if err != nil {
		return Value{}, err
	}
	encoded, err := tree.Encode()
	return query.NewBlob(encoded), err
}

var searchVectorCodec = &codec{
	parseText: func(_ *Context, _ *Type, input []byte) (Value, error) {
		return NewSearchVector(textsearch.ParseVector(string(input)))
	},
	parseBinary: func(_ *Context, _ *Type, input []byte) (Value, error) {
		return NewSearchVector(textsearch.ParseBinaryVector(input))
	},
	appendText: func(_ *Context, _ *Type, output []byte, value Value) ([]byte, error) {
		return textsearch.DecodeVector(value.Bytes()).AppendText(output), nil
	},
	appendBinary: func(_ *Context, _ *Type, output []byte, value Value) ([]byte, error) {
		return textsearch.DecodeVector(value.Bytes()).AppendWireFormat(output), nil
	},
}

var searchQueryCodec = &codec{
	parseText: func(_ *Context, _ *Type, input []byte) (Value, error) {
		return NewSearchQuery(textsearch.ParseQuery(string(input)))
	},
	parseBinary: func(_ *Context, _ *Type, input []byte) (Value, error) {
		return NewSearchQuery(textsearch.DecodeQuery(input))
	},
	appendText: func(_ *Context, _ *Type, output []byte, value Value) ([]byte, error) {
		tree, err := textsearch.DecodeQuery(value.Bytes())
		return tree.AppendText(output), err
	},
	appendBinary: appendBytes,
}

// configurationCodec needs no catalog, since a database has no configurations of its own.
var configurationCodec = &codec{
	parseBinary: parseOIDBinary, appendBinary: appendIntegerBinary,
	parseText: func(c *Context, t *Type, input []byte) (Value, error) {
		names, isValid := SplitIdentifiers(string(input), '.')
		if !isValid || len(names) == 0 || isDigit(input[0]) || input[0] == '-' {
			return referenceCodec.parseText(c, t, input)
		}
		configuration, err := textsearch.FindConfiguration(strings.Join(names, "."))
		return query.NewInteger(int64(configuration)), err
	},
	appendText: func(c *Context, t *Type, output []byte, value Value) ([]byte, error) {
		if name := textsearch.Configuration(value.Integer()).String(); name != "" {
			return append(output, name...), nil
		}
		return referenceCodec.appendText(c, t, output, value)
	},
}

// UnaccentDictionary is the only value of type regdictionary. The extension unaccent creates it.
const UnaccentDictionary = 15020

var dictionaryCodec = &codec{
	parseBinary: parseOIDBinary, appendBinary: appendIntegerBinary,
	parseText: func(c *Context, t *Type, input []byte) (Value, error) {
		if names, _ := SplitIdentifiers(string(input), '.'); len(names) > 0 && names[len(names)-1] == "unaccent" {
			return query.NewInteger(UnaccentDictionary), nil
		}
		return referenceCodec.parseText(c, t, input)
	},
	appendText: func(c *Context, t *Type, output []byte, value Value) ([]byte, error) {
		if value.Integer() == UnaccentDictionary {
			return append(output, "unaccent"...), nil
		}
		return referenceCodec.appendText(c, t, output, value)
	},
}
