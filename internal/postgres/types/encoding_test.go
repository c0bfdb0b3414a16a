package types

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

func describeEncoding(value Value) string {
	switch value.Kind() {
	case query.KindInteger:
		return fmt.Sprint("integer ", value.Integer())
	case query.KindReal:
		return fmt.Sprint("real ", value.Real())
	}
	return fmt.Sprintf("%s %s", value.Kind(), value.Bytes())
}

type encodingTest struct {
	valueType      *Type
	text, expected string
}

// listStoredEncodings is the format on disk. Released data depends on it, so a line can be added but never changed.
func listStoredEncodings() []encodingTest {
	testEnum := NewEnum(UserType{OID: 20000, ArrayOID: 20001, Name: "status"}, []EnumLabel{{"open", 1}, {"sent", 1.5}, {"paid", 2}})
	testComposite := NewComposite(UserType{OID: 20002, ArrayOID: 20003, Name: "line"}, []Field{{"id", Int4, NoModifier}, {"price", Numeric, NoModifier}})
	return []encodingTest{
		{Bool, "t", "integer 1"},
		{Int8, "-9223372036854775808", "integer -9223372036854775808"},
		{ObjectID, "4294967295", "integer 4294967295"},
		{Float8, "-0", "real -0"},
		{Float8, "Infinity", "real +Inf"},
		{Float8, "NaN", "text NaN"},
		{Float4, "0.1", "real 0.10000000149011612"},
		{Numeric, "0", "text ["},
		{Numeric, "0.00", "text [  "},
		{Numeric, "1234.50", "text h12345 "},
		{Numeric, "-1234.50", "text N87654~ "},
		{Numeric, "1000", "text h1"},
		{Numeric, "0.00000001", "text ]1"},
		{Numeric, "0.000000001", "text \\7oh1"},
		{Numeric, "-0.000000001", "text Zh078~"},
		{Numeric, "1000000000000000000000", "text z1"},
		{Numeric, "10000000000000000000000", "text {80G1"},
		{Numeric, "-10000000000000000000000", "text ;goX8~"},
		{Numeric, "-Infinity", "text :"},
		{Numeric, "Infinity", "text |"},
		{Numeric, "NaN", "text }"},
		{Text, "é ", "text é "},
		{Bpchar, "a  ", "text a  "},
		{Char, `\351`, "text \xe9"},
		{Varbit, "0110", "text 0110"},
		{Bytea, `\x00ff`, "blob \x00\xff"},
		{UUID, "00010203-0405-0607-0809-0a0b0c0d0e0f", "blob \x00\x01\x02\x03\x04\x05\x06\x07\x08\x09\x0a\x0b\x0c\x0d\x0e\x0f"},
		{Inet, "10.1.2.3/8", "blob \x04\x0a\x00\x00\x00\x08\x0a\x01\x02\x03"},
		{Date, "1999-12-31", "integer -1"},
		{Date, "infinity", "integer 2147483647"},
		{Time, "01:00:00.5", "integer 3600500000"},
		{Timetz, "01:00:00+01", "integer 61936"},
		{Timestamp, "2000-01-02 00:00:00.000001", "integer 86400000001"},
		{Timestamptz, "-infinity", "integer -9223372036854775808"},
		{Interval, "1 mon -2 days +00:00:00.000064", "text \x02\x03\x80\x01"},
		{JSON, `{"b": 1,  "a":2}`, `text {"b": 1,  "a":2}`},
		{JSONB, `{"b": [null, true, false], "aa": 1.50}`, "text \x07\x15\x02\x01b\x06\x06\x01\x00\x05\x00\x04\x00\x02\x02aa\x03\x04e15 "},
		{Int4.Array, "{}", "text \x00\x00"},
		{Int4.Array, "[0:0][1:2]={{-1,NULL}}", "text \x00\x02\x02\x00\x04\x02\x01\x01\x00"},
		{Bool.Array, "{" + strings.Repeat("f,", 32) + "t}", "text \x00\x01\x42\x02\x40\x00\x00\x00" + strings.Repeat("\x01\x00", 32) + "\x01\x02"},
		{JSONB, "[" + strings.Repeat("null, ", 32) + "true]", "text \x06\x4c\x08\x08\x21\x00\x00\x00\x40\x00\x00\x00" + strings.Repeat("\x01\x00", 32) + "\x05\x00"},
		{Numeric.Array, "{1.0}", "text \x01\x01\x02\x02\x03\x03e1 "},
		{Float8.Array, "{2}", "text \x00\x01\x02\x02\x02\x00\x00\x00\x00\x00\x00\x00\x40"},
		{Bytea.Array, `{"\\x61"}`, "text \x00\x01\x02\x02\x04\x01a"},
		{Interval.Array, "{}", "text \x02\x00"},
		{JSONB.Array, "{}", "text \x05\x00"},
		{testComposite.Array, "{}", "text \x04\x00"},
		{FindByName("int4range"), "[1,)", "text \x00\x01\x0a\x02\x01\x02\x01\x02\x01\x00\x00\x01\x00"},
		{FindByName("numrange"), "empty", "text \x01\x00"},
		{FindByName("nummultirange"), "{(,0]}", "text \x03\x01\x02\x02\x03\x0e\x01\x01\x0a\x02\x01\x00\x00\x01\x02\x03\x01[\x01\x02"},
		{Citext.Array, "{A}", "text \x06\x01\x02\x02\x03\x01A"},
		{Ltree, "a.b", "text a\x01b"},
		{Hstore, `"a"=>"1", "b"=>NULL`, "text \x07\x0b\x02\x01a\x02\x011\x02\x01b\x01\x00"},
		{Money, "-$1,234.50", "integer -123450"},
		{MACAddress, "08:00:2b:01:02:03", "blob \x08\x00\x2b\x01\x02\x03"},
		{SearchVector, "'a':1A 'b'", "blob \x00\x00\x00\x0f\x00\x00\x00\x02\x00a\x00\xff\xfe\xff\xf8\x01b\x00"},
		{SearchQuery, "'a':*A <2> !'b'", "blob \x00\x00\x00\x04\x02\x04\x00\x02\x02\x01\x01\x00\x00b\x00\x01\x08\x01a\x00"},
		{testEnum, "sent", "real 1.5"},
		{testComposite, "(7,)", "text \x01\x80\x5c\x03\x02id\x01\x0e\x01\x82\x90\x35\x03\x05price\x00"},
	}
}

func TestStoredEncodingsAreUnchanged(t *testing.T) {
	for _, test := range listStoredEncodings() {
		value, err := test.valueType.ParseText(&Context{}, []byte(test.text))
		require.NoError(t, err)
		text, err := test.valueType.AppendText(&Context{}, nil, value)
		if actual := describeEncoding(value); actual != test.expected || string(text) != test.text || err != nil {
			t.Errorf("%s %s is stored as %q and read as %s with error %v, expected %q", test.valueType.Name, test.text, actual, text, err, test.expected)
		}
	}
	if names := fmt.Sprint(CustomCollations); names != "[pg_interval_order pg_array_order pg_record_order pg_jsonb_order]" {
		t.Errorf("stored schemas name other collations than %s", names)
	}
}

// FuzzFormats checks that any input fails cleanly, or gives a value that survives both formats.
func FuzzFormats(f *testing.F) {
	var fuzzedTypes []*Type
	for index, test := range listStoredEncodings() {
		value, _ := test.valueType.ParseText(&Context{}, []byte(test.text))
		binary, _ := test.valueType.AppendBinary(&Context{}, nil, value)
		f.Add(uint8(index), false, []byte(test.text))
		f.Add(uint8(index), true, binary)
		fuzzedTypes = append(fuzzedTypes, test.valueType)
	}
	fuzzedTypes = append(fuzzedTypes, Name, CIDR, Text.Array, Timestamptz.Array, Int2Vector)
	zone, err := LoadZone("America/New_York")
	require.NoError(f, err)
	f.Fuzz(func(t *testing.T, typeIndex uint8, isBinary bool, input []byte) {
		c := &Context{Settings: Settings{TimeZone: zone, IntervalStyle: IntervalStyle(len(input) % 3)}}
		valueType, parse := fuzzedTypes[int(typeIndex)%len(fuzzedTypes)], (*Type).ParseText
		if isBinary {
			parse = (*Type).ParseBinary
		}
		value, err := parse(valueType, c, input)
		if err != nil {
			if query.GetClass(err) != query.ClassSQL {
				t.Fatalf("%s %q: error %v has no SQLSTATE", valueType.Name, input, err)
			}
			return
		}
		binary, err := valueType.AppendBinary(c, nil, value)
		require.NoError(t, err)
		if parsed, err := valueType.ParseBinary(c, binary); err != nil || !bytes.Equal(AppendPacked(nil, parsed), AppendPacked(nil, value)) {
			t.Fatalf("%s %q changes in the binary format %q: %v", valueType.Name, input, binary, err)
		}
		text, err := valueType.AppendText(c, nil, value)
		require.NoError(t, err)
		// As in PostgreSQL, the text of the least count of microseconds is out of range.
		parsed, err := valueType.ParseText(c, text)
		// The text of a tsquery omits the parentheses around an associative operator.
		if isExtreme := bytes.Contains(text, []byte("2562047788")) || valueType == SearchQuery && err == nil; !isExtreme && (err != nil || !bytes.Equal(AppendPacked(nil, parsed), AppendPacked(nil, value))) {
			t.Fatalf("%s %q changes in the text format %q: %v", valueType.Name, input, text, err)
		}
	})
}

// FuzzCollations checks texts that are no valid encodings, because SQLite's own dialect can name these collations.
func FuzzCollations(f *testing.F) {
	for index, test := range listStoredEncodings()[1:] {
		f.Add([]byte(test.expected[len("text "):]), []byte(listStoredEncodings()[index].expected[len("text "):]))
	}
	f.Fuzz(func(t *testing.T, left, right []byte) {
		for _, collation := range CustomCollations {
			if order := collation.Compare(left, right); order < -1 || order > 1 || collation.Compare(left, left) != 0 {
				t.Fatalf("%s orders %q and %q as %d, or the former not as equal to itself", collation, left, right, order)
			}
		}
		_ = GetNumeric(query.NewTextBytes(left))
	})
}
