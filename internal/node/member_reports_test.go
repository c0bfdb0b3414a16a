package node

import (
	"testing"

	"quorate/api"
	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replica"
)

func TestNewLeaderAwaitsAVoterThatHasOnlyReportedInAnEarlierTerm(t *testing.T) {
	var reports memberReports
	self, voter := membership.Incarnation{1}, membership.Member{Incarnation: membership.Incarnation{2}, Role: membership.RoleVoter}
	reports.storeReport(voter.Incarnation, api.MemberReport{})
	for _, step := range []struct {
		term                  raft.Term
		isReachable, expected bool
	}{{1, true, false}, {3, false, true}, {3, true, false}} {
		status := replica.Status{
			State: raft.State{IsLeader: true, Term: step.term}, Members: []replica.MemberStatus{{Member: voter, IsReachable: step.isReachable}},
		}
		if actual := reports.isAwaitingVoters(&status, self); actual != step.expected {
			t.Errorf("%+v: isAwaitingVoters = %t", step, actual)
		}
	}
}
