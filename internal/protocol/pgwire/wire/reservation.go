package wire

import (
	"bytes"

	"quorate/internal/platform/memory"
	"quorate/internal/sql/query"
)

const (
	// copyCount allows for a message, its queued copy, and the encoding that is hashed or forwarded.
	copyCount = 3
	// syntaxNodeBytes estimates the syntax tree and the translation of one list element of SQL text.
	syntaxNodeBytes = 512
	// The connection limit bounds the first unbudgetedBytes of each request, and the limit of a
	// connection's queue bounds whatever exceeds maxReservedBytes.
	unbudgetedBytes  = 16 << 10
	maxReservedBytes = copyCount * 2 * query.MaxRequestBytes
)

// ErrMemoryExhausted means that a message was skipped. The next one can still be read.
var ErrMemoryExhausted = query.NewError(query.ClassOverloaded, "%v", memory.ErrExhausted)

// reservation is the share of memory.Requests that the messages of one request hold.
type reservation struct{ messageBytes, reservedBytes int64 }

// addMessage reports whether the budget admits a further message of length bytes.
func (r *reservation) addMessage(length int) bool {
	r.messageBytes = min(r.messageBytes+copyCount*int64(length), maxReservedBytes)
	return length == 0 || r.raiseTo(r.messageBytes)
}

// addSyntaxTree reports whether the budget admits the parsing of the SQL text in body.
func (r *reservation) addSyntaxTree(body []byte) bool {
	return r.raiseTo(r.messageBytes + syntaxNodeBytes*int64(bytes.Count(body, []byte(","))))
}

func (r *reservation) raiseTo(totalBytes int64) bool {
	missingBytes := totalBytes - unbudgetedBytes - r.reservedBytes
	if missingBytes <= 0 {
		return true
	}
	if !memory.Requests.TryAcquire(missingBytes) {
		return false
	}
	r.reservedBytes += missingBytes
	return true
}

// ReleaseMemory must follow each request, and the end of the connection.
func (r Reader) ReleaseMemory() {
	if r.reservation.reservedBytes > 0 {
		memory.Requests.Release(r.reservation.reservedBytes)
	}
	*r.reservation = reservation{}
}
