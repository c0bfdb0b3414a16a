package hrana

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"
	"unicode/utf8"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

const seedBatch = `{"steps":[{"stmt":{"sql":"PRAGMA foreign_keys=off"}},{"stmt":{"sql":"BEGIN IMMEDIATE"}},
	{"condition":{"type":"ok","step":1},"stmt":{"sql":"INSERT INTO t VALUES (changes(), ?)","args":[{"base64":"yv4=","type":"blob"}]}},
	{"condition":{"type":"and","conds":[{"type":"ok","step":2},{"type":"not","cond":{"type":"is_autocommit"}}]},"stmt":{"sql":"COMMIT"}},
	{"condition":{"type":"not","cond":{"type":"ok","step":3}},"stmt":{"sql":"ROLLBACK","want_rows":false}}]}`

func formatArguments(values string) string {
	return formatPipeline("", `{"type":"execute","stmt":{"sql":"A","args":[`+values+`]}}`)
}

func TestInvalidBodyIsRefusedWithItsReason(t *testing.T) {
	deepCondition := strings.Repeat(`{"type":"not","cond":`, 100) + "null" + strings.Repeat("}", 100)
	for _, testCase := range []struct{ body, fragment string }{
		{`{}`, "requests is missing"},
		{`{"requests":[]} x`, "after the JSON document"},
		{`{"requests":[],"requests":[]}`, "occurs twice"},
		{"{\"baton\":\"\xff\"}", "UTF-8"},
		{formatPipeline("", `{"type":"open_stream"}`), "unknown type"},
		{formatPipeline("", `{"type":"execute"}`), "fields of the type execute"},
		{formatPipeline("", `{"type":"execute","stmt":{"sql":"A","sql_id":1}}`), "exactly one"},
		{formatPipeline("", `{"type":"batch","batch":{"steps":[{"condition":`+deepCondition+`}]}}`), "32 levels"},
		{formatPipeline("", strings.Repeat(`{"type":"close"},`, maxElementCount)+`{"type":"close"}`), "250000 pipeline requests"},
		{formatArguments(`{"type":"integer","value":"9223372036854775808"}`), `of the type "integer"`},
		{formatArguments(`{"type":"float","value":null}`), `of the type "float"`},
		{formatArguments(`{"type":"text","value":7}`), `of the type "text"`},
		{formatArguments(`{"type":"blob","base64":"*"}`), `of the type "blob"`},
		{formatArguments(`{"type":"null"}],"named_args":[{"name":"a","value":{"type":"null"}}`), "both args and named_args"},
	} {
		if err := new(decoder).decodeBody([]byte(testCase.body), false); err == nil || !strings.Contains(err.Error(), testCase.fragment) {
			t.Errorf("%.100s: error = %v, expected one with %q", testCase.body, err, testCase.fragment)
		}
	}
}

// FuzzServe checks that only valid JSON is accepted, that every response is valid JSON with one result for
// each request, and that nothing leaks.
func FuzzServe(f *testing.F) {
	f.Add(`{"baton":null,"batch":`+seedBatch+`}`, true)
	f.Add(formatPipeline("", `{"type":"batch","batch":`+seedBatch+`}`, formatStore(1, 1), `{"type":"describe","sql":"SELECT ?3, :a"}`,
		`{"type":"execute","stmt":{"sql_id":1,"named_args":[{"name":":a","value":{"type":"float","value":-1e3}}]}}`,
		`{"type":"sequence","sql":"SAVEPOINT a; ROLLBACK TO a; RELEASE a; PRAGMA main.legacy_alter_table(1); BEGIN"}`,
		`{"type":"close_sql","sql_id":1}`, `{"type":"get_autocommit","extension":[{}]}`, `{"type":"close"}`), false)
	f.Add(formatPipeline(encodePortableBaton(portableState{counters: query.Counters{LastInsertID: 7}}, "clerk"), formatStatement("SELECT last_insert_rowid()")), false)
	f.Fuzz(func(t *testing.T, body string, isCursor bool) {
		server, node := newTestServer()
		call := newCall(body)
		call.IsCursor = isCursor
		response, err := server.Serve(t.Context(), call, nil, nil)
		server.Close()
		expectNoResources(t, server, node)
		if class := query.GetClass(err); class == query.ClassInvalid || class == query.ClassLimit {
			return
		}
		if err != nil || !json.Valid([]byte(body)) {
			t.Fatalf("error = %v, expected a refusal of the body", err)
		}
		var decoded decoder
		require.NoError(t, decoded.decodeBody(call.Body, isCursor))
		for line := range bytes.Lines(response) {
			var document struct{ Results []json.RawMessage }
			if err := json.Unmarshal(line, &document); err != nil || !isCursor && len(document.Results) != len(decoded.requests) {
				t.Fatalf("response %s to %d requests: %v", response, len(decoded.requests), err)
			}
		}
	})
}

// FuzzValues decodes what encoding/json has encoded, with white space, and then what appendRow has encoded.
func FuzzValues(f *testing.F) {
	f.Add("é<\"\x00\u2028😀", []byte{202, 254}, int64(math.MinInt64), 0.1)
	f.Fuzz(func(t *testing.T, text string, blob []byte, integer int64, number float64) {
		if !utf8.ValidString(text) || math.IsNaN(number) || math.IsInf(number, 0) {
			return
		}
		blob = append([]byte{}, blob...)
		expected := []query.Value{query.NewText(text), query.NewBlob(blob), query.NewInteger(integer), query.NewReal(number)}
		standard, err := json.MarshalIndent([]map[string]any{
			{"type": "text", "value": text}, {"type": "blob", "base64": blob},
			{"type": "integer", "value": fmt.Sprint(integer)}, {"type": "float", "value": number},
		}, "", " ")
		require.NoError(t, err)
		for _, encoded := range [][]byte{standard, appendRow(nil, expected)} {
			var decoded decoder
			require.NoError(t, decoded.decodeBody([]byte(formatArguments(string(encoded[1:len(encoded)-1]))), false))
			if !reflect.DeepEqual(decoded.values, expected) {
				t.Fatalf("%s decodes to %v, expected %v", encoded, decoded.values, expected)
			}
		}
	})
}
