package node

import (
	"context"
	"slices"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/node/router"
	"quorate/internal/query"
)

// clockTimeout limits the wait for the clocks of the other members.
const clockTimeout = time.Second

// maxClockLead is how far the leader's clock may be ahead of a peer's that confirms it.
const maxClockLead = time.Second

func (r *memberRelay) registerClockMethod() {
	r.readClock = router.RegisterPeerMethod(r.router, "read-clock", func(context.Context, *membership.Process, none) (int64, error) {
		return time.Now().UnixMilli(), nil
	})
	r.machine.Jobs.ReadClusterTime = r.readClusterTime
}

// readClusterTime returns a time that the clocks of a majority of the voters have reached, so that one clock that is
// ahead expires no row early. It returns as soon as that is about the node's own time.
func (r *memberRelay) readClusterTime(ctx context.Context) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, clockTimeout)
	defer cancel()
	now := time.Now()
	peers := slices.DeleteFunc(slices.Clone(r.replicator.State().LatestView.Members), func(member membership.Member) bool {
		return member.Incarnation == r.self.Incarnation() || member.Role != membership.RoleVoter
	})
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
