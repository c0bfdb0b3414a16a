package datatype

import (
	"encoding/binary"
	"math"
	"time"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/types"
)

// DecodeValue converts a parameter that is not NULL to its canonical form, which may alias data.
func DecodeValue(data []byte, oid OID, isBinary bool) (query.Value, error) {
	switch size := int(oid.Size()); {
	case isBinary && size == len(data):
		return decodeFixedSize(data, oid)
	case !isBinary, oid == Text, oid == Varchar, oid == Bpchar, oid == Name, oid == JSON:
		return oid.GetKind().ParseText(data)
	case oid == JSONB && len(data) > 0 && data[0] == jsonbVersion:
		return types.JSONB.ParseText(data[1:])
	case oid == Bytea:
		return query.NewBlob(data), nil
	case oid == Numeric:
		return decodeBinaryNumeric(data)
	default:
		return query.Value{}, newBinaryFormatError(data, oid)
	}
}

func newBinaryFormatError(data []byte, oid OID) error {
	return sqlstate.NewError(sqlstate.InvalidBinaryRepresentation, "invalid or unsupported binary value of %d bytes for the type with OID %d",
		len(data), oid)
}

// readSigned reads a big-endian integer of len(data) bytes.
func readSigned(data []byte) int64 {
	integer := int64(int8(data[0]))
	for _, octet := range data[1:] {
		integer = integer<<8 | int64(octet)
	}
	return integer
}

func decodeFixedSize(data []byte, oid OID) (query.Value, error) {
	const epochSeconds = types.EpochMicroseconds / 1_000_000
	switch integer := readSigned(data); oid {
	case Float8:
		return types.NewFloat(math.Float64frombits(uint64(integer)))
	case Float4:
		return types.NewFloat(float64(math.Float32frombits(binary.BigEndian.Uint32(data))))
	case Bool:
		return types.NewBoolean(integer != 0), nil
	case UUID:
		return types.NewUUID(data), nil
	case Date:
		return types.Date.NewTime(time.Unix(epochSeconds, 0).UTC().AddDate(0, 0, int(integer)))
	case Time, Timestamp, Timestamptz:
		if oid == Time && uint64(integer) >= types.MicrosecondsPerDay {
			return query.Value{}, newBinaryFormatError(data, oid)
		}
		return oid.GetKind().NewTime(time.Unix(epochSeconds+integer/1e6, integer%1e6*1e3).UTC())
	case Interval:
		fields := types.Duration{Microseconds: readSigned(data[:8]), Days: readSigned(data[8:12]), Months: readSigned(data[12:])}
		duration, err := types.Duration{}.AddMultiple(fields, 1)
		return duration.ToValue(), err
	default:
		return query.NewInteger(integer), nil
	}
}
