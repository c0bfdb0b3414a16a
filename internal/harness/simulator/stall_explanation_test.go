package simulator

import (
	"strings"
	"testing"
	"time"
)

func TestExplanationBeginsWithStall(t *testing.T) {
	runScenarios(t, []scenario{{"hung disk and no contact to the leader", 5, func(s *script, a, b, _ *host) {
		s.runFor(time.Second)
		b.hangDisk(time.Minute)
		s.measureWriteStall(time.Second)
		s.failConnection(connection{b, a, false}, time.Minute)
		s.failConnection(connection{b, a, true}, time.Minute)
		s.runFor(12 * time.Second)
		explanation := b.process.replica.Status().Explanation
		s.expectTrue(strings.HasPrefix(explanation, "This node is stalled"), "the stall at the start of %q", explanation)
	}}})
}
