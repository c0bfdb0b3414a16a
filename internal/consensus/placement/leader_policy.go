package placement

import (
	"cmp"
	"slices"
	"time"

	"quorate/internal/consensus/membership"
)

const (
	// confirmationTime is how long a condition must hold before anything moves. It exceeds the window of
	// the measurements by a second, so a single pause moves nothing.
	confirmationTime = 3 * time.Second
	// A leader that is slow within sharedCauseTime of taking over from a slow one probably shares the cause.
	sharedCauseTime = 10 * time.Second
	// A slow leader does not lead again by choice for minSuspension, which doubles with each handover
	// until there has been none for handoverMemory.
	minSuspension  = 30 * time.Second
	handoverMemory = 10 * time.Minute
	// minRetryInterval follows the first transfer of a term, because a failed one stops the service for a moment.
	minRetryInterval = time.Second
	maxBackoffShift  = 8
	// From toleratedHandoverCount recent handovers in the cluster on, each further one takes twice as long.
	toleratedHandoverCount = 3
	// A slow disk stops having an immediate effect after maxFutileDiskCount handovers in a row that did not help.
	maxFutileDiskCount = 2
	// settlingTime is the start of a term, in which reconnecting clients and cold caches make any leader slow.
	settlingTime = time.Second
)

// evidence measures for how much longer a condition has held than not, up to a limit.
type evidence struct{ excess time.Duration }

// observe adds one Interval and reports whether the condition holds and has reached limit. A condition that rests on a
// minimum or a lasting mean has already held for most of a window, so isLasting makes it count double.
func (e *evidence) observe(holds, isLasting bool, limit time.Duration) bool {
	if holds && isLasting {
		e.excess = min(e.excess+2*Interval, limit)
	} else if holds {
		e.excess = min(e.excess+Interval, limit)
	} else {
		e.excess = max(e.excess-Interval, 0)
	}
	return holds && e.excess >= limit
}

// Handover describes a transfer of the leadership that the policy has started.
type Handover struct {
	Target membership.NodeID
	// Cause is empty for a move to the preferred zone.
	Cause              Cause
	Delay, TargetDelay time.Duration
}

// leaderPolicy decides when this process gives up the leadership.
type leaderPolicy struct {
	term leaderTerm
	// handoverCount counts the recent handovers for being slow. The last began at handoverAt.
	handoverCount int
	handoverAt    time.Duration
	// futileCount is that of the term which the last one ended.
	futileCount uint64
}

// leaderTerm starts again in each term.
type leaderTerm struct {
	startedAt            time.Duration
	slowness, preference evidence
	// futileCount is the number of consecutive handovers, up to the one that began this term, that did not help.
	futileCount  uint64
	attemptCount int
	retryAt      time.Duration
}

func (p *leaderPolicy) describeHandovers(now time.Duration, report *Report) {
	age := now - p.handoverAt
	if age >= handoverMemory {
		p.handoverCount = 0
	}
	if p.handoverCount > 0 {
		report.HandoverCount, report.HandoverAge, report.FutileCount = uint64(p.handoverCount), age, p.futileCount
		report.IsSuspended = age < minSuspension<<min(p.handoverCount-1, maxBackoffShift)
	}
}

// rankSuccessors orders the leader's followers, and omits those that are clearly worse than the best. Equal
// voters keep the order of their rows, so that noise does not make the members disagree.
func rankSuccessors(a *Assessment) []*Member {
	voters := slices.DeleteFunc(a.listVoters(a.Leader), func(voter *Member) bool { return voter.CannotLead })
	if len(voters) == 0 {
		return nil
	}
	best := slices.MinFunc(voters, func(a, b *Member) int { return cmp.Compare(a.LeaderDelay, b.LeaderDelay) })
	voters = slices.DeleteFunc(voters, func(voter *Member) bool { return voter.isWorseLeader(best) })
	classify := func(voter *Member) int {
		switch {
		case voter.IsSuspended || voter.IsCold || voter.ClientShare < 1:
			return 2
		case !voter.IsInPreferredZone:
			return 1
		}
		return 0
	}
	slices.SortStableFunc(voters, func(a, b *Member) int { return cmp.Compare(classify(a), classify(b)) })
	return voters
}

// selectTargets runs once in each Interval on the leader. It returns the voters, best first, of which one
// should take over now, and why.
func (p *leaderPolicy) selectTargets(now time.Duration, a *Assessment) (targets []*Member, cause Cause) {
	leader, term := a.Leader, &p.term
	var withFasterDisk, faster, preferred []*Member
	followers := a.listVoters(leader)
	slices.SortStableFunc(followers, func(a, b *Member) int { return cmp.Compare(a.LeaderDelay, b.LeaderDelay) })
	for _, voter := range followers {
		isFaster := leader.isWorseLeader(voter)
		switch {
		case voter.CannotLead:
		case isFaster && hasFasterDisk(a, voter):
			withFasterDisk = append(withFasterDisk, voter)
		case voter.IsSuspended || voter.IsCold || voter.ClientShare < 1:
		case isFaster:
			faster = append(faster, voter)
		case voter.IsInPreferredZone && !leader.IsInPreferredZone && voter.LeaderDelay < leader.LeaderDelay*5/4+minDelayExcess/2:
			preferred = append(preferred, voter)
		}
	}
	term.detectFutileHandover(now, followers, len(withFasterDisk) > 0)
	if term.futileCount >= maxFutileDiskCount {
		faster, withFasterDisk = slices.Concat(withFasterDisk, faster), nil
	}
	isFar := slices.ContainsFunc(faster, leader.isFartherLeader)
	isWorse := isFar || len(faster) > 0 && now-term.startedAt >= settlingTime
	isSlow := term.slowness.observe(isWorse, isFar || leader.isCongested, p.computeConfirmationTime(followers))
	isMisplaced := term.preference.observe(len(preferred) > 0, false, confirmationTime)
	switch {
	case now < term.retryAt:
	case len(withFasterDisk) > 0: // The probes ran the same work on each disk, so chance does not explain them.
		return withFasterDisk, CauseDisk
	case leader.HasRunningJob:
	case isSlow:
		return faster, a.findCause(leader)
	case isMisplaced:
		return preferred, ""
	}
	return nil, ""
}

// hasFasterDisk reports whether the probes alone show that candidate is clearly better than the leader.
func hasFasterDisk(a *Assessment, candidate *Member) bool {
	savedWait := time.Duration(float64(a.Leader.DiskWait) * (1 - a.compareDisks(candidate)))
	return isClearlyWorse(candidate.LeaderDelay+savedWait, candidate.LeaderDelay)
}

// detectFutileHandover notices that this leader is as slow as the one from which it has just taken over.
func (t *leaderTerm) detectFutileHandover(now time.Duration, followers []*Member, hasSlowDisk bool) {
	termAge := now - t.startedAt
	if termAge >= sharedCauseTime || !hasSlowDisk && t.slowness.excess < confirmationTime-2*Interval {
		return
	}
	for _, follower := range followers {
		if follower.HandoverCount > 0 && follower.HandoverAge < termAge+silenceTimeout {
			t.futileCount = max(t.futileCount, follower.FutileCount+1)
		}
	}
}

// computeConfirmationTime is four times as long for each futile handover. It also grows with the cluster's
// recent handovers, because a shared cause may take long to set in.
func (p *leaderPolicy) computeConfirmationTime(followers []*Member) time.Duration {
	handoverCount := p.handoverCount
	for _, follower := range followers {
		handoverCount += int(follower.HandoverCount)
	}
	return confirmationTime << min(max(2*int(p.term.futileCount), handoverCount+1-toleratedHandoverCount), maxBackoffShift)
}

// recordTransfer notes that a transfer has started. If the term continues, it has failed.
func (p *leaderPolicy) recordTransfer(now time.Duration, cause Cause) {
	term := &p.term
	if cause != "" {
		if p.handoverAt, p.futileCount = now, term.futileCount; term.attemptCount == 0 || p.handoverCount == 0 {
			p.handoverCount++
		}
	}
	term.slowness, term.preference = evidence{}, evidence{}
	term.retryAt = now + minRetryInterval<<min(term.attemptCount, maxBackoffShift)
	term.attemptCount++
}
