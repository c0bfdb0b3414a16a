package history

import (
	"fmt"
	"slices"

	"quorate/api"
)

// CheckView checks a sampled view. previous is one that was returned before this one was requested, or
// the zero value.
func CheckView(previous, current api.Members) error {
	isListed := map[[2]string]bool{}
	for _, member := range current.Members {
		nodeKey, incarnationKey := [2]string{member.NodeID, ""}, [2]string{"", member.Incarnation}
		if isListed[nodeKey] || isListed[incarnationKey] || member.Incarnation == "" || member.PeerAddress == "" {
			return fmt.Errorf("%w: view %+v does not list node %s once with one incarnation and address",
				ErrViolation, current, member.NodeID)
		}
		isListed[nodeKey], isListed[incarnationKey] = true, true
	}
	switch {
	case previous.ClusterID != "" && current.ClusterID != previous.ClusterID:
		return fmt.Errorf("%w: cluster ID changed from %s to %s", ErrViolation, previous.ClusterID, current.ClusterID)
	case current.Index < previous.Index:
		return fmt.Errorf("%w: stale view %+v was returned after view %+v", ErrViolation, current, previous)
	case current.Index == previous.Index && !slices.Equal(current.Members, previous.Members):
		return fmt.Errorf("%w: index %d has two views: %+v and %+v", ErrViolation, current.Index, previous, current)
	}
	return nil
}

// CheckServingProcess checks a process that answered a read between the samples before and after.
// status is its own, taken after the read. A learner row there excuses it, because a view takes effect
// before it commits. So does a voter row from a view that the same leader has appended since after, as in a cold start.
func CheckServingProcess(before, after api.Members, status api.Status) error {
	isListed := slices.ContainsFunc(after.Members, func(member api.Member) bool { return member.Incarnation == status.Incarnation })
	isJoining := slices.ContainsFunc(status.Members, func(member api.MemberStatus) bool {
		return member.Incarnation == status.Incarnation && (member.Role == api.MemberLearner || hasCommittedView(status, after))
	})
	if before.Index == after.Index && !isListed && !isJoining {
		return fmt.Errorf("%w: node %s served a read as incarnation %s, which view %+v does not list; its status is %+v",
			ErrViolation, status.NodeID, status.Incarnation, after, status)
	}
	return nil
}

func hasCommittedView(status api.Status, view api.Members) bool {
	return status.ClusterID == view.ClusterID && status.Leader == view.Leader && status.CommitIndex >= view.Index
}

// MayAwaitOwnRow reports whether a later status can excuse a process that CheckServingProcess has rejected. The rows in
// the status of a follower come from its leader's last report, which can precede its own view.
func MayAwaitOwnRow(after api.Members, status api.Status) bool {
	return status.State == api.StateFollower && hasCommittedView(status, after)
}
