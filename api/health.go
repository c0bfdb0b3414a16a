package api

// MemberHealth compares one member with the others, over the last two seconds. Times are in milliseconds.
type MemberHealth struct {
	NodeID string `json:"node_id"`
	// RoundTrip is the median from the node that reports it. QuorumRoundTrip is the time in which a quorum answers the member.
	RoundTrip       float64 `json:"round_trip_ms"`
	QuorumRoundTrip float64 `json:"quorum_round_trip_ms"`
	// Jitter rises with packet loss and pauses, and QueueDelay with a lack of processor time.
	Jitter     float64 `json:"jitter_ms"`
	QueueDelay float64 `json:"queue_delay_ms"`
	// SyncTime is that of a write to the log, and DiskWait the time for which the database keeps a request waiting for its disk.
	SyncTime float64 `json:"sync_ms"`
	DiskWait float64 `json:"disk_wait_ms"`
	ApplyLag float64 `json:"apply_lag_ms"`
	// Utilization is the share of its processors that the member uses, from 0 to 1.
	Utilization float64 `json:"utilization"`
	// Delay is what the member adds to its clients' requests. LeaderDelay estimates the wait of a request if it led.
	Delay       float64 `json:"delay_ms"`
	LeaderDelay float64 `json:"leader_delay_ms"`
	// SlowCause is set while the member's Delay is clearly above those of the other voters.
	SlowCause string `json:"slow_cause,omitempty"`
	// ClientShare is the weight that a load balancer should give the member, from 0 to 1. At 0 it asks its clients to leave.
	ClientShare float64 `json:"client_share"`
}

// FindHealth returns nil if the member has sent no recent health message.
func (s *Status) FindHealth(nodeID string) *MemberHealth {
	for index := range s.Health {
		if s.Health[index].NodeID == nodeID {
			return &s.Health[index]
		}
	}
	return nil
}

// GetClientShare returns MemberHealth.ClientShare, or 1 if that is unknown.
func (s *Status) GetClientShare(nodeID string) float64 {
	if health := s.FindHealth(nodeID); health != nil {
		return health.ClientShare
	}
	return 1
}
