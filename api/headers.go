package api

// RetrySinceHeader marks any attempt of a write with an Idempotency-Key. Its value is a log index that
// had committed before the first attempt was sent. If the key may have been evicted since then, the
// attempt does not run and its outcome is unknown.
const RetrySinceHeader = "X-Quorate-Retry-Since"

// ClusterIDHeader names the cluster that a request is meant for. A node of any other cluster refuses it.
// The response to an authorized request without this header has it, and ClusterNameHeader.
const ClusterIDHeader = "X-Quorate-Cluster-Id"

// ClusterNameHeader holds the URL-encoded name of the cluster that has answered.
const ClusterNameHeader = "X-Quorate-Cluster-Name"

// WrongClusterMessage starts the refusal of a request whose ClusterIDHeader names another cluster.
// Clients test for ReasonWrongCluster instead, except those of release 0.5.0.
const WrongClusterMessage = "not executed: this node is not a member of the cluster"

// LogIndexHeader accompanies a backup file. Its value is the log index whose state the file holds.
const LogIndexHeader = "X-Quorate-Log-Index"
