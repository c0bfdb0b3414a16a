package datatype

import (
	"encoding/binary"
	"math"

	"quorate/internal/query"
	"quorate/internal/sql/types"
)

// AppendValue appends value, which is not NULL, in the text or binary format of valueType. It reports
// false if the type cannot represent the value exactly; the appended bytes are then meaningless.
func AppendValue(buffer []byte, value query.Value, valueType types.Type, isBinary bool) (_ []byte, fits bool) {
	if !isBinary {
		return valueType.AppendText(buffer, value)
	}
	switch kind := valueType.Kind; kind {
	case types.Integer:
		integer, fits := types.GetInteger(value)
		return binary.BigEndian.AppendUint64(buffer, uint64(integer)), fits
	case types.Float:
		number, fits := types.GetFloat(value)
		return binary.BigEndian.AppendUint64(buffer, math.Float64bits(number)), fits
	case types.Boolean:
		return append(buffer, byte(value.Integer())), kind.IsComparable(value)
	case types.Bytea:
		return append(buffer, value.Bytes()...), value.Kind() == query.KindBlob
	case types.Date, types.Time, types.Timestamp, types.Timestamptz:
		return appendBinaryTime(buffer, value, kind)
	case types.Interval:
		duration, err := types.ReadDuration(value)
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(duration.Microseconds))
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(duration.Days))
		return binary.BigEndian.AppendUint32(buffer, uint32(duration.Months)), err == nil
	case types.UUID:
		canonical, _ := kind.ConvertValue(value)
		octets, fits := types.DecodeUUID(canonical.Bytes())
		return append(buffer, octets...), fits
	case types.Numeric:
		return appendBinaryNumeric(buffer, value, valueType)
	case types.JSONB:
		return valueType.AppendText(append(buffer, jsonbVersion), value)
	default:
		return valueType.AppendText(buffer, value)
	}
}

func appendBinaryTime(buffer []byte, value query.Value, kind types.Kind) (_ []byte, fits bool) {
	instant, err := kind.ReadTime(value)
	microseconds := instant.UnixMicro()
	if kind != types.Time {
		microseconds -= types.EpochMicroseconds
	}
	if kind == types.Date {
		return binary.BigEndian.AppendUint32(buffer, uint32(microseconds/types.MicrosecondsPerDay)), err == nil
	}
	return binary.BigEndian.AppendUint64(buffer, uint64(microseconds)), err == nil
}
