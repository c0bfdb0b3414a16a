package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"quorate/internal/consensus/membership"
	"quorate/internal/node/router"
	"quorate/internal/query"
)

// clockTimeout limits the wait for the clocks of the other members.
const clockTimeout = time.Second

const clockPollInterval, clockWarningInterval = time.Second, 10 * time.Minute

// maxClockLead is how far the leader's clock may be ahead of a peer's that confirms it.
const maxClockLead = time.Second

func (r *memberRelay) registerClockMethod() {
	r.readClock = router.RegisterPeerMethod(r.router, "read-clock", func(context.Context, *membership.Process, none) (int64, error) {
		return r.machine.GetClock().ReadHostClock().UnixMilli(), nil
	})
	r.machine.Jobs.ReadClusterTime = r.readClusterTime
	r.machine.ExpectClockUpdates()
}

// listOtherVoters returns the voters of view, except this process.
func (r *memberRelay) listOtherVoters(view *membership.View) []membership.Member {
	return slices.DeleteFunc(slices.Clone(view.Members), func(member membership.Member) bool {
		return member.Incarnation == r.self.Incarnation() || member.Role != membership.RoleVoter
	})
}

// pollClocks keeps the clock of the commits current on every node, so that a new leader need not ask.
func (r *memberRelay) pollClocks(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	warnings := rate.Sometimes{Interval: clockWarningInterval}
	for ctx.Err() == nil {
		view := r.replicator.State().LatestView
		if hostError := r.updateClock(); hostError.Abs() > maxClockLead {
			warnings.Do(func() {
				r.config.Logger.Warn("the clock of this host disagrees with the other voters, so commits use their time", "ahead_by", hostError.Round(time.Millisecond))
			})
		}
		for _, peer := range r.listOtherVoters(view) {
			calls.Go(func() { r.sampleClock(ctx, peer) })
		}
		r.waitForOtherView(ctx, view, clockPollInterval)
	}
}

func (r *memberRelay) waitForOtherView(ctx context.Context, view *membership.View, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for state := r.replicator.State(); state.LatestView == view && ctx.Err() == nil; state = r.replicator.State() {
		select {
		case <-state.Changed:
		case <-ctx.Done():
		}
	}
}

func (r *memberRelay) sampleClock(ctx context.Context, peer membership.Member) {
	ctx, cancel := context.WithTimeout(ctx, clockTimeout)
	defer cancel()
	requestedAt := time.Now()
	if milliseconds, err := r.readClock(ctx, r.getRelayClient(peer), none{}); err == nil {
		r.machine.GetClock().RecordSample(peer.Incarnation, time.UnixMilli(milliseconds), requestedAt)
		r.updateClock()
	}
}

func (r *memberRelay) updateClock() (hostError time.Duration) {
	view := r.replicator.State().LatestView
	if view.Index == 0 { // The voters are still unknown.
		return 0
	}
	var peers []membership.Incarnation
	for _, peer := range r.listOtherVoters(view) {
		peers = append(peers, peer.Incarnation)
	}
	return r.machine.GetClock().Update(peers)
}

// readClusterTime returns a time that the clocks of a majority of the voters have reached, so that one clock that is
// ahead expires no row early. It returns as soon as that is about the node's own time.
func (r *memberRelay) readClusterTime(ctx context.Context) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, clockTimeout)
	defer cancel()
	now, peers := r.machine.GetClock().ReadHostClock(), r.listOtherVoters(r.replicator.State().LatestView)
	answers := make(chan int64, len(peers))
	for _, peer := range peers {
		go func() {
			milliseconds, _ := r.readClock(ctx, r.getRelayClient(peer), none{}) // It is 0 after an error.
			answers <- milliseconds
		}()
	}
	neededCount, peerTimes := (len(peers)+1)/2, []int64{}
	confirmed := now.UnixMilli()
	for answerCount := 0; neededCount > 0; answerCount++ {
		if len(peerTimes) >= neededCount {
			confirmed = min(now.UnixMilli(), peerTimes[len(peerTimes)-neededCount])
			if answerCount == len(peers) || now.UnixMilli()-confirmed <= maxClockLead.Milliseconds() {
				break
			}
		} else if answerCount == len(peers) {
			return time.Time{}, query.NewError(query.ClassUnavailable, "only %d of %d other voters have reported their clocks", len(peerTimes), len(peers))
		}
		if milliseconds := <-answers; milliseconds > 0 {
			peerTimes = append(peerTimes, milliseconds)
			slices.Sort(peerTimes)
		}
	}
	return time.UnixMilli(confirmed), nil
}
