package api

// Values of the member "reason" of an error_v2 object. Most errors have none.
const (
	// ReasonKeyReuse refuses a write because a different one has taken effect under its Idempotency-Key.
	ReasonKeyReuse = "key_reuse"
	// ReasonLateRetry refuses an attempt because its key may have been evicted since its RetrySinceHeader.
	ReasonLateRetry = "late_retry"
	// ReasonPartiallyExecuted fails a batched statement whose earlier batches have changed rows.
	ReasonPartiallyExecuted = "partially_executed"
	// ReasonWrongCluster refuses a request whose ClusterIDHeader names another cluster.
	ReasonWrongCluster = "wrong_cluster"
)
