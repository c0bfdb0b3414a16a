package node

import (
	"slices"
	"testing"

	"quorate/internal/consensus/membership"
)

func TestMemberListShowsARemovalOnlyOnceItIsFinal(t *testing.T) {
	rows := membership.Members{{NodeID: "n1"}, {NodeID: "n2"}, {NodeID: "n3"}}
	joint := &membership.View{Members: rows[:2], OldMembers: rows, Removed: []membership.NodeID{"n0", "n3"}}
	if listed := describeView(joint, "n1"); len(listed.Members) != 3 || !slices.Equal(listed.RemovedNodeIDs, []string{"n0"}) {
		t.Errorf("list of the joint view = %+v, expected n3 as a member", listed)
	}
	if listed := describeView(joint.CloneFinal(), "n1"); len(listed.Members) != 2 || len(listed.RemovedNodeIDs) != 2 {
		t.Errorf("list of the final view = %+v, expected n3 as removed", listed)
	}
}
