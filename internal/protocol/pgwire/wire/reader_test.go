package wire

import (
	"bytes"
	"encoding/binary"
	"io"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/platform/memory"
	"quorate/internal/query"
)

func appendBody(input []byte, declaredBytes, sentBytes int) []byte {
	return append(binary.BigEndian.AppendUint32(input, uint32(lengthBytes+declaredBytes)), make([]byte, sentBytes)...)
}

func TestMessageReservesMemoryInProportionToTheReceivedBytes(t *testing.T) {
	const receivedBytes = 200_000
	reader := NewReader(bytes.NewReader(appendBody(nil, 16<<20, receivedBytes)))
	defer reader.ReleaseMemory()
	_, err := reader.ReadBody(query.MaxRequestBytes)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	if usedBytes := memory.Requests.UsedBytes(); usedBytes > 10*receivedBytes {
		t.Errorf("%d bytes are reserved for %d received ones", usedBytes, receivedBytes)
	}
}

func TestMessageThatIsRefusedMidwayIsSkippedAndHoldsNoMemory(t *testing.T) {
	occupiedBytes := memory.Requests.LimitBytes() - 1<<20
	memory.Requests.Acquire(occupiedBytes)
	defer memory.Requests.Release(occupiedBytes)
	reader := NewReader(bytes.NewReader(appendBody(appendBody(nil, 1<<20, 1<<20), 7, 7)))
	defer reader.ReleaseMemory()
	_, err := reader.ReadBody(query.MaxRequestBytes)
	require.ErrorIs(t, err, ErrMemoryExhausted)
	heldBytes := memory.Requests.UsedBytes() - occupiedBytes
	reader.ReleaseMemory()
	if body, err := reader.ReadBody(query.MaxRequestBytes); len(body) != 7 || heldBytes != 0 {
		t.Errorf("the next body has %d bytes (error %v) and %d bytes were held, expected 7 and 0", len(body), err, heldBytes)
	}
}
