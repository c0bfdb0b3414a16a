package raft

import (
	"slices"
	"time"
)

// A pre-vote needs only the control channel. A voter whose bulk channel or disk has failed would make the others yield,
// or win and then resign, and so add its own timeout to the outage of its predecessor. A voter that has just lost its
// leader therefore checks both first: it writes its hard state, and sends a probe on the bulk channel to which nobody
// yields. journal/bugs/faults-1.md has the stalls with and without the check.

// candidateCheck is the first phase of a probe. It is zero in the second, which asks for pre-votes.
type candidateCheck struct {
	// sequence is the batch of the write.
	sequence uint64
	// diskDeadline ends the wait for that write, because every disk may be slow.
	diskDeadline time.Duration
}

func (c *candidateCheck) isRunning() bool { return c.sequence != 0 }

// startCandidateCheck does nothing after successionPeriod, so that a process with a broken bulk channel still finds
// a leader. The target of a transfer has its own check.
func (c *Core) startCandidateCheck() {
	view := c.log.latestView()
	if c.now-c.detector.contactAt < c.config.successionPeriod() && c.follower.chosenAt == 0 && c.canCampaign() &&
		!view.IsJoint() && view.Members.HasVoter(c.incarnation) {
		c.campaign.check = candidateCheck{c.log.writes.addHardState(c.hardState), c.now + c.config.probeWindow()}
	}
}

// advanceCandidateCheck starts the second phase once the check has passed.
func (c *Core) advanceCandidateCheck() {
	previous := c.campaign
	if (c.outbox.durableSequence >= previous.check.sequence || c.now >= previous.check.diskDeadline) && c.hasAnswersOfQuorum() {
		c.startCampaign(roleProber)
		c.campaign.hasYielded, c.campaign.rivals = previous.hasYielded, previous.rivals
	}
}

// isRestartedLeader reports whether probe comes from the leader whose process has just ended. It has no check to pass,
// and would otherwise win with empty caches before the voters that kept running.
func (c *Core) isRestartedLeader(probe *Message) bool {
	return probe.From.Incarnation() == c.disconnectedLeader && c.now-c.detector.contactAt < c.config.probeWindow() &&
		!probe.Last.IsNewerThan(c.log.last) && c.canCampaign()
}

// hasAnswersOfQuorum counts node IDs, because the election may be a cold one. It omits the suspected leader.
func (c *Core) hasAnswersOfQuorum() bool {
	members, answeredCount := c.log.latestView().Members, 0
	for _, member := range members {
		if member.HasSlot && slices.ContainsFunc(c.campaign.answers, func(answer Answer) bool {
			return answer.Process.NodeID == member.NodeID && !c.isFollowing(answer.Process)
		}) {
			answeredCount++
		}
	}
	return answeredCount >= members.QuorumSize()
}
