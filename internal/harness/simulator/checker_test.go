package simulator

import (
	"fmt"
	"testing"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
)

// In each case, intact processes of n1 to n3 have stored an entry of the term, and the joint view removes n5,
// which a mismatched process answers for. The cases differ in the process of n4.
func TestCheckerRequiresEveryIntactProcessForAColdReversal(t *testing.T) {
	const term = 7
	type slotState struct {
		isIntact  bool
		term      raft.Term
		lastIndex raft.Index
	}
	holder, mismatched := slotState{true, term, 1}, slotState{false, term, 0}
	for name, test := range map[string]struct {
		state    slotState
		expected bool
	}{
		"intact with the entry":         {holder, true},
		"intact without the entry":      {slotState{true, term, 0}, false},
		"mismatched in the term":        {mismatched, true},
		"mismatched in an earlier term": {slotState{false, term - 1, 0}, false},
	} {
		c := newChecker(nil)
		var members membership.Members
		for index, state := range []slotState{holder, holder, holder, test.state, mismatched} {
			nodeID := membership.NodeID(fmt.Sprintf("n%d", index+1))
			lineage := membership.Lineage{{1, byte(index)}, {2, byte(index)}}
			members = append(members, membership.Member{NodeID: nodeID, Incarnation: lineage[0], Role: membership.RoleVoter, HasSlot: true})
			if !state.isIntact {
				lineage = lineage[1:]
			}
			c.incarnations[lineage[len(lineage)-1]] = &incarnationRecord{
				process: &membership.Process{NodeID: nodeID, Lineage: lineage}, latestLineage: lineage,
				hardState: raft.HardState{Term: state.term}, lastIndexByTerm: map[raft.Term]raft.Index{term: state.lastIndex},
			}
		}
		joint := &membership.View{OldMembers: members, Members: members[:4]}
		if actual := c.isInheritedReversal(joint, &membership.View{Members: members}, term); actual != test.expected {
			t.Errorf("%s: isInheritedReversal = %t, expected %t", name, actual, test.expected)
		}
	}
}
