package api

// RetrySinceHeader marks any attempt of a write with an Idempotency-Key. Its value is a log index that
// had committed before the first attempt was sent. If the key may have been evicted since then, the
// attempt does not run and its outcome is unknown.
const RetrySinceHeader = "X-Quorate-Retry-Since"

// ClusterIDHeader names the cluster that a request is meant for. A node of any other cluster refuses it.
const ClusterIDHeader = "X-Quorate-Cluster-Id"

// LogIndexHeader accompanies a backup file. Its value is the log index whose state the file holds.
const LogIndexHeader = "X-Quorate-Log-Index"
