package httpapi

import (
	"encoding/base64"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"quorate/internal/platform/codec"
	"quorate/internal/protocol/jsontext"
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
		return jsontext.AppendReal(buffer, value.Real())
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
		return jsontext.AppendValidString(buffer, text)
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

// appendBytes appends a BLOB, or TEXT that a JSON string cannot hold.
func appendBytes(buffer []byte, value query.Value, parameters *urlParameters) []byte {
	if parameters.exact {
		buffer = jsontext.AppendValidString(append(buffer, '['), value.Kind().String())
		return append(appendBase64(append(buffer, ','), value.Bytes()), ']')
	}
	if value.Kind() == query.KindBlob && !parameters.blobArray {
		return appendBase64(buffer, value.Bytes())
	}
	buffer = append(buffer, '[')
	for index, element := range value.Bytes() {
		buffer = strconv.AppendUint(jsontext.AppendSeparator(buffer, index), uint64(element), 10)
	}
	return append(buffer, ']')
}

func appendBase64(buffer, content []byte) []byte {
	return append(base64.StdEncoding.AppendEncode(append(buffer, '"'), content), '"')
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
