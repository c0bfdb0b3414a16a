package api

// CommitOutcome is the final outcome of a COMMIT whose answer was lost.
type CommitOutcome struct {
	// Committed is false only if the transaction has not taken effect and never will.
	Committed bool `json:"committed"`
}
