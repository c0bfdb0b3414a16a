package types

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/shopspring/decimal"
	"pgregory.net/rapid"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// storeTests have the storage class and text of the stored value as their expected result, or a SQLSTATE.
var storeTests = []struct{ typeName, text, expected string }{
	{"NUMERIC(12, 2)", "10.005", "real 10.01"},
	{"numeric(12,2)", "50.00", "integer 50"},
	{"numeric(5,2)", "999.995", "22003"},
	{"numeric", "9007199254740993.0", "integer 9007199254740993"},
	{"numeric", "12345678901234567.89", "22003"},
	{"numeric", "1e9999", "22003"},
	{"numeric", "NaN", "22P02"},
	{"smallint", "32768", "22003"},
	{"integer", " 4294967296 ", "integer 4294967296"},
	{"bigint", "n/a", "22P02"},
	{"varchar(3)", "äöü  ", "text äöü"},
	{"character varying (3)", "EURO", "22001"},
	{"boolean", "yes", "integer 1"},
	{"bytea", `\xcafe`, `blob \xcafe`},
	{"date", "2026-02-30", "22008"},
	{"date", "3/1/2026", "22007"},
	{"timestamp", "2026-03-31T22:00-05", "text 2026-03-31 22:00:00"},
	{"timestamp(1) with time zone", "2026-03-31 22:00:00.25-05", "text 2026-04-01 03:00:00.3"},
	{"time", "9:05", "text 09:05:00"},
	{"uuid", "{1234567812345678123456781234567A}", "text 12345678-1234-5678-1234-56781234567a"},
	{"jsonb", `{"bb":1e2,"c":[1.50,null],"c":["\u00e4\n"]}`, `text {"c": ["ä\n"], "bb": 100}`},
	{"json", "1.50", "0A000"},
	{"jsonb", `"\ud800"`, "22P02"},
}

func TestStoreValue(t *testing.T) {
	for _, test := range storeTests {
		columnType := ParseDeclared(test.typeName)
		if restored := ParseDeclared(columnType.String()); restored != columnType {
			t.Errorf("%s: the name %s yields %+v, expected %+v", test.typeName, columnType, restored, columnType)
		}
		var actual string
		if stored, err := columnType.StoreValue(query.NewText(test.text)); err != nil {
			actual = string(sqlstate.ConvertError(err).Code)
		} else {
			actual = fmt.Sprintf("%s %s", stored.Kind(), FormatValue(stored))
		}
		if actual != test.expected {
			t.Errorf("%s %q: %s, expected %s", test.typeName, test.text, actual, test.expected)
		}
	}
}

func TestOnlyCanonicalTimestampsAreComparable(t *testing.T) {
	for _, text := range []string{
		"2026-03-01 10:00:00", "2026-03-01 10:00:00.000001", "2026-03-01 10:00:00.500", "2026-03-01 10:00:00.", "2026-03-01T10:00:00",
		"2026-03-01 10:00:00+01", "2026-03-01 10:00", "2026-03-01", "2026-03-01 10:00:00.0000001",
	} {
		for _, kind := range []Kind{Date, Timestamptz} {
			canonical, _ := kind.ParseText([]byte(text))
			if actual := kind.IsComparable(query.NewText(text)); actual != (string(canonical.Bytes()) == text) {
				t.Errorf("%s %q: IsComparable is %t, and the canonical form is %q", kind, text, actual, canonical.Bytes())
			}
		}
	}
}

func TestRoundToStoredEnclosesTheNumber(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		number := decimal.New(rapid.Int64().Draw(t, "coefficient"), rapid.Int32Range(-25, 3).Draw(t, "exponent"))
		_, storeErr := Type{Kind: Numeric}.StoreValue(query.NewText(number.String()))
		for _, direction := range []int{-1, 1} {
			bound, err := ReadDecimal(RoundToStored(number, direction))
			if order := bound.Cmp(number); err != nil || order == -direction || (order == 0) != (storeErr == nil) {
				t.Fatalf("%s in direction %d: bound %s, error %v, store error %v", number, direction, bound, err, storeErr)
			}
		}
	})
}

func FuzzCanonicalFormIsStable(f *testing.F) {
	for _, test := range storeTests {
		f.Add(uint8(ParseDeclared(test.typeName).Kind), []byte(test.text))
	}
	f.Add(uint8(Interval), []byte("-1 year 2.5 days, -3:04:05.6"))
	f.Fuzz(func(t *testing.T, number uint8, text []byte) {
		kind := Kind(number) % KindCount
		canonical, err := kind.ParseText(text)
		if err != nil {
			return
		}
		output, fits := Type{Kind: kind}.AppendText(nil, canonical)
		again, err := kind.ParseText(output)
		if !fits || err != nil || !bytes.Equal(query.AppendValue(nil, again), query.AppendValue(nil, canonical)) {
			t.Fatalf("%s %q: output %q (fits %t) parses as %v with error %v", kind, text, output, fits, again, err)
		}
	})
}
