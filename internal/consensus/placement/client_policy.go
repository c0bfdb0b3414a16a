package placement

import (
	"cmp"
	"slices"
	"time"

	"quorate/internal/consensus/membership"
)

const (
	// A member stays without clients until it has been healthy for minHoldTime. It may be slow only under
	// load, so the time doubles whenever it sheds again within shedMemory of its return.
	minHoldTime  = 5 * time.Second
	maxHoldShift = 6
	shedMemory   = 5 * time.Minute
	// rampTime is the time in which a member's share rises from none to full.
	rampTime = 20 * time.Second
	// The others are overloaded, and need every member, from these values on.
	overloadUtilizationPercent = 95
	overloadQueueDelay         = 4 * maxQueueDelay
)

// clientState is kept by every process for every member, so that a new leader continues its predecessor's verdicts.
type clientState struct {
	slowness   evidence
	isSlow     bool // The evidence has reached confirmationTime.
	slowAt     time.Duration
	isShedding bool
	// shedCount counts the recent periods of shedding. The last was still running at shedAt.
	shedCount int
	shedAt    time.Duration
}

func (s *clientState) observe(now time.Duration, member *Member) {
	// A learner is slow because it catches up, which says nothing about the voter that it becomes.
	isSlow := member.SlowCause != "" && member.SlowCause != CauseCold && member.IsVoter
	if s.isSlow = s.slowness.observe(isSlow, member.isFar || member.isCongested, confirmationTime); s.isSlow {
		s.slowAt = now
	}
}

func (s *clientState) getSuspicion() time.Duration {
	if s.isShedding {
		return confirmationTime + Interval
	}
	return s.slowness.excess
}

// isHolding reports whether a member that sheds its clients has yet to prove that it is healthy.
func (s *clientState) isHolding(now time.Duration) bool {
	return s.isShedding && s.slowAt != 0 && now-s.slowAt < minHoldTime<<min(s.shedCount-1, maxHoldShift)
}

func (s *clientState) applyVerdict(now time.Duration, isShedding bool) {
	if now-s.shedAt >= shedMemory {
		s.shedCount = 0
	}
	if isShedding && !s.isShedding {
		s.shedCount++
	}
	if s.isShedding = isShedding; isShedding {
		s.shedAt = now
	}
}

func (s *clientState) computeShare(now time.Duration) float64 {
	if s.shedCount == 0 {
		return 1
	}
	return min(float64(now-s.shedAt)/float64(rampTime), 1)
}

// clientPolicy has the state of each member of the view.
type clientPolicy map[membership.Incarnation]*clientState

// selectShedding runs on the leader, which never sheds. It returns a minority of the voters at most.
func (p clientPolicy) selectShedding(now time.Duration, a *Assessment, slotCount int) (shedding []membership.Incarnation) {
	remaining, maxCount := a.listVoters(nil), (slotCount-1)/2
	candidates := slices.DeleteFunc(a.listVoters(a.Leader), func(voter *Member) bool {
		return voter.SlowCause != CauseCold && !p[voter.Incarnation].isSlow && !p[voter.Incarnation].isHolding(now)
	})
	// Those that shed already keep their turn, because an exchange would move many connections for little.
	slices.SortStableFunc(candidates, func(a, b *Member) int {
		if isShedding := p[a.Incarnation].isShedding; isShedding != p[b.Incarnation].isShedding {
			return map[bool]int{true: -1, false: 1}[isShedding]
		}
		return cmp.Compare(b.Delay, a.Delay)
	})
	for _, candidate := range candidates {
		others := slices.DeleteFunc(slices.Clone(remaining), func(voter *Member) bool { return voter == candidate })
		if len(shedding) < maxCount && canAbsorbClients(others, p[candidate.Incarnation].isShedding) {
			shedding, remaining = append(shedding, candidate.Incarnation), others
		}
	}
	// A cold learner has no clients, and gets none in the moment after its promotion.
	for _, member := range a.Members {
		if !member.IsVoter && member.SlowCause == CauseCold {
			shedding = append(shedding, member.Incarnation)
		}
	}
	return shedding
}

// canAbsorbClients reports whether voters have room for the clients of one more member. With hasAbsorbed
// they already serve them, and the limits are higher.
func canAbsorbClients(voters []*Member, hasAbsorbed bool) bool {
	var totalPercent uint64
	for _, voter := range voters {
		totalPercent += min(voter.UtilizationPercent, 100)
	}
	count := uint64(len(voters))
	queueDelay := findMedianOf(voters, func(voter *Member) time.Duration { return voter.QueueDelay })
	if hasAbsorbed {
		return totalPercent < overloadUtilizationPercent*count && queueDelay < overloadQueueDelay
	}
	return totalPercent*(count+1) < maxUtilizationPercent*count*count && queueDelay < maxQueueDelay
}
