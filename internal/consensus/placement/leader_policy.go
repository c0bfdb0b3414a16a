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
	// A leader that is slow within sharedCauseTime of its predecessor's handover probably shares the cause.
	sharedCauseTime = 10 * time.Second
	// A slow leader does not lead again by choice for minSuspension, which doubles with each handover
	// until there has been none for handoverMemory.
	minSuspension  = 30 * time.Second
	handoverMemory = 10 * time.Minute
	// minRetryInterval follows the first transfer of a term, because a failed one stops the service for a moment.
	minRetryInterval = time.Second
	maxBackoffShift  = 8
)

// evidence measures for how much longer a condition has held than not, up to a limit.
type evidence struct{ excess time.Duration }

// observe adds one Interval and reports whether the condition holds and has reached limit.
func (e *evidence) observe(holds bool, limit time.Duration) bool {
	if holds {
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
}

// leaderTerm is zero while the process does not lead.
type leaderTerm struct {
	slowness, preference evidence
	// isCauseShared says that the handover which began this term did not help.
	isCauseShared bool
	attemptCount  int
	retryAt       time.Duration
}

func (p *leaderPolicy) describeHandovers(now time.Duration, report *Report) {
	age := now - p.handoverAt
	if age >= handoverMemory {
		p.handoverCount = 0
	}
	if p.handoverCount > 0 {
		report.HandoverCount, report.HandoverAge = uint64(p.handoverCount), age
		report.IsSuspended = age < minSuspension<<min(p.handoverCount-1, maxBackoffShift)
	}
}

// rankSuccessors orders the leader's followers. Equal voters keep the order of their rows, so that noise
// does not make the members disagree.
func rankSuccessors(a *Assessment) []*Member {
	voters := a.listVoters(a.Leader)
	if len(voters) == 0 {
		return nil
	}
	bestDelay := slices.MinFunc(voters, func(a, b *Member) int { return cmp.Compare(a.LeaderDelay, b.LeaderDelay) }).LeaderDelay
	classify := func(voter *Member) int {
		switch {
		case voter.CannotLead:
			return 4
		case isClearlyWorse(voter.LeaderDelay, bestDelay):
			return 3
		case voter.IsSuspended || voter.ClientShare < 1:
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
func (p *leaderPolicy) selectTargets(now time.Duration, a *Assessment, successors []*Member) (targets []*Member, cause Cause) {
	leader, term := a.Leader, &p.term
	var withFasterDisk, faster, preferred []*Member
	for _, voter := range successors {
		isFaster := isClearlyWorse(leader.LeaderDelay, voter.LeaderDelay)
		switch {
		case voter.CannotLead:
		case isFaster && hasFasterDisk(a, voter):
			withFasterDisk = append(withFasterDisk, voter)
		case voter.IsSuspended || voter.ClientShare < 1:
		case isFaster:
			faster = append(faster, voter)
		case voter.IsInPreferredZone && !leader.IsInPreferredZone && voter.LeaderDelay < leader.LeaderDelay*5/4+minDelayExcess/2:
			preferred = append(preferred, voter)
		}
	}
	isSlow, isMisplaced := p.confirmSlowness(len(faster) > 0, successors), term.preference.observe(len(preferred) > 0, confirmationTime)
	switch {
	case now < term.retryAt:
	case len(withFasterDisk) > 0: // The probes ran the same work on each disk, so neither load nor chance explains them.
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

// confirmSlowness waits four times as long for each recent handover in the cluster, if the last did not help.
func (p *leaderPolicy) confirmSlowness(isSlow bool, followers []*Member) bool {
	handoverCount, isAfterHandover := p.handoverCount, false
	for _, follower := range followers {
		handoverCount += int(follower.HandoverCount)
		isAfterHandover = isAfterHandover || follower.HandoverCount > 0 && follower.HandoverAge < sharedCauseTime
	}
	term, limit := &p.term, confirmationTime
	term.isCauseShared = term.isCauseShared || isSlow && isAfterHandover && term.slowness.excess+Interval >= confirmationTime
	if term.isCauseShared {
		limit <<= min(2*handoverCount, maxBackoffShift)
	}
	return term.slowness.observe(isSlow, limit)
}

// recordTransfer notes that a transfer has started. If the term continues, it has failed.
func (p *leaderPolicy) recordTransfer(now time.Duration, cause Cause) {
	term := &p.term
	if cause != "" {
		if p.handoverAt = now; term.attemptCount == 0 || p.handoverCount == 0 {
			p.handoverCount++
		}
	}
	term.slowness, term.preference = evidence{}, evidence{}
	term.retryAt = now + minRetryInterval<<min(term.attemptCount, maxBackoffShift)
	term.attemptCount++
}
