package health

import (
	"cmp"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"

	"quorate/api"
	"quorate/internal/consensus/placement"
)

// loggedVerdicts are the last verdicts that the log has.
type loggedVerdicts struct {
	handover   *placement.Handover
	isShedding bool
}

func (s *Service) logVerdicts(assessment *placement.Assessment) {
	current := loggedVerdicts{assessment.Handover, isShedding(assessment)}
	if handover := current.handover; handover != s.logged.handover && handover != nil {
		s.config.Logger.Warn("transferring the leadership", "target", handover.Target, "reason", explainHandover(handover.Cause),
			"delay", handover.Delay, "target_delay", handover.TargetDelay)
	}
	if hasBegun := current.isShedding && !s.logged.isShedding; hasBegun && assessment.Self.IsCold {
		s.config.Logger.Info("leaving clients to other nodes until the cache is warm")
	} else if hasBegun {
		s.config.Logger.Warn("asking clients to use other nodes", "cause", cmp.Or(assessment.Self.SlowCause, "the leader's measurements"), "delay", assessment.Self.Delay)
	} else if s.logged.isShedding && !current.isShedding {
		s.config.Logger.Info("accepting clients again")
	}
	s.logged = current
}

func explainHandover(cause placement.Cause) string {
	switch cause {
	case "":
		return "the target is in --preferred-leader-zone"
	case placement.CauseDisk:
		return "the disk is slower than those of the other voters and delays writes"
	}
	return fmt.Sprintf("this node is slower than the target (%s)", cause)
}

// AddToStatus fills in status.Health, and explains why this node sheds its clients.
func (s *Service) AddToStatus(status *api.Status) {
	assessment := s.config.Replicator.GetAssessment()
	for offset := range assessment.Members {
		member := &assessment.Members[offset]
		status.Health = append(status.Health, api.MemberHealth{
			NodeID: string(member.NodeID), RoundTrip: toMilliseconds(member.RoundTrip), QuorumRoundTrip: toMilliseconds(member.QuorumRoundTrip),
			Jitter: toMilliseconds(member.Jitter), QueueDelay: toMilliseconds(member.QueueDelay), SyncTime: toMilliseconds(member.SyncTime),
			DiskWait: toMilliseconds(member.DiskWait), ApplyLag: toMilliseconds(member.ApplyLag), Utilization: float64(member.UtilizationPercent) / 100,
			Delay: toMilliseconds(member.Delay), LeaderDelay: toMilliseconds(member.LeaderDelay), SlowCause: string(member.SlowCause),
			ClientShare: member.ClientShare,
		})
	}
	if isShedding(assessment) {
		status.Reason += fmt.Sprintf(" It asks its clients to use other nodes, because it is slower than they are (%s).",
			cmp.Or(string(assessment.Self.SlowCause), "until a moment ago"))
	}
}

func toMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

// CollectMetrics sends this node's own figures, and its round trip to each peer.
func (s *Service) CollectMetrics(metrics chan<- prometheus.Metric) {
	collectHostMetrics(metrics)
	assessment := s.config.Replicator.GetAssessment()
	self := assessment.Self
	if self == nil {
		return
	}
	sendGauge := func(name, help string, labels prometheus.Labels, value float64) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), prometheus.GaugeValue, value)
	}
	for _, member := range assessment.Members {
		if member.RoundTrip > 0 {
			sendGauge("peer_round_trip_seconds", "Median round trip to a member.", prometheus.Labels{"peer": string(member.NodeID)}, member.RoundTrip.Seconds())
		}
	}
	for component, value := range map[string]time.Duration{
		"quorum_round_trip": self.QuorumRoundTrip, "jitter": self.Jitter, "queue": self.QueueDelay, "disk": self.DiskWait, "apply": self.ApplyLag,
	} {
		sendGauge("delay_component_seconds", "The measurements behind delay_seconds.", prometheus.Labels{"component": component}, value.Seconds())
	}
	sendGauge("delay_seconds", "What this node adds to the requests of its clients.", nil, self.Delay.Seconds())
	sendGauge("leader_delay_seconds", "Estimated wait of a request if this node led.", nil, self.LeaderDelay.Seconds())
	sendGauge("slow", "1 while this node's delay is clearly above those of the other voters.", nil, map[bool]float64{true: 1}[self.SlowCause != ""])
	sendGauge("client_share", "Weight for load balancers. At 0 the node asks its clients to leave.", nil, self.ClientShare)
}

// collectHostMetrics sends nothing without /proc.
func collectHostMetrics(metrics chan<- prometheus.Metric) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	statistics, err := filesystem.Stat()
	if err != nil {
		return
	}
	cpu := statistics.CPUTotal
	description := prometheus.NewDesc("host_cpu_seconds_total", "CPU time of the whole machine. A hypervisor withheld the stolen part.", []string{"mode"}, nil)
	for mode, seconds := range map[string]float64{
		"busy": cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ, "stolen": cpu.Steal, "idle": cpu.Idle + cpu.Iowait,
	} {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, seconds, mode)
	}
}
