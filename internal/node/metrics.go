package node

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"quorate/api"
	"quorate/internal/consensus/raft"
	"quorate/internal/platform/descriptor"
	"quorate/internal/platform/logqueue"
	"quorate/internal/platform/memory"
)

// metricsCollector reads the node's state at each scrape. It is unchecked: Describe sends nothing.
type metricsCollector struct{ node *Node }

// NewMetricsHandler returns the handler of the Prometheus endpoint. It prefixes the names of additional.
func (n *Node) NewMetricsHandler(additional ...prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	prometheus.WrapRegistererWithPrefix("quorate_", registry).MustRegister(append(additional, metricsCollector{n})...)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

func (metricsCollector) Describe(chan<- *prometheus.Desc) {}

func (c metricsCollector) Collect(metrics chan<- prometheus.Metric) {
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	status, store, network := c.node.GetStatus(), c.node.machine.Store.Statistics(), c.node.transport.GetStatistics()
	consensus := c.node.replicator.GetStatistics()
	toNumber, roleCounts := map[bool]float64{true: 1}, map[string]float64{}
	for _, member := range status.Members {
		roleCounts[member.Role]++
	}
	for _, metric := range []struct {
		name  string
		kind  prometheus.ValueType
		value float64
		help  string
	}{
		{"ready", gauge, toNumber[status.Ready], "1 on a committed, caught-up voter in contact with a leader."},
		{"is_leader", gauge, toNumber[status.State == api.StateLeader], "1 on the serving leader."},
		{"has_leader", gauge, toNumber[status.Leader != ""], "1 if the node is in contact with a leader."},
		{"repairing", gauge, toNumber[status.State == api.StateRepairing], "1 while the database awaits a repair."},
		{"failure_tolerance", gauge, float64(status.FailureTolerance), "Further voters that can fail; -1 without a quorum."},
		{"zone_at_risk", gauge, toNumber[status.Zones != nil && !status.Zones.SurvivesZoneLoss], "1 if the quorum depends on one zone."},
		{"voters", gauge, roleCounts[api.MemberVoter], "Voters in the view."},
		{"learners", gauge, roleCounts[api.MemberLearner], "Learners in the view, standbys included."},
		{"target_voters", gauge, float64(status.TargetVoterCount), "Voters at full strength."},
		{"term", gauge, float64(status.Term), "Current Raft term."},
		{"elections_total", counter, float64(consensus.ElectionCount), "Elections that this node started."},
		{"leader_changes_total", counter, float64(consensus.LeaderChangeCount), "Terms in which this node had a leader."},
		{"suspicion_timeout_seconds", gauge, consensus.SuspicionTimeout.Seconds(), "Silence after which this node suspects its leader."},
		{"stalled", gauge, toNumber[c.node.replicator.State().Stall != raft.StallNone], "1 while the node cannot store, commit or apply."},
		{"follower_reads_total", counter, float64(c.node.traffic.FollowerReadCount.Load()), "Reads that this node executed as a follower."},
		{"forwarded_reads_total", counter, float64(c.node.traffic.ForwardedReadCount.Load()), "Reads that this node sent to the leader."},
		{"commit_index", gauge, float64(status.CommitIndex), "Last log index known to be committed."},
		{"applied_index", gauge, float64(status.AppliedIndex), "Last log index applied to the database."},
		{"checkpoint_index", gauge, float64(status.CheckpointIndex), "Log index of the last durable checkpoint."},
		{"database_bytes", gauge, float64(status.DatabaseBytes), "Size of the database as a SQLite file."},
		{"storage_disk_bytes", gauge, float64(store.DiskBytes), "Size of the page store on disk."},
		{"log_bytes", gauge, float64(c.node.identity.RetainedBytes()), "Size of the retained log on disk."},
		{"disk_size_bytes", gauge, float64(status.Disk.TotalBytes), "Size of the data volume."},
		{"disk_free_bytes", gauge, float64(status.Disk.FreeBytes), "Free space on the data volume."},
		{"disk_headroom_bytes", gauge, float64(status.Disk.HeadroomBytes), "Free space above the reserve. Growing writes need it on a quorum."},
		{"temporary_bytes", gauge, float64(status.Disk.TemporaryBytes), "Disk space of temporary files."},
		{"client_connections", gauge, float64(descriptor.ClientConnectionCount.Load()), "Open client connections of all protocols."},
		{"request_memory_bytes", gauge, float64(memory.Requests.UsedBytes()), "Memory that sessions, request bodies and results have reserved."},
		{"request_memory_limit_bytes", gauge, float64(memory.Requests.LimitBytes()), "The share of --memory-mib beyond which requests are refused."},
		{"cache_bytes", gauge, float64(store.CacheBytes), "Memory of the page cache in use."},
		{"cache_misses_total", counter, float64(store.PageMisses), "Page reads that went to disk."},
		{"corrupt_reads_total", counter, float64(store.CorruptReads), "Reads of stored data that failed verification."},
		{"lost_pages", gauge, float64(len(c.node.lostPages.listLostPages())), "Damaged pages that no reachable member can repair."},
		{"feed_bytes", gauge, float64(c.node.Changes.GetRetainedBytes()), "Changes that this node retains for consumers of the change feed."},
		{"feed_limit_bytes", gauge, float64(c.node.Changes.GetRetentionLimit()), "The size beyond which the oldest retained changes are discarded."},
		{"log_damage_total", counter, float64(logScrubber{c.node.subsystems}.countFindings()), "Findings of damage in the log."},
		{"checkpoints_total", counter, float64(store.Checkpoints), "Checkpoints written."},
		{"storage_written_bytes_total", counter, float64(store.WrittenBytes), "Bytes written to the page store."},
		{
			"writer_stalls_total",
			counter,
			float64(store.WriterStalls),
			"Times that writes waited because the cache was full of dirty pages.",
		},
		{"snapshots_installed_total", counter, float64(status.SnapshotCount), "Snapshots received from peers."},
		{"peer_sent_bytes_total", counter, float64(network.SentBytes), "Bytes of consensus messages sent."},
		{"peer_received_bytes_total", counter, float64(network.ReceivedBytes), "Bytes of consensus messages received."},
		{"peer_dial_failures_total", counter, float64(network.DialFailures), "Failed attempts to open a consensus connection."},
		{"log_lines_dropped_total", counter, float64(logqueue.CountDroppedLines(c.node.config.Logger.Handler())), "Lines that standard error did not accept."},
		{"peer_refused_connections_total", counter, float64(network.RefusedConnections), "Peer connections that failed the handshake."},
	} {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(metric.name, metric.help, nil, nil), metric.kind, metric.value)
	}
	if _, notAfter := c.node.getPeerCertificateValidity(); !notAfter.IsZero() {
		expiry := prometheus.NewDesc("peer_certificate_expiry_timestamp_seconds", "Unix time at which the peer certificate expires.", nil, nil)
		metrics <- prometheus.MustNewConstMetric(expiry, gauge, float64(notAfter.Unix()))
	}
	buildLabels := prometheus.Labels{"version": status.Version, "cluster_name": status.ClusterName, "node_id": status.NodeID}
	metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("build_info", "Always 1.", nil, buildLabels), gauge, 1)
	if archive := status.Archive; archive != nil {
		lag := prometheus.NewDesc("archive_lag_seconds", "Age of the newest state that the archive can restore.", nil, nil)
		metrics <- prometheus.MustNewConstMetric(lag, gauge, archive.LagSeconds)
		index := prometheus.NewDesc("archive_index", "Last log index in the archive.", nil, nil)
		metrics <- prometheus.MustNewConstMetric(index, gauge, float64(archive.ArchivedIndex))
		failing := prometheus.NewDesc("archive_failing", "1 while the log, a checkpoint or the retention of the archive fails.", nil, nil)
		metrics <- prometheus.MustNewConstMetric(failing, gauge, toNumber[archive.Error != ""])
	}
	c.node.traffic.CollectMetrics(metrics)
	c.node.health.CollectMetrics(metrics)
	c.node.collectJobMetrics(metrics)
}
