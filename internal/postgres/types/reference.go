package types

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strconv"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

var oidCodec = &codec{parseText: parseOIDText, parseBinary: parseOIDBinary, appendText: appendIntegerText, appendBinary: appendIntegerBinary}

// parseOIDText also takes a negative integer, for its 32 bits.
func parseOIDText(_ *Context, t *Type, input []byte) (Value, error) {
	number, err := strconv.ParseInt(string(trimSpace(input)), 0, 64)
	switch {
	case errors.Is(err, strconv.ErrSyntax) || bytes.ContainsAny(input, "_oO"):
		return Value{}, newSyntaxError(t, input)
	case number < math.MinInt32 || number > math.MaxUint32:
		return Value{}, newInputRangeError(t, input)
	}
	return query.NewInteger(int64(OID(number))), nil
}

func parseOIDBinary(_ *Context, t *Type, input []byte) (Value, error) {
	if err := checkBinaryLength(t, input); err != nil {
		return Value{}, err
	}
	return query.NewInteger(int64(binary.BigEndian.Uint32(input))), nil
}

// referenceCodec serves regclass and the other aliases of oid.
var referenceCodec = &codec{
	parseBinary: parseOIDBinary, appendBinary: appendIntegerBinary,
	parseText: func(c *Context, t *Type, input []byte) (Value, error) {
		switch {
		case string(input) == "-":
			return query.NewInteger(0), nil
		case len(input) > 0 && len(bytes.Trim(input, "0123456789")) == 0:
			return parseOIDText(c, ObjectID, input)
		case c.Catalog == nil:
			return Value{}, newCatalogError(t)
		}
		oid, err := c.Catalog.ResolveObject(t, string(input))
		return query.NewInteger(int64(oid)), err
	},
	appendText: func(c *Context, t *Type, output []byte, value Value) ([]byte, error) {
		switch {
		case value.Integer() == 0:
			return append(output, '-'), nil
		case c.Catalog == nil:
			return output, newCatalogError(t)
		}
		if name := c.Catalog.FormatObject(t, OID(value.Integer())); name != "" {
			return append(output, name...), nil
		}
		return appendIntegerText(c, t, output, value)
	},
}

func newCatalogError(t *Type) error {
	return query.NewSQLError(sqlstate.FeatureNotSupported, "names of type %s are not available in this context", t.SQLName)
}

// A tid is a rowid here. Its low 16 bits are the offset in the formats, and the others the block, which can exceed
// PostgreSQL's 32 bits in the text format.
var tidCodec = &codec{
	parseText: func(_ *Context, t *Type, input []byte) (Value, error) {
		var block int64
		var offset uint16
		if _, err := fmt.Sscanf(string(input), "(%d,%d)", &block, &offset); err != nil || block<<16>>16 != block {
			return Value{}, newSyntaxError(t, input)
		}
		return query.NewInteger(block<<16 | int64(offset)), nil
	},
	parseBinary: func(_ *Context, t *Type, input []byte) (Value, error) {
		if err := checkBinaryLength(t, input); err != nil {
			return Value{}, err
		}
		return query.NewInteger(int64(binary.BigEndian.Uint32(input))<<16 | int64(binary.BigEndian.Uint16(input[4:]))), nil
	},
	appendText: func(_ *Context, _ *Type, output []byte, value Value) ([]byte, error) {
		return fmt.Appendf(output, "(%d,%d)", value.Integer()>>16, uint16(value.Integer())), nil
	},
	appendBinary: func(_ *Context, t *Type, output []byte, value Value) ([]byte, error) {
		if value.Integer()>>48 != 0 {
			return output, query.NewSQLError(sqlstate.FeatureNotSupported, "the tid of a row with key %d has no binary format", value.Integer())
		}
		return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(output, uint32(value.Integer()>>16)), uint16(value.Integer())), nil
	},
}
