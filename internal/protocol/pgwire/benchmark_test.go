package pgwire

import (
	"bytes"
	"context"
	"io"
	"net"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"quorate/internal/harness/require"
	"quorate/internal/protocol/pgwire/datatype"
	"quorate/internal/protocol/pgwire/wire"
	"quorate/internal/query"
)

var startupMessage = wire.AppendMessage(nil, &pgproto3.StartupMessage{
	ProtocolVersion: protocolVersion, Parameters: map[string]string{"user": "quorate"},
})

func encodeLines(lines ...string) (encoded []byte) {
	for _, line := range lines {
		for _, message := range parseLine(line) {
			encoded = wire.AppendMessage(encoded, message)
		}
	}
	return encoded
}

// constantNode answers each read with one shipment, so that only the adapter's work is measured.
type constantNode struct {
	testNode
	description query.Description
	row         []query.Value
}

func newConstantNode() *constantNode {
	node := &constantNode{description: query.Description{SchemaVersion: 1, ReturnsRows: true}}
	for name := range strings.FieldsSeq("id customer_id status weight_grams updated_at") {
		node.description.Columns = append(node.description.Columns, query.Column{Name: name, DeclaredType: "bigint", TypeOID: uint32(datatype.Int8)})
		node.row = append(node.row, query.NewInteger(123456))
	}
	for index, text := range []string{"Rotterdam", "Singapore", strings.Repeat("x", 200)} {
		node.description.Columns = append(node.description.Columns, query.Column{
			Name: []string{"origin", "destination", "details"}[index], DeclaredType: "text", TypeOID: uint32(datatype.Text),
		})
		node.row = append(node.row, query.NewText(text))
	}
	return node
}

func (n *constantNode) Describe(_ context.Context, statement *query.Statement) (*query.Description, error) {
	if statement.IsPostgres() && statement.Analysis.MayWrite {
		return &query.Description{}, nil
	}
	return &n.description, nil
}

func (n *constantNode) Query(_ context.Context, request *query.Request, results query.ResultWriter) (err error) {
	for index := 0; index < len(request.Statements) && err == nil; index++ {
		if err = results.BeginRows(n.description.Columns); err == nil {
			err = results.WriteRow(n.row)
		}
		if err == nil {
			err = results.EndStatement(query.Outcome{Tag: "SELECT"})
		}
	}
	return err
}

func (n *constantNode) Execute(_ context.Context, request *query.Request, results query.ResultWriter) (_ uint64, err error) {
	for index := 0; index < len(request.Statements) && err == nil; index++ {
		err = results.EndStatement(query.Outcome{RowsAffected: 1, Tag: "UPDATE"})
	}
	return 1, err
}

// scriptedSocket returns input, and then request for as long as shouldRepeat returns true.
type scriptedSocket struct {
	net.TCPConn
	input, request        []byte
	shouldRepeat          func() bool
	readCount, writeCount int
	// response is the output since the last request started.
	response []byte
}

func (s *scriptedSocket) Read(buffer []byte) (int, error) {
	if len(s.input) == 0 {
		if !s.shouldRepeat() {
			return 0, io.EOF
		}
		s.input, s.response = s.request, s.response[:0]
	}
	length := copy(buffer, s.input)
	s.input = s.input[length:]
	s.readCount++
	return length, nil
}

func (s *scriptedSocket) Write(data []byte) (int, error) {
	s.response = append(s.response, data...)
	s.writeCount++
	return len(data), nil
}

var (
	preparation = append(bytes.Clone(startupMessage), encodeLines(
		"Parse read SELECT * FROM shipments WHERE id = $1",
		"Parse key SELECT set_config('quorate.idempotency_key', $1, true)",
		"Parse update UPDATE shipments SET status = $1, origin = $2 WHERE id = $3",
		"Parse begin BEGIN ISOLATION LEVEL SERIALIZABLE, READ WRITE", "Parse commit COMMIT", "Sync")...)

	benchmarkRequests = []struct {
		name    string
		request []byte
	}{
		{"prepared_binary_read", append(wire.AppendMessage(nil, &pgproto3.Bind{
			PreparedStatement: "read", ParameterFormatCodes: []int16{1},
			Parameters: [][]byte{make([]byte, 8)}, ResultFormatCodes: []int16{1},
		}), encodeLines("Execute -", "Sync")...)},
		{"prepared_text_read", encodeLines("Bind - read 123456", "Describe P -", "Execute -", "Sync")},
		{"prepared_write", encodeLines("Bind - key 0123456789abcdef", "Describe P -", "Execute -",
			"Bind - update 1 Hamburg 123456", "Execute -", "Bind - update 2 Bremen 7", "Execute -", "Sync")},
		{"prepared_transaction", encodeLines("Bind - begin", "Execute -", "Bind - update 1 Hamburg 123456", "Execute -",
			"Bind - key 0123456789abcdef", "Execute -", "Bind - commit", "Execute -", "Sync")},
		{
			"unnamed_read",
			encodeLines("Parse - SELECT * FROM shipments WHERE id = $1", "Bind - - 123456", "Describe P -", "Execute -", "Sync"),
		},
		{"simple_read", encodeLines("Query SELECT * FROM shipments WHERE id = 123456")},
	}
)

func serveRequests(t testing.TB, database string, socket *scriptedSocket) {
	socket.input = append(wire.AppendMessage(nil, &pgproto3.StartupMessage{
		ProtocolVersion: protocolVersion, Parameters: map[string]string{"user": "quorate", "database": database},
	}), preparation[len(startupMessage):]...)
	newConnection(NewServer(newConstantNode(), Options{}), socket, 1).serveClient()
	if !bytes.Contains(socket.response, []byte("SELECT 1")) || bytes.Contains(socket.response, []byte("SERROR")) {
		t.Fatalf("the last response is %q, expected a result", socket.response)
	}
}

func BenchmarkRequest(b *testing.B) {
	for _, database := range []string{"quorate", "postgres"} {
		for _, test := range benchmarkRequests {
			b.Run(database+"/"+test.name, func(b *testing.B) {
				b.ReportAllocs()
				serveRequests(b, database, &scriptedSocket{request: test.request, shouldRepeat: b.Loop})
			})
		}
	}
}

// BenchmarkUncachedRequest sends a text that never recurs, so every request is parsed and translated.
func BenchmarkUncachedRequest(b *testing.B) {
	request, number := encodeLines("Query SELECT * FROM shipments WHERE origin = '1000000000'"), int64(1e9)
	digits := request[bytes.IndexByte(request, '\'')+1:]
	b.ReportAllocs()
	serveRequests(b, "quorate", &scriptedSocket{request: request, shouldRepeat: func() bool {
		number++
		digits = strconv.AppendInt(digits[:0], number, 10)
		return b.Loop()
	}})
}

func BenchmarkIdleConnectionMemory(b *testing.B) {
	const connectionCount = 2000
	measureMemory := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc + statistics.StackInuse)
	}
	for b.Loop() {
		server, isIdle, released := NewServer(newConstantNode(), Options{}), make(chan bool), make(chan bool)
		initialBytes := measureMemory()
		for range connectionCount {
			server.startConnection(&scriptedSocket{input: append(bytes.Clone(preparation), benchmarkRequests[2].request...), shouldRepeat: func() bool {
				isIdle <- true
				return <-released
			}})
			<-isIdle
		}
		b.ReportMetric((measureMemory()-initialBytes)/connectionCount, "B/connection")
		close(released)
		require.NoError(b, server.Shutdown(b.Context()))
	}
}

func TestPreparedRequestTakesOneReadOneWriteAndNoAllocation(t *testing.T) {
	for _, database := range []string{"quorate", "postgres"} {
		t.Run(database, func(t *testing.T) { checkPreparedRequests(t, database) })
	}
}

func checkPreparedRequests(t *testing.T, database string) {
	for _, test := range benchmarkRequests[:4] {
		requestCount := 0
		isIdle, shouldRepeat, allocationCount := make(chan bool), make(chan bool), make(chan float64, 1)
		socket := &scriptedSocket{request: test.request, shouldRepeat: func() bool {
			isIdle <- true
			return <-shouldRepeat
		}}
		go func() {
			<-isIdle
			socket.readCount, socket.writeCount = 0, 0
			allocationCount <- require.CountAllocations(func() {
				requestCount++
				shouldRepeat <- true
				<-isIdle
			})
			close(shouldRepeat)
		}()
		serveRequests(t, database, socket)
		if count := <-allocationCount; count != 0 || socket.readCount != requestCount || socket.writeCount != requestCount {
			t.Errorf("%s: %v allocations per request, %d reads and %d writes for %d requests",
				test.name, count, socket.readCount, socket.writeCount, requestCount)
		}
	}
}

func (*scriptedSocket) RunHandshake(handshake func() error) error { return handshake() }
func (*scriptedSocket) SetResetOnClose(bool) error                { return nil }
func (*scriptedSocket) HasPeerClosed() bool                       { return false }

func (*scriptedSocket) RemoteAddr() net.Addr { return &net.TCPAddr{} }
