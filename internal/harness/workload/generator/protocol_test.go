package generator

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"quorate/internal/harness/require"
	"quorate/internal/harness/workload"
	"quorate/internal/harness/workload/workloadtest"
)

var testProtocols = []Protocol{NewHTTP(nil, "", "", workload.SchemaFreight), NewPostgres(nil, workload.Variant{})}

// buildResponses returns the same two rows for each of testProtocols.
func buildResponses() [][]byte {
	const body = `{"results":[{"columns":["a","b"],"values":[[1,"x,]"],[22,""]]}]}`
	var messages []byte
	for _, message := range []pgproto3.BackendMessage{
		&pgproto3.BindComplete{}, &pgproto3.DataRow{Values: [][]byte{[]byte("1"), []byte("x,]")}},
		&pgproto3.DataRow{Values: [][]byte{[]byte("22"), nil}},
		&pgproto3.CommandComplete{CommandTag: []byte("SELECT 2")}, &pgproto3.ReadyForQuery{TxStatus: 'I'},
	} {
		messages, _ = message.Encode(messages)
	}
	return [][]byte{fmt.Appendf(nil, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(body), body), messages}
}

func TestResponseIsCompleteOnlyAfterItsLastByte(t *testing.T) {
	for index, data := range buildResponses() {
		var actual response
		for length := range len(data) + 1 {
			actual.reset()
			if isComplete, err := testProtocols[index].parseResponse(data[:length], &actual); err != nil ||
				isComplete != (length == len(data)) {
				t.Fatalf("%q: isComplete = %v, error = %v", data[:length], isComplete, err)
			}
		}
		if rows, expected := fmt.Sprintf("%q", actual.rows), `[["1" "x,]"] ["22" ""]]`; rows != expected {
			t.Errorf("rows = %s, expected %s", rows, expected)
		}
	}
}

func TestPostgresWriteIsOneGroupWithItsIdempotencyKey(t *testing.T) {
	_, ledger := workloadtest.Load(t, 100)
	operation := ledger.NewSource(0, workload.Mix{}, 1).IssueOperation(workload.TrackShipment)
	backend := pgproto3.NewBackend(bytes.NewReader(testProtocols[1].appendRequest(nil, &operation, 0)), io.Discard)
	var actual string
	for message, err := backend.Receive(); err == nil; message, err = backend.Receive() {
		if bind, isBind := message.(*pgproto3.Bind); isBind {
			actual += fmt.Sprintf("%s+%d ", bind.Parameters[0], len(bind.Parameters)-1)
		} else {
			actual += fmt.Sprintf("%T ", message)[len("*pgproto3."):]
		}
	}
	expected := fmt.Sprintf("%s+0 Execute %s+1 Execute %[2]s+3 Execute Sync ",
		operation.AppendIdempotencyKey(nil), operation.AppendParameter(nil, workload.ParameterTimestamp))
	if actual != expected {
		t.Errorf("messages = %s, expected %s", actual, expected)
	}
}

func TestProtocolsDoNotAllocate(t *testing.T) {
	_, ledger := workloadtest.Load(t, 100)
	buffer, parsed := make([]byte, 0, 4096), new(response)
	for index, data := range buildResponses() {
		for kind := range workload.KindCount {
			operation := ledger.NewSource(0, workload.Mix{}, 1).IssueOperation(kind)
			if allocationCount := require.CountAllocations(func() {
				testProtocols[index].appendRequest(buffer, &operation, 0)
				parsed.reset()
				_, _ = testProtocols[index].parseResponse(data, parsed)
			}); allocationCount != 0 {
				t.Errorf("%T allocates %v times for %s", testProtocols[index], allocationCount, kind)
			}
		}
	}
}

func FuzzParseResponse(f *testing.F) {
	for _, data := range buildResponses() {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, protocol := range testProtocols {
			var parsed response
			if _, err := protocol.parseResponse(data, &parsed); err == nil &&
				(parsed.outcome == outcomeSuccess) != (parsed.failure == nil) {
				t.Errorf("outcome %d has failure %v", parsed.outcome, parsed.failure)
			}
		}
	})
}
