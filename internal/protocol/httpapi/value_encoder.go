package httpapi

import (
	"encoding/base64"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"quorate/internal/platform/codec"
	"quorate/internal/sql/query"
)

// appendValue appends value as JSON. No conversion loses information.
func appendValue(buffer []byte, value query.Value, declaredType string, parameters *urlParameters) []byte {
	if parameters.exact {
		declaredType = ""
	}
	switch value.Kind() {
	case query.KindInteger:
		return appendInteger(buffer, value.Integer(), declaredType)
	case query.KindReal:
		return appendReal(buffer, value.Real())
	case query.KindText:
		text := codec.AliasString(value.Bytes())
		if !utf8.ValidString(text) {
			return appendBytes(buffer, value, parameters)
		}
		if isTimeType(declaredType) {
			if instant, isValid := parseTimestamp(text); isValid {
				return appendTime(buffer, instant)
			}
		}
		return appendValidString(buffer, text)
	case query.KindBlob:
		return appendBytes(buffer, value, parameters)
	default:
		return append(buffer, "null"...)
	}
}

func isTimeType(declaredType string) bool {
	return declaredType == "date" || declaredType == "datetime" || declaredType == "timestamp"
}

func appendTime(buffer []byte, instant time.Time) []byte {
	return append(instant.AppendFormat(append(buffer, '"'), time.RFC3339Nano), '"')
}

func appendInteger(buffer []byte, integer int64, declaredType string) []byte {
	// The years 1973 to 5138. A smaller integer may be a Julian day or YYYYMMDD, and a larger one
	// milliseconds.
	const minUnixSeconds, maxUnixSeconds = 1e8, 1e11
	switch {
	case declaredType == "boolean" && (integer == 0 || integer == 1):
		return strconv.AppendBool(buffer, integer == 1)
	case minUnixSeconds <= integer && integer < maxUnixSeconds && isTimeType(declaredType):
		return appendTime(buffer, time.Unix(integer, 0).UTC())
	default:
		return strconv.AppendInt(buffer, integer, 10)
	}
}

// appendReal appends the shortest text that reads back as number and cannot be taken for an
// integer. An infinity is written as in SQLite's JSON functions.
func appendReal(buffer []byte, number float64) []byte {
	switch magnitude := math.Abs(number); {
	case math.IsNaN(number): // SQLite stores NaN as NULL.
		return append(buffer, "null"...)
	case math.IsInf(number, 1):
		return append(buffer, "9e999"...)
	case math.IsInf(number, -1):
		return append(buffer, "-9e999"...)
	case magnitude >= 1e21 || (magnitude < 1e-6 && magnitude != 0):
		return strconv.AppendFloat(buffer, number, 'e', -1, 64)
	}
	buffer = strconv.AppendFloat(buffer, number, 'f', -1, 64)
	if number == math.Trunc(number) {
		buffer = append(buffer, ".0"...)
	}
	return buffer
}

// appendBytes appends a BLOB, or TEXT that a JSON string cannot hold.
func appendBytes(buffer []byte, value query.Value, parameters *urlParameters) []byte {
	if parameters.exact {
		buffer = appendValidString(append(buffer, '['), value.Kind().String())
		return append(appendBase64(append(buffer, ','), value.Bytes()), ']')
	}
	if value.Kind() == query.KindBlob && !parameters.blobArray {
		return appendBase64(buffer, value.Bytes())
	}
	buffer = append(buffer, '[')
	for index, element := range value.Bytes() {
		buffer = strconv.AppendUint(appendSeparator(buffer, index), uint64(element), 10)
	}
	return append(buffer, ']')
}

func appendBase64(buffer, content []byte) []byte {
	return append(base64.StdEncoding.AppendEncode(append(buffer, '"'), content), '"')
}

// appendSeparator appends the comma that precedes the element at index.
func appendSeparator(buffer []byte, index int) []byte {
	if index > 0 {
		return append(buffer, ',')
	}
	return buffer
}

// parseTimestamp parses SQLite's date formats: YYYY-MM-DD[( |T)HH:MM[:SS[.F]][Z|±HH:MM]].
func parseTimestamp(text string) (time.Time, bool) {
	const dateEnd, minuteEnd, secondEnd, maxFractionDigits = 10, 16, 19, 9
	layout := time.DateOnly
	if len(text) >= minuteEnd {
		layout = "2006-01-02 15:04:05Z07:00"
		if text[dateEnd] == 'T' {
			layout = time.RFC3339
		}
		zone := strings.TrimLeft(text[minuteEnd:], ":.0123456789")
		switch clockEnd := len(text) - len(zone); {
		case clockEnd > secondEnd+1+maxFractionDigits, strings.HasPrefix(zone, ","):
			return time.Time{}, false // time.Parse could drop digits.
		case zone == "":
			layout = layout[:min(clockEnd, secondEnd)]
		case clockEnd == minuteEnd:
			layout = layout[:minuteEnd] + layout[secondEnd:]
		}
	}
	instant, err := time.Parse(layout, text)
	return instant, err == nil
}
