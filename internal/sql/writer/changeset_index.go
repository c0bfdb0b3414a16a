package writer

// ChangesetIndex numbers the committed batches from 1. A batch's number, unlike its log index, is known before it is sealed.
type ChangesetIndex interface {
	// GetChangesetCount returns the number of the last batch in the latest version. Only Writer.Start calls it.
	GetChangesetCount() uint64
	// IsEnabled reports whether every member can read idempotency.Record.ChangesetNumber. Any goroutine may call it.
	IsEnabled() bool
	// FindLogIndex returns the log index of a published batch, or 0 if that is no longer known. Any goroutine may call it.
	FindLogIndex(number uint64) uint64
}

// resolveIndex returns result, which has committed, with the log index of the command's first run.
func (w *Writer) resolveIndex(result Result) Result {
	if result.firstChangesetNumber != 0 {
		result.Index = w.options.Changesets.FindLogIndex(result.firstChangesetNumber)
	}
	return result
}

// getChangesetNumber returns idempotency.Record.ChangesetNumber for the unsealed writes.
func (e *executor) getChangesetNumber() uint64 {
	if changesets := e.options.Changesets; changesets == nil || !changesets.IsEnabled() {
		return 0
	}
	return e.changesetCount + 1
}
