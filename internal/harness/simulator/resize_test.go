package simulator

import "testing"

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
