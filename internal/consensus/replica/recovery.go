package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
)

// Release 0.4.0 and earlier omit the term.
const recoveryReasonFormat = "operator recovered cluster %s from %s in term %d"

// ParseRecoveryReason returns the former cluster's ID and the term of the survivor's last entry, or 0, if
// reason is that of a view from BuildRecovery.
func ParseRecoveryReason(reason string) (formerClusterID string, lastTerm raft.Term, isRecovery bool) {
	fieldCount, _ := fmt.Sscanf(reason, recoveryReasonFormat, &formerClusterID, new(string), &lastTerm)
	return formerClusterID, lastTerm, fieldCount >= 2
}

// BuildRecovery returns the write that makes self the only voter of the new cluster clusterID, with
// the data at checkpoint. term is the survivor's current term. The database must record the
// write's Reset as its checkpoint. The cluster grows back to its target size as empty nodes join.
// Until then only the current incarnation of self can lead it, so no image of this state can fork it.
// It fences the clusters with replacedIDs.
func BuildRecovery(
	self *membership.Process, checkpoint raft.Base, term raft.Term, clusterID membership.ClusterID, now time.Time,
	replacedIDs ...membership.ClusterID,
) (raft.Write, error) {
	previous, err := membership.DecodeView(checkpoint.View)
	if err != nil {
		return raft.Write{}, fmt.Errorf("recover from checkpoint at index %d: %w", checkpoint.Index, err)
	}
	if previous.IsStandalone() {
		return raft.Write{}, errors.New("recover: a standalone node has no quorum to lose")
	}
	view := &membership.View{
		ClusterID: clusterID, Index: uint64(checkpoint.Index), Members: membership.Members{membership.NewVoter(self)},
		TargetVoterCount: previous.TargetVoterCount, InitialClusterVersion: previous.InitialClusterVersion,
		Removed:   slices.DeleteFunc(previous.Removed, func(nodeID membership.NodeID) bool { return nodeID == self.NodeID }),
		ChangedAt: now, Reason: fmt.Sprintf(recoveryReasonFormat, previous.ClusterID, self.NodeID, checkpoint.Term),
		ReplacedIDs: replacedIDs, Timelines: previous.Timelines,
	}
	// The view reuses the index of an entry that has taken effect. Its only member reads timelines, whatever the cluster version was.
	view.BeginTimeline(membership.Timeline{ID: xxh3.Hash(clusterID[:]), StartIndex: view.Index + 1, ForkIndex: view.Index + 1})
	checkpoint.View = membership.EncodeView(view)
	hardState := &raft.HardState{Term: max(term, checkpoint.Term), ClusterID: clusterID}
	return raft.Write{HardState: hardState, Reset: &checkpoint, Commit: checkpoint.Index}, nil
}
