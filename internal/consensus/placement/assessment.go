package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"quorate/internal/consensus/membership"
)

const (
	// A delay is clearly worse than another if it is minDelayRatio times as long, and minDelayExcess longer.
	minDelayRatio  = 2
	minDelayExcess = 5 * time.Millisecond
	// The length of a path has no noise, so it is enough if that explains an excess of one part in minPathExcessDivisor.
	minPathExcessDivisor = 3
	// A leader that writes more of its log than this each second queues its own messages. The rated load writes half of it.
	bulkBytesPerSecond = 4 << 20
	// A member has room for more work below maxUtilizationPercent and maxQueueDelay.
	maxUtilizationPercent = 80
	maxQueueDelay         = 5 * time.Millisecond
	// diskProbeBias allows for the leader's probe, which competes with its own writer.
	diskProbeBias = 2
)

func isClearlyWorse(delay, other time.Duration) bool {
	return delay > minDelayRatio*other && delay-other > minDelayExcess
}

// isClearlyFarther compares delays that include the quorum paths path and otherPath.
func isClearlyFarther(delay, path, other, otherPath time.Duration) bool {
	return min(delay-other, path-otherPath) > max(minDelayExcess, other/minPathExcessDivisor)
}

func (m *Member) isFartherLeader(other *Member) bool {
	return isClearlyFarther(m.LeaderDelay, m.QuorumPath, other.LeaderDelay, other.QuorumPath)
}

func (m *Member) isWorseLeader(other *Member) bool {
	return isClearlyWorse(m.LeaderDelay, other.LeaderDelay) || m.isFartherLeader(other)
}

// Cause names the measurement that makes a member slow.
type Cause string

// The causes.
const (
	CauseRoundTrip Cause = "round trip"
	CauseJitter    Cause = "packet loss or pauses"
	CauseProcessor Cause = "processor"
	CauseDisk      Cause = "disk"
	CauseCold      Cause = "cold cache"
	CauseApply     Cause = "apply lag"
)

// Member is the assessment of one row of the view whose process has sent a recent report.
type Member struct {
	Report
	NodeID            membership.NodeID
	Incarnation       membership.Incarnation
	PeerAddress       string
	IsVoter, IsLeader bool

	// RoundTrip is the median from the assessing process, and 0 for that process itself.
	RoundTrip time.Duration
	// QuorumRoundTrip is the time in which a quorum answers the member, and CommitTime that in which one
	// would store its entry. Both are MaxSample or more if it reaches no quorum.
	QuorumRoundTrip, CommitTime time.Duration
	// QuorumPath is QuorumRoundTrip without any queue.
	QuorumPath time.Duration
	// Jitter is the part of the links' jitter that is due to this member or common to all.
	Jitter time.Duration
	// Delay is what the member adds to its clients' requests. LeaderDelay estimates the wait of a request if it led.
	Delay, LeaderDelay time.Duration
	// SlowCause is set while Delay is clearly worse than the median of the other voters, or the member is cold.
	SlowCause Cause
	// HasCapacity says that the member is not slow and has processor time to spare.
	HasCapacity bool
	// ClientShare is the weight that load balancers should give the member. At 0 it sheds its clients.
	ClientShare float64

	// suspicion is the evidence against the member before this assessment.
	suspicion time.Duration
	// isFar says that QuorumPath alone makes it slow.
	isFar bool
	// isCongested says that LastingQueueDelay alone does.
	isCongested bool
}

// Assessment is one process's comparison of the members. It is immutable once published.
type Assessment struct {
	// Members is empty until every member supports cluster version 6.
	Members []Member
	// Self and Leader point into Members, or are nil.
	Self, Leader *Member
	// PathRoundTrip is the time, without any queue, in which the leader and a quorum answer this process.
	PathRoundTrip time.Duration
	// Handover is the last transfer that this process started, or nil.
	Handover *Handover
}

// FindMember returns nil if incarnation has sent no recent report.
func (a *Assessment) FindMember(incarnation membership.Incarnation) *Member {
	for offset := range a.Members {
		if a.Members[offset].Incarnation == incarnation {
			return &a.Members[offset]
		}
	}
	return nil
}

// listVoters returns the voters other than excluded, in the order of their rows.
func (a *Assessment) listVoters(excluded *Member) []*Member {
	voters := make([]*Member, 0, len(a.Members))
	for offset := range a.Members {
		if member := &a.Members[offset]; member.IsVoter && member != excluded {
			voters = append(voters, member)
		}
	}
	return voters
}

func findMedianOf(members []*Member, getValue func(*Member) time.Duration) time.Duration {
	values := make([]time.Duration, len(members))
	for offset, member := range members {
		values[offset] = getValue(member)
	}
	return findLowerMedian(values)
}

// combineLink averages what the two ends of a link have measured. It reports false unless both have.
func combineLink(a, b *Member) (combined Link, found bool) {
	forward, backward := a.findLink(b.Incarnation), b.findLink(a.Incarnation)
	if forward == nil || backward == nil {
		return Link{}, false
	}
	return Link{
		Minimum: min(forward.Minimum, backward.Minimum), Median: (forward.Median + backward.Median) / 2,
		Jitter: time.Duration(math.Sqrt((computeSquare(forward.Jitter) + computeSquare(backward.Jitter)) / 2)),
	}, true
}

// computeQuorumTime returns when the last of quorumSize voters answers member. ownTime is the member's own answer.
func (a *Assessment) computeQuorumTime(member *Member, quorumSize int, ownTime time.Duration, getTime func(Link, *Member) time.Duration) time.Duration {
	times := append(make([]time.Duration, 0, membership.MaxSlotCount), ownTime)
	for _, voter := range a.listVoters(member) {
		if link, found := combineLink(member, voter); found {
			times = append(times, getTime(link, voter))
		}
	}
	if len(times) < quorumSize {
		return MaxSample
	}
	slices.Sort(times)
	return times[quorumSize-1]
}

// attributeJitter compares the links of member with the links between the other voters. One faulty host
// raises a share of every other member's links too, which the difference cancels. A few losses can all
// hit one link, so a link counts only against the end that was not less suspect before.
func (a *Assessment) attributeJitter(member *Member) time.Duration {
	var own, others []float64
	voters := slices.DeleteFunc(a.listVoters(member), func(voter *Member) bool { return voter.suspicion > member.suspicion })
	for offset, voter := range voters {
		if link, found := combineLink(member, voter); found {
			own = append(own, computeSquare(link.Jitter))
		}
		for _, other := range voters[:offset] {
			if link, found := combineLink(voter, other); found {
				others = append(others, computeSquare(link.Jitter))
			}
		}
	}
	all := slices.Concat(own, others)
	if len(all) == 0 {
		return 0
	}
	slices.Sort(all)
	common := all[len(all)/4]
	if len(others) == 0 { // A single link implicates neither end.
		return time.Duration(math.Sqrt(common))
	}
	return time.Duration(math.Sqrt(common + max(computeMean(own)-computeMean(others), 0)))
}

func computeMean(values []float64) (mean float64) {
	for _, value := range values {
		mean += value / float64(len(values))
	}
	return mean
}

// getVariableDelay does not add its terms, because a pause of the process is in both.
func (m *Member) getVariableDelay() time.Duration { return max(m.Jitter, m.QueueDelay) }

// computeDelays fills in the figures of the members from their reports.
func (a *Assessment) computeDelays(quorumSize int) {
	for offset := range a.Members {
		member := &a.Members[offset]
		member.QuorumRoundTrip = a.computeQuorumTime(member, quorumSize, 0, func(link Link, _ *Member) time.Duration { return link.Median })
		member.QuorumPath = a.computeQuorumTime(member, quorumSize, 0, func(link Link, _ *Member) time.Duration { return link.Minimum })
		member.CommitTime = a.computeQuorumTime(member, quorumSize, member.SyncTime, func(link Link, voter *Member) time.Duration {
			return link.Median + voter.SyncTime
		})
		member.Jitter = a.attributeJitter(member)
		member.Delay = member.QuorumRoundTrip + member.getVariableDelay() + member.ApplyLag + member.DiskWait
	}
	for offset := range a.Members {
		member := &a.Members[offset]
		others := a.listVoters(member)
		medianDelay := findMedianOf(others, func(voter *Member) time.Duration { return voter.Delay })
		medianPath := findMedianOf(others, func(voter *Member) time.Duration { return voter.QuorumPath })
		member.isFar = isClearlyFarther(member.Delay, member.QuorumPath, medianDelay, medianPath)
		member.isCongested = isClearlyWorse(member.LastingQueueDelay, medianDelay)
		if member.IsCold && (a.Leader == nil || !a.Leader.IsCold) {
			member.SlowCause = CauseCold
		} else if member.isFar || isClearlyWorse(member.Delay, medianDelay) {
			member.SlowCause = a.findCause(member)
		}
		member.HasCapacity = member.SlowCause == "" && member.UtilizationPercent < maxUtilizationPercent && member.QueueDelay < maxQueueDelay
		member.LeaderDelay = a.estimateLeaderDelay(member)
	}
	if a.Self != nil && a.Leader != nil && a.Self.QuorumPath < MaxSample {
		leaderLink, _ := combineLink(a.Self, a.Leader)
		a.PathRoundTrip = max(a.Self.QuorumPath, leaderLink.Minimum)
	}
}

// getQueuedDelay returns the part of a leader's delay that queues and pauses explain.
func (m *Member) getQueuedDelay() time.Duration {
	return m.QuorumRoundTrip - m.QuorumPath + m.getVariableDelay()
}

// estimateLeaderDelay weighs a read and a write equally. A follower lacks the leader's load, so the
// delays that the load explains are assumed to move with the leadership.
func (a *Assessment) estimateLeaderDelay(candidate *Member) time.Duration {
	queuedDelay, diskWait := candidate.getQueuedDelay(), candidate.DiskWait
	if leader := a.Leader; leader != nil && leader != candidate {
		// Among followers with equal noise, the lowest of the moment is no better than the others.
		queuedDelay = max(queuedDelay, findMedianOf(a.listVoters(leader), (*Member).getQueuedDelay))
		lacksProcessors := leader.UtilizationPercent >= maxUtilizationPercent && 2*candidate.ProcessorCount < 3*leader.ProcessorCount
		if lacksProcessors || leader.LogBytesPerSecond >= bulkBytesPerSecond {
			queuedDelay = max(queuedDelay, leader.getQueuedDelay())
		}
		diskWait = time.Duration(float64(leader.DiskWait)*a.compareDisks(candidate)) + candidate.ApplyLag
	}
	return candidate.QuorumPath + (candidate.CommitTime-candidate.QuorumRoundTrip)/2 + queuedDelay + diskWait
}

// compareDisks returns the share of the leader's wait for its disk that candidate would have. It is 1 without both probes.
func (a *Assessment) compareDisks(candidate *Member) float64 {
	if candidate.DiskProbeTime == 0 || a.Leader.DiskProbeTime == 0 {
		return 1
	}
	// The median keeps one lucky probe among equal disks from deciding.
	median := findMedianOf(a.listVoters(a.Leader), func(voter *Member) time.Duration { return cmp.Or(voter.DiskProbeTime, MaxSample) })
	return min(1, diskProbeBias*float64(max(candidate.DiskProbeTime, median))/float64(a.Leader.DiskProbeTime))
}

// findCause returns the measurement in which member exceeds the median of the other voters most.
func (a *Assessment) findCause(member *Member) (cause Cause) {
	others, maxExcess := a.listVoters(member), time.Duration(math.MinInt64)
	for _, component := range []struct {
		cause    Cause
		getValue func(*Member) time.Duration
	}{
		{CauseRoundTrip, func(m *Member) time.Duration { return m.QuorumRoundTrip }},
		{CauseProcessor, func(m *Member) time.Duration { return m.QueueDelay }},
		// A node that waits for its processors also answers and applies late, so only the rest counts.
		{CauseJitter, func(m *Member) time.Duration { return max(m.Jitter-m.QueueDelay, 0) }},
		{CauseDisk, func(m *Member) time.Duration { return m.DiskWait }},
		{CauseApply, func(m *Member) time.Duration { return max(m.ApplyLag-m.DiskWait-m.QueueDelay, 0) }},
	} {
		if excess := component.getValue(member) - findMedianOf(others, component.getValue); excess > maxExcess {
			cause, maxExcess = component.cause, excess
		}
	}
	return cause
}
