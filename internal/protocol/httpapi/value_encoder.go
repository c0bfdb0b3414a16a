package httpapi

import (
	"encoding/base64"
	"strconv"
	"time"
	"unicode/utf8"

	"quorate/api/timestamp"
	"quorate/internal/platform/codec"
	"quorate/internal/protocol/jsontext"
	"quorate/internal/query"
)

// getConversionType returns the declaredType of appendValue. A PostgreSQL database has already formatted its times.
func getConversionType(column *query.Column) string {
	if column.TypeOID != 0 && column.DeclaredType != "boolean" {
		return ""
	}
	return column.DeclaredType
}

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
		if timestamp.IsTimeType(declaredType) {
			if instant, isValid := timestamp.Parse(text); isValid {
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
	case minUnixSeconds <= integer && integer < maxUnixSeconds && timestamp.IsTimeType(declaredType):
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
