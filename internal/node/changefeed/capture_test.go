package changefeed

import (
	"testing"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replica"
)

func TestLeaderDelegatesDecodingOnlyToAMajorityOfFollowers(t *testing.T) {
	const term = 7
	for name, test := range map[string]struct {
		voterCount   int
		change       func(*replica.Status)
		expectedTerm uint64
	}{
		"all followers":             {5, func(*replica.Status) {}, term},
		"one silent follower":       {5, func(s *replica.Status) { s.Members[1].IsReachable = false }, term},
		"one silent and one behind": {5, func(s *replica.Status) { s.Members[1].IsReachable, s.Members[2].IsCaughtUp = false, false }, 0},
		"two learners": {5, func(s *replica.Status) {
			s.Members[1].Role, s.Members[2].Role = membership.RoleLearner, membership.RoleLearner
		}, 0},
		"inherited entries": {5, func(s *replica.Status) { s.Applied-- }, 0},
		"joint view":        {5, func(s *replica.Status) { s.LatestView.OldMembers = s.LatestView.Members }, 0},
		"three voters":      {3, func(*replica.Status) {}, 0},
	} {
		status := replica.Status{State: raft.State{
			Term: term, Leader: &membership.Process{Lineage: membership.Lineage{{0}}}, IsLeader: true, IsServing: true, TermCommitIndex: 10, Applied: 10, LatestView: &membership.View{},
		}}
		for index := range test.voterCount {
			member := membership.Member{Incarnation: membership.Incarnation{byte(index)}, Role: membership.RoleVoter, HasSlot: true}
			status.LatestView.Members = append(status.LatestView.Members, member)
			status.Members = append(status.Members, replica.MemberStatus{Member: member, IsReachable: true, IsCaughtUp: true})
		}
		if test.change(&status); getDelegatedTerm(&status) != test.expectedTerm {
			t.Errorf("%s: delegated term = %d, expected %d", name, getDelegatedTerm(&status), test.expectedTerm)
		}
	}
}
