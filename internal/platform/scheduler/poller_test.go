package scheduler

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestWorkerTakesOverPollingOnlyFromOneThatIsOverdue(t *testing.T) {
	const claimTime = time.Hour
	p, events := newPoller(), make([]unix.EpollEvent, 1)
	p.pollDeadline.Store(int64(claimTime + maxPollTime)) // The owner has lost its processor before its system call.
	p.interruptWait()
	if p.pollSockets(events, claimTime+maxPollTime-1); !p.isInterrupted.Load() {
		t.Fatal("a second worker dispatched an event before maxPollTime had passed")
	}
	if p.pollSockets(events, claimTime+maxPollTime); p.isInterrupted.Load() {
		t.Fatal("no worker dispatched the event after maxPollTime")
	}
	p.interruptWait()
	if p.pollSockets(events, claimTime+maxPollTime); p.isInterrupted.Load() {
		t.Fatal("a finished poll kept the exclusive right to poll")
	}
}
