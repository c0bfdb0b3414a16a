package httpapi

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/valyala/fasthttp"

	"quorate/internal/sql/query"
)

// answerWithEncodingJSON does the work of requestDecoder and resultEncoder with encoding/json.
func answerWithEncodingJSON(body io.Reader, response io.Writer) error {
	var statements [][]any
	decoder := json.NewDecoder(body)
	decoder.UseNumber()
	if err := decoder.Decode(&statements); err != nil {
		return err
	}
	for _, parameter := range statements[0][1:] {
		decodeReferenceValue(parameter)
	}
	type entry struct {
		Columns []string `json:"columns"`
		Types   []string `json:"types"`
		Values  [][]any  `json:"values"`
	}
	count := len(shipmentResult.Columns)
	result := entry{make([]string, count), make([]string, count), [][]any{make([]any, count)}}
	for index, column := range shipmentResult.Columns {
		result.Columns[index], result.Types[index] = column.Name, column.DeclaredType
		if value := shipmentResult.Rows[0][index]; value.Kind() == query.KindText {
			result.Values[0][index] = string(value.Bytes())
		} else {
			result.Values[0][index] = value.Integer()
		}
	}
	return json.NewEncoder(response).Encode(struct {
		Results []entry `json:"results"`
	}{[]entry{result}})
}

func BenchmarkCodecWithEncodingJSON(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		if err := answerWithEncodingJSON(strings.NewReader(shipmentBody), io.Discard); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkServerWithNetHTTP(b *testing.B) {
	listener := listenOnLoopback(b)
	go func() {
		_ = http.Serve(listener, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			response.Header().Set("Content-Type", contentTypeJSON)
			if err := answerWithEncodingJSON(request.Body, response); err != nil {
				b.Error(err)
			}
		}))
	}()
	measureRoundTrips(b, listener.Addr().String())
}

func BenchmarkServerWithFastHTTPAndEncodingJSON(b *testing.B) {
	listener := listenOnLoopback(b)
	go func() {
		_ = fasthttp.Serve(listener, func(request *fasthttp.RequestCtx) {
			request.SetContentType(contentTypeJSON)
			if err := answerWithEncodingJSON(bytes.NewReader(request.PostBody()), request); err != nil {
				b.Error(err)
			}
		})
	}()
	measureRoundTrips(b, listener.Addr().String())
}

func BenchmarkServerWithFastHTTPAndOwnCodec(b *testing.B) {
	listener, writeResults := listenOnLoopback(b), replayResults(shipmentResult)
	go func() {
		_ = fasthttp.Serve(listener, func(request *fasthttp.RequestCtx) {
			pooled := roundTripPool.Get().(*roundTrip)
			defer roundTripPool.Put(pooled)
			state := &pooled.exchange
			_, _ = state.decoder.decodeBody(request.PostBody(), false)
			state.encoder.beginResponse(&state.parameters)
			_ = writeResults(b.Context(), nil, &state.encoder)
			state.encoder.endResponse(0, nil)
			request.SetContentType(contentTypeJSON)
			request.SetBody(state.encoder.buffer)
		})
	}()
	measureRoundTrips(b, listener.Addr().String())
}

func BenchmarkLargeBody(b *testing.B) {
	body := `[["INSERT INTO t VALUES (?)","` + strings.Repeat(`fragile\n`, 7<<20) + `"]]`
	buffer := []byte(body)
	b.Run("own", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			copy(buffer, body)
			if _, err := new(requestDecoder).decodeBody(buffer, false); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("library", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			copy(buffer, body)
			if err := json.Unmarshal(buffer, new([][]any)); err != nil {
				b.Fatal(err)
			}
		}
	})
}
