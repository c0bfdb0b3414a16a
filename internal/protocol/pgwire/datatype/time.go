package datatype

import (
	"encoding/binary"
	"strings"
	"time"

	"quorate/internal/sql/query"
	"quorate/internal/sql/sqlstate"
)

const (
	timeLayout = "15:04:05.999999"
	// timestampLayout is the stored form. It sorts as text and equals that of CURRENT_TIMESTAMP.
	timestampLayout = time.DateOnly + " " + timeLayout
	// epochSeconds is the Unix time of 2000-01-01, the origin of the binary formats.
	epochSeconds  = 946684800
	secondsPerDay = 86400
)

// parseTime accepts an ISO 8601 date with an optional time and an optional offset (default UTC).
func parseTime(text string) (time.Time, bool) {
	if len(text) < len(time.DateOnly) {
		return time.Time{}, false
	}
	date, clock, zone := text[:len(time.DateOnly)], text[len(time.DateOnly):], "Z"
	if index := strings.IndexAny(clock, "Z+-"); index >= 0 {
		clock, zone = clock[:index], strings.ReplaceAll(clock[index:], ":", "")
	}
	const midnight, zoneLayout = "00:00:00", "Z070000"
	clock = strings.TrimSpace(strings.TrimPrefix(clock, "T"))
	if clock == "" || len(clock) == len("15:04") {
		clock += midnight[len(clock):]
	}
	layout := time.DateTime + zoneLayout[:min(max(len(zone), len("Z07")), len(zoneLayout))]
	instant, err := time.Parse(layout, date+" "+clock+zone)
	return instant, err == nil
}

func decodeTextTime(data []byte, oid OID) (query.Value, error) {
	instant, isValid := parseTime(strings.TrimSpace(string(data)))
	if !isValid {
		return query.Value{}, sqlstate.NewError(sqlstate.InvalidDatetimeFormat,
			"invalid input syntax for type %s: %.64q is not in ISO 8601 format", oid, data)
	}
	// As in PostgreSQL, the types without a time zone ignore the offset.
	if oid == Timestamptz {
		instant = instant.UTC()
	}
	return newTime(instant.Round(time.Microsecond), oid)
}

func decodeBinaryTime(data []byte, oid OID) (query.Value, error) {
	if oid == Date {
		dayCount := int64(int32(binary.BigEndian.Uint32(data)))
		return newTime(time.Unix(epochSeconds+dayCount*secondsPerDay, 0).UTC(), oid)
	}
	microseconds := int64(binary.BigEndian.Uint64(data))
	if oid == Time && uint64(microseconds) >= secondsPerDay*1e6 {
		return query.Value{}, newBinaryFormatError(data, oid)
	}
	return newTime(time.Unix(epochSeconds+microseconds/1e6, microseconds%1e6*1e3).UTC(), oid)
}

func hasSupportedYear(instant time.Time) bool { return 1 <= instant.Year() && instant.Year() <= 9999 }

func newTime(instant time.Time, oid OID) (query.Value, error) {
	if !hasSupportedYear(instant) {
		return query.Value{}, sqlstate.NewError(sqlstate.DatetimeFieldOverflow, "year %d is outside the range 1 to 9999", instant.Year())
	}
	return query.NewTextBytes(instant.AppendFormat(make([]byte, 0, len(timestampLayout)), getLayout(oid))), nil
}

func getLayout(oid OID) string {
	switch oid {
	case Date:
		return time.DateOnly
	case Time:
		return timeLayout
	default:
		return timestampLayout
	}
}

func appendTime(buffer []byte, value query.Value, oid OID, isBinary bool) ([]byte, bool) {
	instant, fits := parseTime(string(value.Bytes()))
	instant = instant.UTC().Round(time.Microsecond)
	fits = fits && value.Kind() == query.KindText && hasSupportedYear(instant)
	microseconds := instant.UnixMicro() - epochSeconds*1e6
	if oid == Date && microseconds%(secondsPerDay*1e6) != 0 {
		return buffer, false
	}
	switch {
	case isBinary && oid == Date:
		return binary.BigEndian.AppendUint32(buffer, uint32(microseconds/(secondsPerDay*1e6))), fits
	case isBinary:
		return binary.BigEndian.AppendUint64(buffer, uint64(microseconds)), fits
	case oid == Timestamptz:
		return append(instant.AppendFormat(buffer, timestampLayout), "+00"...), fits
	default:
		return instant.AppendFormat(buffer, getLayout(oid)), fits
	}
}

// IsDateOrTimestamp reports whether ConvertTime applies to values of type o.
func (o OID) IsDateOrTimestamp() bool { return o == Date || o == Timestamp || o == Timestamptz }

// ConvertTime gives a decoded date or timestamp the stored form of target, if that loses nothing.
// SQLite compares both as text, so a date would otherwise differ from its own midnight.
func ConvertTime(value query.Value, target OID) query.Value {
	const midnight = " 00:00:00"
	switch text := string(value.Bytes()); {
	case target == Date:
		return query.NewText(strings.TrimSuffix(text, midnight))
	case len(text) == len(time.DateOnly):
		return query.NewText(text + midnight)
	default:
		return value
	}
}
