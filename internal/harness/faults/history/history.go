// Package history checks recorded client calls against the promises of the database. It performs no I/O
// and shares no logic with the server.
package history

import "errors"

// ErrViolation is wrapped by every error that proves a broken promise.
var ErrViolation = errors.New("promise violated")

// Outcome is what a client learned about its call.
type Outcome string

// The outcomes.
const (
	Acknowledged Outcome = "acknowledged"
	NotExecuted  Outcome = "not-executed"
	Unknown      Outcome = "unknown"
)

// Call describes one request or interactive transaction.
type Call struct {
	// Start and End are nanoseconds on one monotonic clock.
	Start, End int64
	Outcome    Outcome
	// Route and Error are evidence only.
	Route string `json:",omitempty"`
	Error string `json:",omitempty"`
}
