package httpapi

import (
	"bytes"
	"encoding/json"
	"math"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/valyala/fasthttp"

	"quorate/api/timestamp"
	"quorate/internal/harness/require"
	"quorate/internal/protocol/jsontext"
	"quorate/internal/query"
)

var sampleError = &query.Error{Class: query.ClassSQL, SQLiteCode: 2067, Message: "UNIQUE"}

const sampleErrorFields = `"error":"UNIQUE","error_v2":{"message":"UNIQUE","class":"sql","sqlite":{"code":19,"extended_code":2067}}`

func parseParameters(t *testing.T, queryString string) *urlParameters {
	var arguments fasthttp.Args
	var parameters urlParameters
	arguments.Parse(queryString)
	require.NoError(t, parameters.parse(&arguments))
	return &parameters
}

func TestValuesAreEncodedWithoutLoss(t *testing.T) {
	for _, testCase := range []struct {
		value                               query.Value
		declaredType, queryString, expected string
	}{
		{query.NewInteger(math.MinInt64), "", "", `-9223372036854775808`},
		{query.NewReal(3), "", "", `3.0`},
		{query.NewReal(0.1), "", "", `0.1`},
		{query.NewReal(1e300), "", "", `1e+300`},
		{query.NewReal(math.Inf(-1)), "", "", `-9e999`},
		{query.NewText("a\"\\\n\x00é"), "", "", `"a\"\\\n\u0000é"`},
		{query.NewText("K\xf6"), "text", "", `[75,246]`},
		{query.NewText("K\xf6"), "text", "exact", `["text","S/Y="]`},
		{query.NewBlob([]byte{202, 254}), "", "", `"yv4="`},
		{query.NewBlob([]byte{202, 254}), "", "blob_array", `[202,254]`},
		{query.NewBlob(nil), "", "exact", `["blob",""]`},
		{query.NewInteger(1), "boolean", "", `true`},
		{query.NewInteger(2), "boolean", "", `2`},
		{query.NewInteger(1), "boolean", "exact", `1`},
		{query.NewInteger(1804581000), "timestamp", "", `"2027-03-09T08:30:00Z"`},
		{query.NewInteger(1804581000250), "timestamp", "", `1804581000250`},
		{query.NewInteger(20270309), "date", "", `20270309`},
		{query.NewText("2027-03-09"), "date", "", `"2027-03-09T00:00:00Z"`},
		{query.NewText("2027-03-09"), "date", "exact", `"2027-03-09"`},
		{query.NewText("2027-02-30"), "date", "", `"2027-02-30"`},
		{query.NewText("2027-03-09 08:30"), "datetime", "", `"2027-03-09T08:30:00Z"`},
		{query.NewText("2027-03-09T08:30+02:00"), "datetime", "", `"2027-03-09T08:30:00+02:00"`},
		{query.NewText("2027-03-09 08:30:00.250"), "timestamp", "", `"2027-03-09T08:30:00.25Z"`},
		{query.NewText("2027-03-09 08:30:00.1234567891"), "timestamp", "", `"2027-03-09 08:30:00.1234567891"`},
	} {
		actual := appendValue(nil, testCase.value, testCase.declaredType, parseParameters(t, testCase.queryString))
		if string(actual) != testCase.expected {
			t.Errorf("%s in a %q column with ?%s: %s, expected %s",
				describeValue(testCase.value), testCase.declaredType, testCase.queryString, actual, testCase.expected)
		}
	}
}

func TestResponseShapes(t *testing.T) {
	columns := []query.Column{{Name: "id", DeclaredType: "integer", Table: "t"}, {Name: "id"}}
	nullRow, realRow := []query.Value{query.NewInteger(1), {}}, []query.Value{query.NewInteger(2), query.NewReal(0.5)}
	read := query.Result{Columns: columns, Rows: [][]query.Value{realRow}, Outcome: query.Outcome{RowsAffected: 1}}
	write := query.Result{Outcome: query.Outcome{RowsAffected: 1, LastInsertID: 41}}
	failed := query.Result{Columns: columns, Rows: read.Rows, Outcome: query.Outcome{Error: sampleError}}
	for _, testCase := range []struct {
		queryString string
		results     []query.Result
		expected    string
	}{
		{"raft_index", []query.Result{{}, write}, `[{},{"last_insert_id":41,"rows_affected":1}],"raft_index":42`},
		{"associative=false", []query.Result{read}, `[{"columns":["id","id"],"types":["integer","real"],"values":[[2,0.5]]}]`},
		{"exact", []query.Result{read}, `[{"columns":["id","id"],"types":["integer","real"],"values":[[2,0.5]],"rows_affected":1}]`},
		{"qualify_columns", []query.Result{{Columns: columns}}, `[{"columns":["t.id","id"],"types":["integer",""]}]`},
		{
			"",
			[]query.Result{{Columns: columns, Rows: [][]query.Value{nullRow, realRow}}},
			`[{"columns":["id","id"],"values":[[1,null],[2,0.5]],"types":["integer","real"]}]`,
		},
		{"associative", []query.Result{read, {}}, `[{"types":{"id":"integer","id:1":"real"},"rows":[{"id":2,"id:1":0.5}]},{"rows":null}]`},
		{"associative", []query.Result{{Columns: columns[:1]}}, `[{"types":{"id":"integer"},"rows":[]}]`},
		{"", []query.Result{failed, {}}, `[{` + sampleErrorFields + `},{}]`},
		{"queue&errors=v1", []query.Result{failed}, `[{"error":"UNIQUE"}],"error":"UNIQUE","sequence_number":42`},
	} {
		var encoder resultEncoder
		encoder.beginResponse(parseParameters(t, testCase.queryString))
		require.NoError(t, replayResults(testCase.results...)(t.Context(), nil, &encoder))
		encoder.endResponse(42, nil)
		if expected := `{"results":` + testCase.expected + `}`; string(encoder.buffer) != expected {
			t.Errorf("?%s: %s, expected %s", testCase.queryString, encoder.buffer, expected)
		}
	}
}

func TestRenamedColumnsAreDistinct(t *testing.T) {
	names := []string{"a", "a:1", "a", "a", "a:2"}
	if renameDuplicates(names); !slices.Equal(names, []string{"a", "a:1", "a:2", "a:3", "a:2:1"}) {
		t.Fatalf("renamed to %q", names)
	}
}

func FuzzEncoderAgreesWithEncodingJSON(f *testing.F) {
	f.Add("a long text with \"quotes\", [brackets], {}: \\ and \x1f\x7f é\\", uint(9))
	f.Fuzz(func(t *testing.T, text string, cutIndex uint) {
		timestamp.Parse(text)
		document := append(jsontext.AppendString([]byte(`{"empty":[],"texts":[`), text), "]}"...)
		var decoded map[string][]string
		require.NoError(t, json.Unmarshal(document, &decoded))
		if utf8.ValidString(text) && decoded["texts"][0] != text {
			t.Fatalf("%q was encoded as %s", text, document)
		}
		var expected bytes.Buffer
		var formatter indenter
		require.NoError(t, json.Indent(&expected, document, "", indentation))
		cutIndex %= uint(len(document))
		actual := formatter.appendIndented(formatter.appendIndented(nil, document[:cutIndex]), document[cutIndex:])
		if strings.TrimSuffix(string(actual), "\n") != expected.String() {
			t.Fatalf("indented as %s, expected %s", actual, &expected)
		}
	})
}
