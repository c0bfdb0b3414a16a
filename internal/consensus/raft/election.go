package raft

import (
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/mutation"
)

// startElection asks for votes in a new term. With a nil roster only an exact quorum can elect.
func (c *Core) startElection(roster membership.Roster) {
	c.becomeFollower()
	c.startCampaign(roleCandidate)
	c.statistics.ElectionCount++
	c.roster = roster
	c.hardState.Term++
	c.castVote(c.incarnation)
	c.countVotes()
}

func (c *Core) castVote(candidate membership.Incarnation) {
	c.hardState.VotedFor, c.votedAt = candidate, c.now
	c.persistHardState()
	c.voteCount++
	c.resetElectionDeadline()
	c.electionDeadline = c.now + c.applyBackoff(c.electionDeadline-c.now)
}

// applyBackoff doubles timeout for each failed election after the first, up to 16 times its length.
// Otherwise no election could finish on disks that take longer than the election timeout.
func (c *Core) applyBackoff(timeout time.Duration) time.Duration {
	return timeout << min(max(c.voteCount-2, 0), 4)
}

func (c *Core) handleVote(message *Message) {
	candidate, votedFor := message.From.Incarnation(), c.hardState.VotedFor
	if candidate == c.incarnation {
		return
	}
	isVoteFree := votedFor == membership.Incarnation{} && c.follower.leader == nil
	isGranted := message.Term == c.hardState.Term && (isVoteFree || votedFor == candidate) && c.isLogAcceptable(message.Last)
	if isGranted && isVoteFree {
		c.becomeFollower()
		c.castVote(candidate)
	}
	if c.role == roleCandidate && message.Term == c.hardState.Term && !c.isOutrankedBy(message) {
		// The vote may split. The better candidate retries early, and the other waits out its timeout.
		c.electionDeadline = min(c.electionDeadline, c.now+c.config.probeWindow())
	}
	c.sendTo(message.From, Message{Kind: MessageVoteReply, IsGranted: isGranted, MaxClusterVersion: c.config.MaxClusterVersion})
}

func (c *Core) handleVoteReply(message *Message) {
	if c.role == roleCandidate && message.Term == c.hardState.Term && message.IsGranted {
		c.campaign.recordAnswer(Answer{Process: message.From, IsGranted: true, maxClusterVersion: message.MaxClusterVersion})
		if mutation.IsEnabled(mutation.UnpinnedRoster) && c.log.last.Index > 0 {
			c.roster = c.selectRoster()
		}
		c.countVotes()
	}
}

func (c *Core) countVotes() {
	view := c.log.latestView()
	if view.Index == 0 {
		view = buildBootstrapView(c.roster)
	}
	if view.HasQuorum(c.roster, c.campaign.hasGranted) || c.hasReversalQuorum(c.roster, c.campaign.hasGranted) {
		c.becomeLeader()
	}
}
