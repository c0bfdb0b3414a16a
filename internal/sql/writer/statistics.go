package writer

import "sync/atomic"

// Statistics counts the work of a Writer since New. Any goroutine may read it.
type Statistics struct {
	// OpenedSessionCount counts how often the executor has loaded the schema.
	OpenedSessionCount atomic.Uint64
	// The next two fields count the statements of interactive transactions that the executor has skipped and repeated.
	SkippedQueryCount, RepeatedStatementCount atomic.Uint64
}
