package datatype

import (
	"bytes"
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"quorate/internal/query"
	"quorate/internal/sql/types"
)

var conversionTests = []struct {
	oid    OID
	stored query.Value
	text   string
}{
	{Int8, query.NewInteger(math.MinInt64), "-9223372036854775808"},
	{Float8, query.NewReal(0.1), "0.1"},
	{Float8, query.NewReal(-1e-7), "-1e-07"},
	{Float8, query.NewReal(math.Inf(1)), "Infinity"},
	{Numeric, query.NewText("9007199254740993"), "9007199254740993"},
	{Numeric, query.NewText("-12345.000670"), "-12345.000670"},
	{Time, query.NewText("23:59:59.5"), "23:59:59.5"},
	{Interval, query.NewText("1 year 2 mons -3 days +04:05:06.5"), "1 year 2 mons -3 days +04:05:06.5"},
	{UUID, query.NewText("12345678-1234-5678-1234-56781234567a"), "12345678-1234-5678-1234-56781234567a"},
	{JSONB, query.NewText(`{"a": 1}`), `{"a": 1}`},
	{Bool, query.NewInteger(1), "t"},
	{Text, query.NewText("Köln"), "Köln"},
	{JSON, query.NewText(`{"a":1}`), `{"a":1}`},
	{Bytea, query.NewBlob([]byte{0, 255}), `\x00ff`},
	{Date, query.NewText("1999-12-31"), "1999-12-31"},
	{Timestamp, query.NewText("0001-01-01 00:00:00"), "0001-01-01 00:00:00"},
	{Timestamptz, query.NewText("1969-07-20 20:17:40.000001"), "1969-07-20 20:17:40.000001+00"},
}

func isSameValue(left, right query.Value) bool {
	return bytes.Equal(query.AppendValue(nil, left), query.AppendValue(nil, right))
}

func TestBothFormatsAgreeWithPgtype(t *testing.T) {
	codecs := pgtype.NewMap()
	for _, test := range conversionTests {
		var decoded [2]any
		for format, isBinary := range []bool{false, true} {
			encoded, fits := AppendValue(nil, test.stored, types.Type{Kind: test.oid.GetKind()}, isBinary)
			if !fits || !isBinary && string(encoded) != test.text {
				t.Errorf("OID %d: encoded %q with fits %t, expected %q", test.oid, encoded, fits, test.text)
			}
			if actual, err := DecodeValue(encoded, test.oid, isBinary); err != nil || !isSameValue(actual, test.stored) {
				t.Errorf("OID %d %s in format %d: decoded %v with error %v", test.oid, test.text, format, actual, err)
			}
			if err := codecs.Scan(uint32(test.oid), int16(format), encoded, &decoded[format]); err != nil {
				t.Error(err)
			}
		}
		if instant, isTime := decoded[0].(time.Time); isTime {
			decoded = [2]any{instant.UTC(), decoded[1].(time.Time).UTC()}
		}
		if !reflect.DeepEqual(decoded[0], decoded[1]) {
			t.Errorf("OID %d: pgtype reads %v from text and %v from binary", test.oid, decoded[0], decoded[1])
		}
	}
}

func TestValueThatDoesNotFitIsRefused(t *testing.T) {
	for oid, values := range map[OID][]query.Value{
		Int8:        {query.NewText("1"), query.NewReal(1.5), query.NewReal(1 << 63)},
		Float8:      {query.NewInteger(1<<53 + 1), query.NewText("1")},
		Numeric:     {query.NewText("n/a")},
		Bool:        {query.NewInteger(2), query.NewInteger(-1), query.NewText("true")},
		Text:        {query.NewInteger(1), query.NewBlob([]byte("a")), query.NewText("\xff"), query.NewText("a\x00")},
		Bytea:       {query.NewText("a")},
		JSON:        {query.NewText("{")},
		Date:        {query.NewText("2026-01-01 00:00:01"), query.NewText("2026-02-30")},
		Timestamp:   {query.NewInteger(1700000000), query.NewText("yesterday"), query.NewBlob([]byte("2026-01-01"))},
		Unspecified: {query.NewBlob(nil)},
	} {
		for _, value := range values {
			for _, isBinary := range []bool{false, true} {
				if encoded, fits := AppendValue(nil, value, types.Type{Kind: oid.GetKind()}, isBinary); fits {
					t.Errorf("%v was encoded as OID %d %q", value, oid, encoded)
				}
			}
		}
	}
}

func TestTextParametersAreNormalizedOrRefused(t *testing.T) {
	refused := query.Value{}
	for _, test := range []struct {
		oid      OID
		text     string
		expected query.Value
	}{
		{Timestamptz, "2026-01-01T00:30:00.5+01:00", query.NewText("2025-12-31 23:30:00.5")},
		{Timestamptz, "2026-01-01 10:00 -0530", query.NewText("2026-01-01 15:30:00")},
		{Timestamptz, "2026-01-01 10:00:00Z", query.NewText("2026-01-01 10:00:00")},
		{Date, "2026-01-01 +01", query.NewText("2026-01-01")},
		{Numeric, "9007199254740993.00", query.NewText("9007199254740993.00")},
		{Numeric, "2.0", query.NewText("2.0")},
		{Int4, " 42 ", query.NewInteger(42)},
		{Numeric, "-0.0120e-3", query.NewText("-0.0000120")},
		{UUID, "1234567812345678123456781234567A", query.NewText("12345678-1234-5678-1234-56781234567a")},
		{UUID, "1234", refused},
		{Numeric, "1e-4000", refused},
		{Timestamp, "infinity", refused},
		{Int8, "9223372036854775808", refused},
		{Int8, "1.5", refused},
		{Float8, "NaN", refused},
		{Bool, "2", refused},
		{Bytea, `\x0`, refused},
		{Bytea, `\9`, refused},
		{Text, "\xff", refused},
	} {
		actual, err := DecodeValue([]byte(test.text), test.oid, false)
		if (err != nil) != isSameValue(test.expected, refused) || err == nil && !isSameValue(actual, test.expected) {
			t.Errorf("OID %d %q: decoded %v with error %v, expected %v", test.oid, test.text, actual, err, test.expected)
		}
	}
}

// Every parameter that is accepted must be readable again with the same value.
func FuzzDecodeValue(f *testing.F) {
	for _, test := range conversionTests {
		for _, isBinary := range []bool{false, true} {
			encoded, _ := AppendValue(nil, test.stored, types.Type{Kind: test.oid.GetKind()}, isBinary)
			f.Add(encoded, uint16(test.oid), isBinary)
		}
	}
	f.Fuzz(func(t *testing.T, data []byte, number uint16, isBinary bool) {
		stored, err := DecodeValue(data, OID(number), isBinary)
		if err != nil {
			return
		}
		oid := GetOID(OID(number).GetKind())
		first, fits := AppendValue(nil, stored, types.Type{Kind: oid.GetKind()}, isBinary)
		again, err := DecodeValue(first, oid, isBinary)
		if second, _ := AppendValue(nil, again, types.Type{Kind: oid.GetKind()}, isBinary); !fits || err != nil || !bytes.Equal(first, second) {
			t.Fatalf("OID %d %q: encoded as %q (fits %t), then as %q (error %v)", oid, data, first, fits, second, err)
		}
	})
}
