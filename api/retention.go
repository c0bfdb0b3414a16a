package api

import "time"

// Retention is the state of the expiry of one table's rows. The counts start with the leader.
type Retention struct {
	Database string `json:"database"`
	// Table is the name of the declaring view if that is invalid.
	Table string `json:"table"`
	// BacklogRows counts the rows that had expired at CheckedAt and are not deleted yet. HasLargerBacklog says that
	// the count was stopped early.
	BacklogRows      int64     `json:"backlog_rows"`
	HasLargerBacklog bool      `json:"has_larger_backlog,omitempty"`
	CheckedAt        time.Time `json:"checked_at,omitzero"`
	// SearchSeconds is how long the last search for expired rows took. It is long if no index serves it.
	SearchSeconds float64 `json:"search_seconds"`
	DeletedRows   int64   `json:"deleted_rows"`
	// FailingRows counts the rows of the backlog whose deletion has failed, for example because of a foreign key.
	FailingRows int `json:"failing_rows,omitempty"`
	// Error says why rows are not being deleted. It quotes no value of a row.
	Error string `json:"error,omitempty"`
}
