package simulator

import (
	"slices"
	"time"

	"quorate/internal/consensus/raft"
)

const (
	degradedPhaseDuration = 2500 * time.Millisecond
	// maxWriteStall is the longest time without an acknowledged write while a minority is faulty.
	maxWriteStall      = 2 * time.Second
	maxFaultyNodeCount = 2
	// maxDiscoveryDelay is the longest time for which a healthy voter may not know the serving leader.
	maxDiscoveryDelay = time.Second
	// slowDiskDelay is added to each write of a slow disk.
	slowDiskDelay = 300 * time.Millisecond
)

// connection is the control or the bulk connection from one host to another.
type connection struct {
	source, destination *host
	isBulk              bool
}

// partialFaults leave the process of their target running, and last for the given duration.
var partialFaults = []func(target *host, duration time.Duration){
	(*host).hangDisk, (*host).slowDisk, (*host).dropAppends, (*host).dropControlMessages,
	(*host).dropReplies, (*host).failRandomConnections,
}

func (h *host) hangDisk(duration time.Duration) {
	h.diskHungUntil = h.cluster.now + duration
	h.cluster.traceEvent(h, "disk hangs until %s", h.diskHungUntil)
}

func (h *host) slowDisk(duration time.Duration) {
	h.diskSlowUntil = h.cluster.now + duration
	h.cluster.traceEvent(h, "disk is slow until %s", h.diskSlowUntil)
}

// computeDiskFaultDelay returns what the disk faults of h add to a write that starts now.
func (h *host) computeDiskFaultDelay() time.Duration {
	delay := max(0, h.diskHungUntil-h.cluster.now)
	if h.cluster.now < h.diskSlowUntil {
		delay += slowDiskDelay
	}
	return delay
}

// failConnection drops every message on failed for duration, without a reset.
func (s *simulation) failConnection(failed connection, duration time.Duration) {
	s.connectionFailedUntil[failed] = s.now + duration
	s.traceEvent(failed.source, "connection to %s (bulk: %t) fails until %s", failed.destination, failed.isBulk, s.now+duration)
}

func (s *simulation) isConnectionFailed(source *host, envelope *raft.Envelope) bool {
	return len(s.connectionFailedUntil) > 0 &&
		s.now < s.connectionFailedUntil[connection{source, s.findHost(envelope.Address), envelope.Message.IsBulk()}]
}

func (h *host) dropAppends(duration time.Duration) {
	for _, other := range h.cluster.members {
		h.cluster.failConnection(connection{source: h, destination: other, isBulk: true}, duration)
	}
}

func (h *host) dropControlMessages(duration time.Duration) {
	for _, other := range h.cluster.members {
		h.cluster.failConnection(connection{source: h, destination: other}, duration)
	}
}

func (h *host) dropReplies(duration time.Duration) {
	for _, other := range h.cluster.members {
		h.cluster.failConnection(connection{source: other, destination: h}, duration)
	}
}

// failRandomConnections fails one or several of the connections from and to h.
func (h *host) failRandomConnections(duration time.Duration) {
	s := h.cluster.simulation
	for range drawElement(s, 1, 4, 8) {
		other, isBulk := drawElement(s, h.cluster.members...), s.drawChance(0.5)
		s.failConnection(drawElement(s, connection{h, other, isBulk}, connection{other, h, isBulk}), duration)
	}
}

func (r *randomRun) injectPartialFault(target *host) {
	drawElement(r.simulation, partialFaults...)(target, r.drawOutage())
}

// runDegradedPhase starts at full strength. It injects lasting faults into a minority of the voters
// that usually includes the leader, and requires writes to continue.
func (r *randomRun) runDegradedPhase() {
	leader := r.findLeader()
	r.traceEvent(leader.host, "leads at the start of the degraded phase")
	r.dropPacketsInFlight()
	members := leader.state.LatestView.Members
	voters := slices.DeleteFunc(slices.Clone(r.members), func(member *host) bool {
		return !members.HasVoter(member.process.self.Incarnation())
	})
	// Latent damage or a pending I/O failure would be a further fault.
	exitCount := r.exitCount
	target := drawElement(r.simulation, leader.host, leader.host, drawElement(r.simulation, voters...))
	healthyVoters := slices.Clone(voters)
	for range min(maxFaultyNodeCount, len(voters)-members.QuorumSize()) {
		healthyVoters = slices.DeleteFunc(healthyVoters, func(voter *host) bool { return voter == target })
		if r.drawChance(0.15) {
			target.haltProcess()
		} else {
			drawElement(r.simulation, partialFaults...)(target, 2*degradedPhaseDuration)
		}
		target = drawElement(r.simulation, voters...)
	}
	if r.now < leader.host.diskSlowUntil && r.drawChance(0.5) { // A node does this once writes wait for its disk.
		r.scheduleEvent(r.drawDuration(time.Second), leader, func() {
			err := leader.replica.TransferImpairedLeadership(drawElement(r.simulation, voters...).nodeID)
			r.traceEvent(leader.host, "transfer from a slow disk: %v", err)
		})
	}
	for _, voter := range healthyVoters {
		r.checkForwardingTarget(voter.process, r.now)
	}
	if stall := r.measureWriteStall(degradedPhaseDuration); stall > maxWriteStall && r.exitCount == exitCount {
		r.reportViolation(ViolationNoProgress, "no write was acknowledged for %s with a faulty minority:%s", stall, r.describeMembers())
	}
}

// checkForwardingTarget requires voter to learn of each serving leader within maxDiscoveryDelay, even if
// no message of that leader reaches it. It repeats itself for the rest of the run.
func (r *randomRun) checkForwardingTarget(voter *process, passedAt time.Duration) {
	if leader := r.findLeader(); leader == nil || leader.state.Term < voter.state.Term || voter.forwardsTo(leader) {
		passedAt = r.now
	} else if r.now-passedAt > maxDiscoveryDelay {
		r.reportViolation(ViolationNoProgress, "%s did not forward to the leader for %s:%s", voter.host, r.now-passedAt, r.describeMembers())
	}
	r.scheduleEvent(pollInterval, voter, func() { r.checkForwardingTarget(voter, passedAt) })
}

func (p *process) forwardsTo(leader *process) bool {
	return p.state.ForwardingTarget != nil && p.state.ForwardingTarget.Incarnation() == leader.self.Incarnation()
}

// measureWriteStall submits writes for duration and returns the longest time in which no leader
// applied one of them.
func (c *cluster) measureWriteStall(duration time.Duration) (longest time.Duration) {
	const writeInterval = 25 * time.Millisecond
	var proposer *process
	var awaited raft.Position
	for acknowledgedAt, deadline := c.now, c.now+duration; c.now < deadline; {
		if leader := c.findLeader(); leader != nil && !leader.isPaused() {
			index := leader.submitWrites(1)
			if leader.state.Term != awaited.Term {
				proposer, awaited = leader, raft.Position{Index: index, Term: leader.state.Term}
			}
		}
		c.runFor(writeInterval)
		longest = max(longest, c.now-acknowledgedAt)
		if proposer != nil && proposer.state.Term == awaited.Term && proposer.state.Applied >= awaited.Index {
			acknowledgedAt, awaited = c.now, raft.Position{}
		}
	}
	return longest
}
