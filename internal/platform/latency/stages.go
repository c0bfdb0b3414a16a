package latency

import "github.com/prometheus/client_golang/prometheus"

// The stages of the requests that this process handles. docs/diagnosis.md defines them for operators.
var (
	// Queue is the wait of a client's task for a worker. It is sampled at fixed times, with or without requests.
	Queue Histogram
	// ReadConfirmation lasts until a quorum has confirmed the leader and the database has applied the read index.
	ReadConfirmation Histogram
	// ReadExecution includes page misses and the encoding of the result.
	ReadExecution Histogram
	// ReadForwarding and WriteForwarding are whole calls to the leader, so they include its stages.
	ReadForwarding, WriteForwarding Histogram
	// WriteExecution lasts from the arrival at the writer until the write's batch is sealed, and WriteCommit
	// from then until it is answered.
	WriteExecution, WriteCommit Histogram
	// TransactionBegin is the wait for admission and a connection, and TransactionStatement one statement with its
	// waits for locks. TransactionForwarding is a whole call of a statement to the leader, and CommitForwarding of a commit.
	TransactionBegin, TransactionStatement, TransactionForwarding, CommitForwarding Histogram
	// LogSync is one write of the log to the disk.
	LogSync Histogram
	// PageMiss is one read of a page that the cache lacks.
	PageMiss Histogram
)

// CollectStageMetrics sends a histogram for each stage.
func CollectStageMetrics(metrics chan<- prometheus.Metric) {
	for name, stage := range map[string]*Histogram{
		"queue": &Queue, "read_confirmation": &ReadConfirmation, "read_execution": &ReadExecution, "read_forwarding": &ReadForwarding,
		"write_forwarding": &WriteForwarding, "write_execution": &WriteExecution, "write_commit": &WriteCommit,
		"transaction_begin": &TransactionBegin, "transaction_statement": &TransactionStatement,
		"transaction_forwarding": &TransactionForwarding, "commit_forwarding": &CommitForwarding,
		"log_sync": &LogSync, "page_miss": &PageMiss,
	} {
		metrics <- Sum(stage).BuildMetric("stage_duration_seconds", "Time that requests spend in each stage on this node.", prometheus.Labels{"stage": name})
	}
}
