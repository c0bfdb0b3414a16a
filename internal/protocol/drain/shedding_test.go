package drain

import (
	"testing"
	"time"
)

func TestClientWithoutAnotherAddressReconnectsRarely(t *testing.T) {
	var state State
	var interval time.Duration
	connectTime, connectCount := time.Millisecond, 0
	for now := time.Second; now < 61*time.Second; now += sheddingPollInterval {
		interval = state.advanceShedding(now, interval, true)
		if state.IsAskedToLeave(connectTime) {
			connectTime, connectCount = now+time.Millisecond, connectCount+1
		}
	}
	if connectCount != 9 || !state.IsShedding() || state.IsDraining() {
		t.Errorf("%d reconnections in a minute, expected 9; shedding %t, draining %t", connectCount, state.IsShedding(), state.IsDraining())
	}
	if state.IsAskedToLeave(0) {
		t.Error("an unused connection was asked to leave")
	}
	if state.advanceShedding(time.Hour, interval, false) != 0 || state.IsShedding() || state.IsAskedToLeave(time.Millisecond) {
		t.Error("the node still sheds after the verdict has ended")
	}
}
