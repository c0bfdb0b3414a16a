package simulator

import (
	"testing"

	"quorate/internal/consensus/autopilot"
	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/replica"
)

// requestThreeVotersAtOnce takes the slots of the last two of five voters in one change, as a leader of release 0.4.0 does.
func requestThreeVotersAtOnce(leader *replica.Replica) autopilot.Result {
	view := leader.State().LatestView
	if !leader.CanProposeView() || view.Members.CountSlots() != 5 {
		return leader.ResizeCluster(3)
	}
	next := view.CloneFinal()
	next.TargetVoterCount = 3
	for _, surplus := range view.Members[3:] {
		surplus.Role, surplus.HasSlot = membership.RoleLearner, false
		next.SetMember(surplus)
	}
	leader.ProposeView(next)
	return autopilot.Result{Outcome: autopilot.OutcomePending}
}

func TestResizeSurvivesFLossesAndALeaderRestart(t *testing.T) {
	runScenarios(t, []scenario{
		{"five to three", 5, func(s *script, a, _, _ *host) { runRestartDuringChange(s, requestResize(3), a, s.members[1:3]) }},
		{"seven to three", 7, func(s *script, a, _, _ *host) { runRestartDuringChange(s, requestResize(3), a, s.members[1:4]) }},
		{"seven to five", 7, func(s *script, a, _, _ *host) { runRestartDuringChange(s, requestResize(5), a, s.members[1:4]) }},
		{"last step from five to three", 5, func(s *script, a, _, _ *host) {
			s.completeRequest(requestResize(4))
			runRestartDuringChange(s, requestResize(3), a, s.members[1:2])
		}},
	})
}
