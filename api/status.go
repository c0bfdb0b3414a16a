package api

import "time"

// Values of Status.State.
const (
	StateLeader    = "leader"
	StateFollower  = "follower"
	StateLearner   = "learner"
	StateJoining   = "joining"   // The view has no row for this incarnation.
	StateNoQuorum  = "no-quorum" // A member that knows no leader.
	StateRepairing = "repairing" // The database is damaged or outdated.
	StateRemoved   = "removed"
)

// Status is one node's local account of itself and of the cluster.
type Status struct {
	// ClusterVersion is the format of new log entries. It rises once every member supports a newer one.
	ClusterVersion uint64 `json:"cluster_version"`

	Version     string `json:"version"`
	ClusterName string `json:"cluster_name"`
	ClusterID   string `json:"cluster_id"`
	NodeID      string `json:"node_id"`
	Incarnation string `json:"incarnation"`
	// StartVerdict says why the process kept or changed its incarnation.
	StartVerdict string `json:"start_verdict"`
	State        string `json:"state"`
	// Reason says why the node is in State and, if an operator must act, what to do.
	Reason string `json:"reason"`
	// Ready is true only on a committed, caught-up voter or replica in contact with a leader.
	Ready           bool    `json:"ready"`
	Leader          string  `json:"leader"`
	Term            uint64  `json:"term"`
	LastLogTerm     uint64  `json:"last_log_term"`
	LastLogIndex    uint64  `json:"last_log_index"`
	CommitIndex     uint64  `json:"commit_index"`
	AppliedIndex    uint64  `json:"applied_index"`
	CheckpointIndex uint64  `json:"checkpoint_index"`
	DatabaseBytes   int64   `json:"database_bytes"`
	UptimeSeconds   float64 `json:"uptime_seconds"`
	// LastLogTime is the leader's time at the last write in the log. Only a replica without a leader reports it.
	LastLogTime time.Time `json:"last_log_time,omitzero"`
	// SnapshotCount is the number of snapshots that this process has installed.
	SnapshotCount int `json:"snapshot_count"`
	// FailureTolerance is the number of further voters that can fail without a loss of service.
	// It is -1 without a quorum.
	FailureTolerance int            `json:"failure_tolerance"`
	TargetVoterCount int            `json:"target_voters"`
	Members          []MemberStatus `json:"members"`
	// Health compares the members that have sent a recent health message. It needs cluster version 6.
	Health []MemberHealth `json:"health,omitempty"`
	Disk   *Disk          `json:"disk,omitempty"`
	// Zones is nil unless every member with a slot has a zone.
	Zones *Zones `json:"zones,omitempty"`
	// Archive is nil without --archive-url.
	Archive *Archive `json:"archive,omitempty"`
	// AwaitsArchiveBacklog says that the node is not ready because it still copies the entries that the archive lacks.
	AwaitsArchiveBacklog bool `json:"awaits_archive_backlog,omitempty"`
	// AwaitsFeedBacklog says that the node is not ready because it still copies the changes that consumers have not confirmed.
	AwaitsFeedBacklog bool `json:"awaits_feed_backlog,omitempty"`
	// CatchUp is set while this node catches up.
	CatchUp *CatchUp `json:"catch_up,omitempty"`
	Reads   Traffic  `json:"reads"`
	Writes  Traffic  `json:"writes"`
	// ClientTraffic is nil in the first second of the process.
	ClientTraffic *ClientTraffic `json:"client_traffic,omitempty"`
}

// Zones says how the voters in contact are spread over the zones.
type Zones struct {
	// SurvivesZoneLoss is true if a quorum remains after the loss of any one zone.
	SurvivesZoneLoss bool `json:"survives_zone_loss"`
	// Critical lists the zones whose loss would leave no quorum.
	Critical    []string       `json:"critical,omitempty"`
	VoterCounts map[string]int `json:"voters"`
}

// MemberStatus is a row of the node's latest view, with what the leader knows of that member.
type MemberStatus struct {
	Member
	Reachable    bool   `json:"reachable"`
	MatchIndex   uint64 `json:"match_index"`
	AppliedIndex uint64 `json:"applied_index"`
	// Stalled says that the member answers the leader but stores no log entries, as on a full or hung disk.
	Stalled bool `json:"stalled,omitempty"`
	MemberReport
}

// IsWorkingVoter reports whether the member is a voter that answers the leader and stores its entries.
func (m *MemberStatus) IsWorkingVoter() bool {
	return m.Role == MemberVoter && m.Reachable && !m.Stalled
}

// MemberReport is what a member tells the leader about itself. It is empty for a silent member.
type MemberReport struct {
	ClientTraffic *ClientTraffic `json:"client_traffic,omitempty"`

	Version string `json:"version,omitempty"`
	// MaxClusterVersion is the highest Status.ClusterVersion that the member's release supports.
	MaxClusterVersion uint64   `json:"max_cluster_version,omitempty"`
	Disk              *Disk    `json:"disk,omitempty"`
	CatchUp           *CatchUp `json:"catch_up,omitempty"`
}

// Disk describes the volume of a node's data directory.
type Disk struct {
	TotalBytes int64 `json:"total_bytes"`
	FreeBytes  int64 `json:"free_bytes"`
	// ReserveBytes is kept free for the log and checkpoints.
	ReserveBytes int64 `json:"reserve_bytes"`
	// HeadroomBytes is FreeBytes without the reserve and the pages that await a checkpoint. Writes that
	// enlarge the database are refused unless the leader and a quorum have headroom for them.
	HeadroomBytes  int64 `json:"headroom_bytes"`
	TemporaryBytes int64 `json:"temporary_bytes"`
}

// Values of CatchUp.Phase.
const (
	PhaseSnapshot    = "snapshot"
	PhaseReplay      = "replay"
	PhaseStabilizing = "stabilizing"
	PhaseStandby     = "standby"
)

// CatchUp is the progress of a learner or of a repair. The unit is bytes in PhaseSnapshot and log
// entries otherwise.
type CatchUp struct {
	Phase         string  `json:"phase"`
	Completed     uint64  `json:"completed"`
	Total         uint64  `json:"total"`
	RatePerSecond float64 `json:"rate_per_second"`
	// SecondsLeft is -1 if the node is not gaining on the leader.
	SecondsLeft float64 `json:"seconds_left"`
	// The remaining fields describe PhaseSnapshot. Pass is 1 until every page has arrived, and each further pass moves
	// the pages that have changed meanwhile.
	Pass int `json:"pass,omitempty"`
	// Paced says that the latency of clients limits the rate.
	Paced   bool            `json:"paced,omitempty"`
	Sources []CatchUpSource `json:"sources,omitempty"`
}

// CatchUpSource is a member that sends pages of a snapshot.
type CatchUpSource struct {
	PeerAddress string `json:"peer_address"`
	// ReceivedBytes counts compressed bytes.
	ReceivedBytes uint64 `json:"received_bytes"`
}

// Traffic summarizes the requests that a node answered in the last second.
type Traffic struct {
	PerSecond       float64 `json:"per_second"`
	P50Milliseconds float64 `json:"p50_ms"`
	P99Milliseconds float64 `json:"p99_ms"`
}

// IsReadyStandby reports whether the node is a caught-up standby of a cluster at full strength.
func (s *Status) IsReadyStandby() bool {
	voterCount := 0
	for _, member := range s.Members {
		if member.IsWorkingVoter() {
			voterCount++
		}
	}
	return s.CatchUp != nil && s.CatchUp.Phase == PhaseStandby && voterCount >= s.TargetVoterCount && !s.AwaitsArchiveBacklog && !s.AwaitsFeedBacklog
}
