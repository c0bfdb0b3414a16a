package wire

import (
	"quorate/internal/platform/memory"
	"quorate/internal/query"
)

const (
	// copyCount allows for a message, its queued copy, and the encoding that is hashed or forwarded.
	copyCount = 3
	// The connection limit bounds the first unbudgetedBytes of each request, and the limit of a
	// connection's queue bounds whatever exceeds maxReservedBytes.
	unbudgetedBytes  = 16 << 10
	maxReservedBytes = copyCount * 2 * query.MaxRequestBytes
)

// ErrMemoryExhausted is the refusal of a reservation. After a refused message, the next one can still be read.
var ErrMemoryExhausted = query.NewError(query.ClassOverloaded, "%v", memory.ErrExhausted)

// reservation is the share of memory.Requests that the messages of one request hold.
type reservation struct {
	memory.Reservation
	messageBytes int64
}

// addMessage reports whether the budget admits a further message of length bytes.
func (r *reservation) addMessage(length int) bool {
	r.messageBytes = min(r.messageBytes+copyCount*int64(length), maxReservedBytes)
	return length == 0 || r.RaiseTo(r.messageBytes-unbudgetedBytes)
}

// ReleaseMemory must follow each request, and the end of the connection.
func (r Reader) ReleaseMemory() {
	r.reservation.Resize(0)
	r.reservation.messageBytes = 0
}
