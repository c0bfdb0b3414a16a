package client

import (
	"encoding/base64"
	"io"
	"math"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"

	"quorate/internal/harness/require"
)

const sampleResponse = `{"results":[{"columns":["a\"b"],"types":["text"],"time":1.5e-3,"values":[` +
	`[null,0,-9223372036854775808,9223372036854775807,2.0,-0.125,1e+21,5e-324,9e999,-9e999],` +
	`["","é\n\u0000\\😀",["blob",""],["blob","yv4="],["text","/w=="]]],"last_insert_id":-9223372036854775808,"rows_affected":1234567},` +
	`{"values":[[1]],"error_v2":{"message":"no \"t\"","class":"sql"}}],"raft_index":9007199254740993}`

func decodeTwoResults(body io.Reader) (Response, error) {
	return decodeResponse(body, &Request{Statements: make([]Statement, 2)}, &call{})
}

func TestResponseDecodingIsIndependentOfReadBoundaries(t *testing.T) {
	expected := Result{
		Columns: []string{`a"b`}, Types: []string{"text"}, LastInsertID: math.MinInt64, RowsAffected: 1234567,
		Rows: [][]any{
			{nil, int64(0), int64(math.MinInt64), int64(math.MaxInt64), 2.0, -0.125, 1e21, 5e-324, math.Inf(1), math.Inf(-1)},
			{"", "é\n\x00\\😀", []byte{}, []byte{0xca, 0xfe}, "\xff"},
		},
	}
	for offset := range len(sampleResponse) {
		prefix, suffix := sampleResponse[:offset], sampleResponse[offset:]
		for _, remainder := range []io.Reader{strings.NewReader(suffix), iotest.OneByteReader(strings.NewReader(suffix))} {
			actual, err := decodeTwoResults(io.MultiReader(strings.NewReader(prefix), remainder))
			if err != nil || actual.Index != 1<<53+1 || !reflect.DeepEqual(actual.Results[0], expected) {
				t.Fatalf("offset %d: response %+v and error %v, expected result %+v", offset, actual, err, expected)
			}
			if failed := actual.Results[1]; failed.Rows != nil || failed.Error.Message != `no "t"` {
				t.Fatalf("offset %d: result %+v, expected only an error", offset, failed)
			}
		}
	}
}

func TestTruncatedResponseIsRefused(t *testing.T) {
	for length := range len(sampleResponse) {
		if _, err := decodeTwoResults(strings.NewReader(sampleResponse[:length])); err == nil {
			t.Errorf("a prefix of %d bytes was accepted", length)
		}
	}
}

func TestInvalidResultValueIsRefused(t *testing.T) {
	for value := range strings.FieldsSeq(`true {} 9223372036854775808 1. [] ["blob"] ["blob",null] ["blob","?"] ["blob","",""] ["x",""] [[[`) {
		if _, err := decodeTwoResults(strings.NewReader(`{"results":[{},{"values":[[` + value + `]]}]}`)); err == nil {
			t.Errorf("value %s was accepted", value)
		}
	}
}

func TestBlobsDoNotAliasDecoderBuffers(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	var expected []any
	var values []string
	for _, length := range []int{100_000, 31, 32, 33, 34, 35, maxPooledBase64Bytes, 100_001, 0} {
		content := make([]byte, length)
		_, _ = random.Read(content)
		expected, values = append(expected, content), append(values, `["blob","`+base64.StdEncoding.EncodeToString(content)+`"]`)
	}
	actual, err := decodeTwoResults(strings.NewReader(`{"results":[{},{"values":[[` + strings.Join(values, ",") + `]]}]}`))
	require.NoError(t, err)
	if !reflect.DeepEqual(actual.Results[1].Rows, [][]any{expected}) {
		t.Fatal("the decoded blobs differ from the encoded ones")
	}
}

func BenchmarkDecodeResponse(b *testing.B) {
	const header = `{"results":[{"columns":["id","assignee","minutes_spent","score","title"],"values":[`
	const ticket = `[734521,"agent-648",313,65.125,"Cannot open report 16671393 after the upgrade"]`
	for _, benchmark := range []struct{ name, rows string }{
		{"1-row", ticket},
		{"10000-rows", strings.Repeat(ticket+",", 9999) + ticket},
		{"100kb-blob", `[["blob","` + base64.StdEncoding.EncodeToString(make([]byte, 100_000)) + `"]]`},
	} {
		b.Run(benchmark.name, func(b *testing.B) {
			document := header + benchmark.rows + "]}]}"
			request := Request{Statements: make([]Statement, 1), HandleRow: func(int, []string, []any) error { return nil }}
			b.ReportAllocs()
			for b.Loop() {
				_, err := decodeResponse(strings.NewReader(document), &request, &call{})
				require.NoError(b, err)
			}
		})
	}
}
