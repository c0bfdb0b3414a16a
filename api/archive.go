package api

import "time"

// Archive is the state of continuous backup, as the leader last reported it.
type Archive struct {
	// History names the directory of the archive that the cluster extends.
	History       string `json:"history,omitempty"`
	ArchivedIndex uint64 `json:"archived_index"`
	// CompleteUntil is the time before which every acknowledged write can be restored. It is zero until
	// the first checkpoint is complete.
	CompleteUntil time.Time `json:"complete_until,omitzero"`
	// LagSeconds is the age of CompleteUntil, or the node's uptime while that is zero.
	LagSeconds     float64   `json:"lag_seconds"`
	CheckpointTime time.Time `json:"checkpoint_time,omitzero"`
	// Error is the present obstacle to archiving, if there is one.
	Error string `json:"error,omitempty"`
}
