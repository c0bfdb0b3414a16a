package simulator

import (
	"fmt"
	"strings"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
)

func (h *host) String() string {
	name := fmt.Sprintf("%s#%d@%s", h.dnsName, h.number, h.address)
	if h.process != nil {
		name += fmt.Sprintf("/%.4s", h.process.self.Incarnation())
	}
	return name
}

func formatState(state *raft.State) string {
	leader := "none"
	if state.Leader != nil {
		leader = fmt.Sprintf("%s/%.4s", state.Leader.NodeID, state.Leader.Incarnation())
	}
	return fmt.Sprintf("term %d leader %s serving %t base %d commit %d last %d %s",
		state.Term, leader, state.IsServing, state.BaseIndex, state.Commit, state.LastIndex, formatView(state.LatestView))
}

func formatView(view *membership.View) string {
	if view.IsJoint() {
		return fmt.Sprintf("view %d %s -> %s", view.Index, formatMembers(view.OldMembers), formatMembers(view.Members))
	}
	return fmt.Sprintf("view %d %s", view.Index, formatMembers(view.Members))
}

func formatMembers(members membership.Members) string {
	rows := make([]string, len(members))
	for offset, member := range members {
		rows[offset] = fmt.Sprintf("%s/%.4s", member.NodeID, member.Incarnation)
		if !member.HasSlot {
			rows[offset] += ":standby"
		} else if member.Role == membership.RoleLearner {
			rows[offset] += ":learner"
		}
	}
	return "{" + strings.Join(rows, " ") + "}"
}
