package raft

import (
	"testing"
	"time"
)

func TestOnlyALongBacklogOfALearnerIsSpread(t *testing.T) {
	for name, test := range map[string]struct {
		isVoter                  bool
		backlog                  Index
		minDuration, maxDuration time.Duration
	}{
		"voter":          {true, 100_000, 0, 0},
		"short backlog":  {false, replayBurstCount, 0, 0},
		"medium backlog": {false, replayBurstCount + minReplayRate, 900 * time.Millisecond, time.Second},
		"long backlog":   {false, 1_000_000, 2400 * time.Millisecond, replaySpreadDuration},
	} {
		const startIndex = 500
		core, peer := &Core{}, &progress{isVoter: test.isVoter}
		core.log.last.Index = startIndex + test.backlog
		for peer.enterMode(modeStream, startIndex); peer.next <= core.log.last.Index; {
			if core.isAheadOfReplayPlan(peer) {
				core.now += time.Millisecond
			} else {
				peer.next++
			}
		}
		if core.now < test.minDuration || core.now > test.maxDuration {
			t.Errorf("%s: the replay took %s, expected %s to %s", name, core.now, test.minDuration, test.maxDuration)
		}
	}
}
