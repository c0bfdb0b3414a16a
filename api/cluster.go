// Package api defines the JSON documents of the administration endpoints.
package api

import "time"

// Values of Member.Role.
const (
	MemberVoter   = "voter"
	MemberLearner = "learner"
)

// Member is one row of the membership view.
type Member struct {
	NodeID      string `json:"node_id"`
	Incarnation string `json:"incarnation"`
	Role        string `json:"role"`
	// HasSlot is false for a standby learner.
	HasSlot bool `json:"has_slot"`
	// IsReplica says that the region of the member has no slot, so that it never votes unless an operator says so.
	IsReplica       bool   `json:"replica,omitempty"`
	PeerAddress     string `json:"peer_addr"`
	HTTPAddress     string `json:"http_addr"`
	PostgresAddress string `json:"postgres_addr"`
	// Zone is the failure domain that --zone names.
	Zone string `json:"zone,omitempty"`
}

// Members is the committed membership view.
type Members struct {
	ClusterID        string   `json:"cluster_id"`
	Index            uint64   `json:"index"`
	Leader           string   `json:"leader"`
	TargetVoterCount int      `json:"target_voters"`
	Members          []Member `json:"members"`
	RemovedNodeIDs   []string `json:"removed,omitempty"`
}

// Values of MemberChange.Operation.
const (
	OperationRemove  = "remove"
	OperationReadmit = "readmit"
	OperationReplace = "replace"
	OperationResize  = "resize"
	// OperationSwitch moves the slots to Region.
	OperationSwitch = "switch"
	// OperationPromote makes the replica that receives it, which must have Incarnation and no leader, the only voter of a new cluster.
	// The call returns before that has happened.
	OperationPromote = "promote"
)

// MemberChange is an operator's request to change the membership.
type MemberChange struct {
	Operation string `json:"operation"`
	NodeID    string `json:"node_id,omitempty"`
	// Incarnation, if set, restricts a removal to that incarnation of NodeID.
	Incarnation string `json:"incarnation,omitempty"`
	NewNodeID   string `json:"new_node_id,omitempty"`
	VoterCount  int    `json:"count,omitempty"`
	Region      string `json:"region,omitempty"`
}

// MembershipEvent is one committed change to one row of the view.
type MembershipEvent struct {
	Index  uint64    `json:"index"`
	Time   time.Time `json:"time"`
	NodeID string    `json:"node_id,omitempty"`
	// Action is added, replaced, promoted, demoted, moved, removed, readmitted or resized.
	Action              string `json:"action"`
	Incarnation         string `json:"incarnation,omitempty"`
	PreviousIncarnation string `json:"previous_incarnation,omitempty"`
	Reason              string `json:"reason"`
}

// Verification is the comparison of all replicas at Index.
type Verification struct {
	Index uint64 `json:"index"`
	// Consistent is true if every member answered and all digests are equal.
	Consistent bool            `json:"consistent"`
	Replicas   []ReplicaDigest `json:"replicas"`
}

// ReplicaDigest is the digest of one replica's content, or the reason that it has none.
type ReplicaDigest struct {
	NodeID string `json:"node_id"`
	Digest string `json:"digest,omitempty"`
	Error  string `json:"error,omitempty"`
}
