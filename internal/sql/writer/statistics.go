package writer

import "sync/atomic"

// Statistics counts the work of a Writer since New. Any goroutine may read it.
type Statistics struct {
	// OpenedSessionCount counts how often the executor has loaded the schema.
	OpenedSessionCount atomic.Uint64
}
