package generator

import (
	"context"
	"net"

	"quorate/internal/harness/workload"
)

// Protocol encodes freight requests and decodes their responses. It is safe for concurrent use.
type Protocol interface {
	// connect returns a connection from dialSocket, possibly inside TLS, after the handshake.
	connect(ctx context.Context, address string) (net.Conn, error)
	// appendRequest encodes one round trip. stepIndex is 0 unless the operation is interactive.
	appendRequest(buffer []byte, operation *workload.Operation, stepIndex int) []byte
	// parseResponse fills an empty response, which then refers to data. An error means that data
	// is malformed.
	parseResponse(data []byte, response *response) (isComplete bool, err error)
	// getVariant returns the statements' variant.
	getVariant() workload.Variant
}

// outcome is what one attempt reveals about its request.
type outcome uint8

const (
	outcomeSuccess outcome = iota
	outcomeNotExecuted
	// outcomeConflict is a rollback because of a concurrent transaction or a leader change.
	outcomeConflict
	outcomeUnknown
	// outcomeKeyReused means that a transaction with other results has committed under the same key.
	outcomeKeyReused
	// outcomeWrong is an error that a valid request must never get.
	outcomeWrong
)

// response is the decoded answer to one attempt. Its slices are reused.
type response struct {
	outcome outcome
	// failure is set unless outcome is outcomeSuccess.
	failure error
	rows    []workload.Row
	values  [][]byte
	// changeCount is the number of statements that reported exactly one changed row.
	changeCount int
	// isInTransaction means that the connection has an open or a failed transaction.
	isInTransaction bool
	// isDraining means that the server asks the client to close the connection.
	isDraining bool
}

func (r *response) reset() { *r = response{rows: r.rows[:0], values: r.values[:0]} }

// endRow makes a row of the last columnCount values.
func (r *response) endRow(columnCount int) {
	r.rows = append(r.rows, r.values[len(r.values)-columnCount:])
}
