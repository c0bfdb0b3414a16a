package simulator

import (
	"testing"
	"time"
)

func TestVoterWithBlockedAppendsDoesNotSucceedAStalledLeader(t *testing.T) {
	newScenario := func(name string, injectFault func(*host, time.Duration), stallLimit time.Duration) scenario {
		return scenario{name, 5, func(s *script, a, b, _ *host) {
			before := s.statistics.ElectionCount
			injectFault(a, faultDuration)
			b.dropAppends(faultDuration)
			s.expectWriteStall(stallLimit)
			electionCount := s.statistics.ElectionCount - before
			s.expectTrue(electionCount == 1, "one election, not %d", electionCount)
		}}
	}
	runScenarios(t, []scenario{
		newScenario("transfer from a hung disk", (*host).hangDisk, 300*time.Millisecond),
		newScenario("invitation after dropped appends", (*host).dropAppends, time.Second),
	})
}
