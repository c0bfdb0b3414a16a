package types

import "quorate/internal/query"

var textCodec = &codec{
	parseText: func(_ *Context, _ *Type, input []byte) (Value, error) { return query.NewTextBytes(input), nil },
	parseBinary: func(_ *Context, _ *Type, input []byte) (Value, error) {
		return query.NewTextBytes(input), CheckEncoding(input)
	},
	appendText: appendBytes, appendBinary: appendBytes,
}

func appendBytes(_ *Context, _ *Type, output []byte, value Value) ([]byte, error) {
	return append(output, value.Bytes()...), nil
}
