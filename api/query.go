package api

import "time"

// Values of Query.WaitingFor.
const (
	WaitLeader      = "leader"    // No leader is known.
	WaitExecution   = "execution" // The statement is running.
	WaitCommit      = "commit"    // A write is queued behind short writes, or is being replicated.
	WaitWriter      = "writer"    // Another write, whose wait is WaitExecution, occupies the writer.
	WaitClient      = "client"    // The client is receiving rows.
	WaitTransaction = "idle in transaction"
)

// Query is a running or finished request, or an open interactive transaction.
type Query struct {
	// ID is unique in the cluster. A transaction keeps one ID for all its statements.
	ID string `json:"id"`
	// NodeID is the node that serves the client.
	NodeID        string    `json:"node_id"`
	Protocol      string    `json:"protocol"`
	User          string    `json:"user"`
	ClientAddress string    `json:"client_address"`
	StartTime     time.Time `json:"start_time"`
	// Seconds is the age of a running query or transaction, and the duration of a finished query.
	Seconds float64 `json:"seconds"`
	// SQL has "?" in place of each literal, and at most about 1 KiB.
	SQL string `json:"sql"`
	// WaitingFor is empty for a finished query.
	WaitingFor string `json:"waiting_for,omitempty"`
	// RowCount counts the rows that a finished query returned or changed.
	RowCount int64 `json:"rows"`
	// ErrorClass is set for a finished query that failed.
	ErrorClass string `json:"error_class,omitempty"`
}

// QueryStatistics sums the executions of one statement, whatever its literals and parameters.
type QueryStatistics struct {
	SQL        string `json:"sql"`
	CallCount  int64  `json:"calls"`
	ErrorCount int64  `json:"errors"`
	RowCount   int64  `json:"rows"`
	// TotalSeconds includes waiting. The statements of one request get equal shares of its duration.
	TotalSeconds float64 `json:"total_seconds"`
	MaxSeconds   float64 `json:"max_seconds"`
}

// QueryReport merges the entries of all members that answer. It needs no quorum.
type QueryReport[Entry any] struct {
	Queries []Entry `json:"queries"`
	// OmittedCount further entries exist, each of which sorts after those in Queries.
	OmittedCount int `json:"omitted"`
	// NodeErrors holds, by node ID, why a member's entries are missing.
	NodeErrors map[string]string `json:"node_errors,omitempty"`
}
