package writer

import "time"

// slowStatements remembers the statements of loops that change many rows at a time. Each run would delay all other writes.
// It holds the monotonic time of the last slow run by a hash of the normalized text.
type slowStatements map[uint64]time.Duration
