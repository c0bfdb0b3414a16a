package api

// RetrySinceHeader marks a write with an Idempotency-Key as a retry. Its value is a log index that
// had committed before the first attempt was sent. If the key may have been evicted since then, the
// retry does not run and its outcome is unknown.
const RetrySinceHeader = "X-Quorate-Retry-Since"
