package httpapi

import (
	"bytes"
	"fmt"
	"net"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

const shipmentBody = `[["SELECT id, customer_id, status, origin, destination, weight_grams, updated_at, details FROM shipments WHERE id = ?",483920]]`

var shipmentResult = query.Result{
	Columns: []query.Column{
		{Name: "id", DeclaredType: "integer"}, {Name: "customer_id", DeclaredType: "bigint"},
		{Name: "status", DeclaredType: "integer"}, {Name: "origin", DeclaredType: "text"},
		{Name: "destination", DeclaredType: "text"}, {Name: "weight_grams", DeclaredType: "bigint"},
		{Name: "updated_at", DeclaredType: "bigint"}, {Name: "details", DeclaredType: "text"},
	},
	Rows: [][]query.Value{{
		query.NewInteger(483920), query.NewInteger(48392), query.NewInteger(3), query.NewText("Rotterdam"), query.NewText("Singapore"),
		query.NewInteger(1250000), query.NewInteger(1804581000), query.NewText(strings.Repeat("fragile ", 25)),
	}},
}

// BenchmarkCodec decodes the request for one shipment and encodes its response.
func BenchmarkCodec(b *testing.B) {
	var state exchange
	writeResults := replayResults(shipmentResult)
	b.ReportAllocs()
	for b.Loop() {
		state.body = append(state.body[:0], shipmentBody...)
		_, err := state.decoder.decodeBody(state.body, false)
		state.encoder.beginResponse(&state.parameters)
		if err != nil || writeResults(b.Context(), nil, &state.encoder) != nil {
			b.Fatal("the shipment could not be decoded or encoded")
		}
		state.encoder.endResponse(0, nil)
	}
}

// BenchmarkServer reads one shipment from a node that does no work.
func BenchmarkServer(b *testing.B) {
	measureRoundTrips(b, startShipmentServer(b))
}

// BenchmarkSocketsAlone is the floor of BenchmarkServer: its server parses and formats nothing.
func BenchmarkSocketsAlone(b *testing.B) {
	listener, response := listenOnLoopback(b), []byte(strings.Repeat("fragile ", 75))
	answerRequests := func(socket net.Conn) {
		defer socket.Close()
		for buffer, err := make([]byte, 4096), error(nil); err == nil; {
			if _, err = socket.Read(buffer); err == nil {
				_, err = socket.Write(response)
			}
		}
	}
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go answerRequests(socket)
		}
	}()
	measureRoundTrips(b, listener.Addr().String())
}

// measureRoundTrips reports the CPU time of client and server together, over 64 connections.
func measureRoundTrips(b *testing.B, address string) {
	var sentCount atomic.Int64
	var clients sync.WaitGroup
	var before, after syscall.Rusage
	b.ReportAllocs()
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	for range 64 {
		connection, buffer := dialAddress(b, address), make([]byte, 4096)
		clients.Go(func() {
			for sentCount.Add(1) <= int64(b.N) {
				if err := readShipment(connection, buffer); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	clients.Wait()
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	b.ReportMetric(float64(after.Utime.Nano()-before.Utime.Nano())/float64(b.N), "user-ns/op")
	b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/float64(b.N), "cpu-ns/op")
}

// BenchmarkNewConnections opens 2,000 connections and sends one request on each. Its figures include
// the client. Use -benchtime 1x, because later iterations reuse pooled memory.
func BenchmarkNewConnections(b *testing.B) {
	const connectionCount = 2000
	measureMemory := func() (liveBytes, allocatedBytes float64) {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc + statistics.StackInuse), float64(statistics.TotalAlloc)
	}
	address, buffer := startShipmentServer(b), make([]byte, 4096)
	for b.Loop() {
		initialLiveBytes, initialAllocatedBytes := measureMemory()
		var sockets [connectionCount]net.Conn
		for index := range sockets {
			var err error
			sockets[index], err = net.Dial("tcp", address)
			require.NoError(b, err)
			require.NoError(b, readShipment(sockets[index], buffer))
		}
		liveBytes, allocatedBytes := measureMemory()
		b.ReportMetric((liveBytes-initialLiveBytes)/connectionCount, "live-B/connection")
		b.ReportMetric((allocatedBytes-initialAllocatedBytes)/connectionCount, "allocated-B/connection")
		for _, socket := range sockets {
			socket.Close()
		}
	}
}

var shipmentRequest = []byte(formatRequest("POST /db/query", shipmentBody, "Content-Type: application/json", "Host: 127.0.0.1:4001"))

func startShipmentServer(t testing.TB) (address string) {
	node := newFakeNode()
	node.run = replayResults(shipmentResult)
	return startServer(t, node, Options{LoopbackOnly: true}).address
}

func readShipment(socket net.Conn, buffer []byte) error {
	if _, err := socket.Write(shipmentRequest); err != nil {
		return err
	}
	count, err := socket.Read(buffer)
	if err == nil && !bytes.Contains(buffer[:count], []byte("fragile")) {
		return fmt.Errorf("the response is %q, expected a shipment", buffer[:count])
	}
	return err
}

func BenchmarkDecoder(b *testing.B) {
	for name, body := range map[string]string{
		"point":     shipmentBody,
		"1000-rows": "[" + strings.Repeat(`["INSERT INTO t VALUES (?, ?, ?)",483920,19.99,"Rotterdam \"Maasvlakte\""],`, 1000) + `"SELECT 1"]`,
		"100-KB":    `[["INSERT INTO t VALUES (?)","` + strings.Repeat("fragile ", 12_500) + `"]]`,
	} {
		b.Run(name, func(b *testing.B) {
			var state exchange
			b.ReportAllocs()
			for b.Loop() {
				state.body = append(state.body[:0], body...)
				if _, err := state.decoder.decodeBody(state.body, false); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
