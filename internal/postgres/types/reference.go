package types

import (
	"bytes"
	"encoding/binary"
	"errors"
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
