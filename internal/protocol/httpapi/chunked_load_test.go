package httpapi

import (
	"fmt"
	"hash/crc32"
	"io"
	"strings"
	"testing"

	"quorate/internal/query"
)

func TestChunkedDumpBeyondTheBodyLimitIsRestored(t *testing.T) {
	node := newFakeNode()
	node.restore = func(source io.Reader, _ bool) error {
		checksum := crc32.NewIEEE()
		size, err := io.Copy(checksum, source)
		return query.NewError(query.ClassInvalid, "restored %d bytes with checksum %d: %v", size, checksum.Sum32(), err)
	}
	connection := startServer(t, node, Options{}).startRequest("POST /db/load", "", plainText, "Transfer-Encoding: chunked")
	checksum, size := crc32.NewIEEE(), 0
	for size <= maxBodyBytes+1<<20 {
		chunk := fmt.Sprintf("BEGIN; -- %d %s\n", size, strings.Repeat("x", 1<<20))
		if _, err := fmt.Fprintf(connection, "%x\r\n%s\r\n", len(chunk), chunk); err != nil {
			t.Fatalf("the server stopped reading after %d bytes: %v", size, err)
		}
		_, _ = io.WriteString(checksum, chunk)
		size += len(chunk)
	}
	connection.writeText("0\r\n\r\n").readResponse().expectResponse(400, fmt.Sprintf("restored %d bytes with checksum %d", size, checksum.Sum32()))
}
