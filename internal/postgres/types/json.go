package types

import (
	"cmp"

	"quorate/internal/postgres/jsonb"
	"quorate/internal/postgres/jsonpath"
	"quorate/internal/query"
)

var jsonCodec = &codec{
	parseText: func(_ *Context, _ *Type, input []byte) (Value, error) {
		return query.NewTextBytes(input), jsonb.Validate(input)
	},
	parseBinary: func(_ *Context, _ *Type, input []byte) (Value, error) {
		return query.NewTextBytes(input), cmp.Or(CheckEncoding(input), jsonb.Validate(input))
	},
	appendText: appendBytes, appendBinary: appendBytes,
}

// jsonbVersion precedes the text in the binary format.
const jsonbVersion = 1

var jsonbCodec = &codec{
	parseText: parseJSONBText, appendText: appendJSONBText,
	parseBinary: func(c *Context, t *Type, input []byte) (Value, error) {
		if len(input) == 0 || input[0] != jsonbVersion {
			return Value{}, newBinaryError(t)
		}
		if err := CheckEncoding(input[1:]); err != nil {
			return Value{}, err
		}
		return parseJSONBText(c, t, input[1:])
	},
	appendBinary: func(c *Context, t *Type, output []byte, value Value) ([]byte, error) {
		return appendJSONBText(c, t, append(output, jsonbVersion), value)
	},
}

func parseJSONBText(_ *Context, _ *Type, input []byte) (Value, error) {
	document, err := jsonb.AppendParsed(nil, input)
	return query.NewTextBytes(document), cmp.Or(err, CheckSize(len(document)))
}

func appendJSONBText(c *Context, _ *Type, output []byte, value Value) ([]byte, error) {
	return jsonb.Document(value.Bytes()).AppendCheckedText(output, false, c.CheckOutput)
}

// A jsonpath is stored as the text of its input, because PostgreSQL's format omits parentheses that matter.
var jsonpathCodec = &codec{
	parseText: parseJSONPathText, appendText: appendJSONPathText,
	parseBinary: func(c *Context, t *Type, input []byte) (Value, error) {
		if len(input) == 0 || input[0] != jsonbVersion {
			return Value{}, newBinaryError(t)
		}
		return t.ParseText(c, input[1:])
	},
	appendBinary: func(c *Context, t *Type, output []byte, value Value) ([]byte, error) {
		return appendJSONPathText(c, t, append(output, jsonbVersion), value)
	},
}

func parseJSONPathText(_ *Context, _ *Type, input []byte) (Value, error) {
	_, err := jsonpath.Parse(string(input))
	return query.NewTextBytes(input), err
}

func appendJSONPathText(c *Context, _ *Type, output []byte, value Value) ([]byte, error) {
	path, err := jsonpath.Parse(string(value.Bytes()))
	if err != nil {
		return output, err
	}
	output = path.AppendText(output)
	return output, c.CheckOutput(output)
}
