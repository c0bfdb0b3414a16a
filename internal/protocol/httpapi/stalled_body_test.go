package httpapi

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"quorate/internal/platform/memory"
	"quorate/internal/query"
)

func TestBodyReservesMemoryInProportionToTheReceivedBytes(t *testing.T) {
	const receivedBytes = 100_000
	e := exchange{server: &Server{bufferBudget: memory.NewBudget(1 << 30)}}
	stream := io.MultiReader(iotest.HalfReader(strings.NewReader(strings.Repeat(" ", receivedBytes))), iotest.ErrReader(iotest.ErrTimeout))
	err := e.bufferBody(&bodyReader{connection: &connection{}, stream: stream, remainingBytes: maxBodyBytes})
	if query.GetClass(err) != query.ClassInvalid || len(e.body) != receivedBytes || e.reservedBytes > 10*receivedBytes {
		t.Errorf("%d bytes are reserved for %d received ones (error %v)", e.reservedBytes, len(e.body), err)
	}
}
