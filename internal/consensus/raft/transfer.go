package raft

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/mutation"
)

// ErrNoTransferTarget is wrapped when no suitable voter can take over the leadership.
var ErrNoTransferTarget = errors.New("cannot transfer leadership")

// ErrTransferTargetBehind is wrapped when the voters that could take over have yet to answer or catch up.
var ErrTransferTargetBehind = errors.New("cannot transfer leadership yet")

// transfer is a leadership transfer in progress. The leader accepts no request meanwhile.
type transfer struct {
	target             *progress
	deadline, resendAt time.Duration
	// isLeaderImpaired says that the next leader should have a quorum without this one.
	isLeaderImpaired bool
	// signaledAt is when the target was first told to take over, or 0.
	signaledAt time.Duration
}

// TransferLeadership starts to hand the leadership to target, or to the most advanced voter if
// target is empty. The attempt ends after one election timeout.
func (c *Core) TransferLeadership(target membership.NodeID) error {
	return c.requestTransfer(target, false)
}

// TransferImpairedLeadership is TransferLeadership for a leader that would delay any quorum that needs it.
// Another voter takes over if target reaches no quorum without this process.
func (c *Core) TransferImpairedLeadership(target membership.NodeID) error {
	return c.requestTransfer(target, true)
}

func (c *Core) requestTransfer(target membership.NodeID, isLeaderImpaired bool) error {
	if running := c.leadership.transfer.target; running != nil && (target == "" || target == running.process.NodeID) {
		return nil
	}
	if !c.isServing() {
		return ErrNotServing
	}
	if target == c.self.NodeID {
		return nil
	}
	// Service stops during a transfer, so a named target must be able to finish within one attempt. Without
	// one, the caller is about to stop or wants any other leader, and an election would not find a better one.
	maxLag := c.config.ElectionTimeout
	if target == "" {
		maxLag = c.config.applyLagLimit()
	}
	switch peer := cmp.Or(c.selectSuccessor(target), c.findAwaitedVoter(target)); {
	case peer == nil:
		return fmt.Errorf("%w: %s", ErrNoTransferTarget, c.explainMissingSuccessor(target))
	case !c.canTakeOver(peer, maxLag):
		return fmt.Errorf("%w: node %q has not caught up: it has stored index %d and applied index %d of %d",
			ErrTransferTargetBehind, peer.process.NodeID, peer.match, peer.applied, c.log.last.Index)
	default:
		c.startTransfer(peer, isLeaderImpaired)
		return nil
	}
}

// canTakeOver reports whether peer is storing this term's entries, and applies them within maxLag.
func (c *Core) canTakeOver(peer *progress, maxLag time.Duration) bool {
	return peer.mode == modeStream && peer.match >= c.leadership.termStart && peer.storage.elapsed <= c.config.lagLimit() &&
		peer.lag.computeLag(c.now) <= maxLag
}

// findAwaitedVoter returns a voter whose first answer to this leader is not overdue, limited to nodeID unless that is empty.
func (c *Core) findAwaitedVoter(nodeID membership.NodeID) *progress {
	for _, peer := range c.leadership.peers[1:] {
		isAwaited := !peer.hasAnswered && peer.disconnectedAt == 0 && c.now-peer.answeredAt <= c.config.contactTimeout()
		if isAwaited && peer.isVoter && (nodeID == "" || nodeID == peer.process.NodeID) {
			return peer
		}
	}
	return nil
}

func (c *Core) startTransfer(target *progress, isLeaderImpaired bool) {
	isLeaderImpaired = isLeaderImpaired && !mutation.IsEnabled(mutation.SkipSuccessorProbe)
	c.leadership.transfer = transfer{target: target, deadline: c.now + c.config.ElectionTimeout, isLeaderImpaired: isLeaderImpaired}
	c.leadership.change.next = nil
}

func (c *Core) explainMissingSuccessor(target membership.NodeID) string {
	switch member := c.log.latestView().Members.FindMember(target); {
	case target == "":
		return "no other voter is reachable with a usable database"
	case member == nil:
		return fmt.Sprintf("node %q is not a member", target)
	case member.Role != membership.RoleVoter:
		return fmt.Sprintf("node %q is a learner", target)
	default:
		return fmt.Sprintf("node %q is unreachable or its database is unusable", target)
	}
}

// selectSuccessor returns the best responsive voter, limited to nodeID unless that is empty.
func (c *Core) selectSuccessor(nodeID membership.NodeID) *progress {
	var best *progress
	for _, peer := range c.leadership.peers[1:] {
		isEligible := c.isResponsive(peer) && !peer.isDatabaseUnusable && c.log.latestView().HasSettledVoter(peer.incarnation)
		if isEligible && (nodeID == "" || nodeID == peer.process.NodeID) && (best == nil || c.isBetterSuccessor(peer, best)) {
			best = peer
		}
	}
	return best
}

// isBetterSuccessor prefers the voter that can take over, then one that stalled as a leader less
// recently, then one that is caught up, then the succession order, then the longer log.
func (c *Core) isBetterSuccessor(peer, other *progress) bool {
	if maxLag := c.config.applyLagLimit(); c.canTakeOver(peer, maxLag) != c.canTakeOver(other, maxLag) {
		return c.canTakeOver(peer, maxLag)
	}
	for _, address := range slices.Backward(c.stalls.stalledLeaders) {
		if address == peer.process.Addresses.Peer || address == other.process.Addresses.Peer {
			return address == other.process.Addresses.Peer
		}
	}
	if c.isCaughtUp(peer) != c.isCaughtUp(other) {
		return c.isCaughtUp(peer)
	}
	if rank, otherRank := c.findSuccessionRank(peer.incarnation), c.findSuccessionRank(other.incarnation); rank != otherRank {
		return rank < otherRank
	}
	return peer.match > other.match
}

// flushTransfer signals the target once it has the whole log and every proposal has committed, so
// that no client is left with an unknown outcome.
func (c *Core) flushTransfer() {
	state := &c.leadership.transfer
	if state.target != nil && min(state.target.match, c.log.commit) == c.log.last.Index && c.now >= state.resendAt {
		state.resendAt = c.now + c.config.HeartbeatInterval
		c.sendTransfer(state.target)
		state.signaledAt = cmp.Or(state.signaledAt, c.now)
		if state.isLeaderImpaired && c.now-state.signaledAt >= c.config.probeWindow() {
			c.inviteProbes()
		}
	}
}

func (c *Core) sendTransfer(target *progress) {
	c.sendTo(target.process, c.buildTransfer(false))
}

// inviteProbes asks the voters to elect another leader if they can. This one serves until they have.
func (c *Core) inviteProbes() {
	for _, peer := range c.leadership.peers[1:] {
		if peer.isVoter {
			c.sendTo(peer.process, c.buildTransfer(true))
		}
	}
}

// isInvitingProbes marks the appends too, which may be all that reaches a voter.
func (c *Core) isInvitingProbes() bool {
	return c.stalls.resignedFor != StallNone && c.leadership.transfer.target == nil
}

func (c *Core) handleTransfer(message *Message) {
	c.stalls.stalledLeaders = message.StalledLeaders[max(0, len(message.StalledLeaders)-maxStalledLeaderCount):]
	c.stalls.unresolvedCount = int(min(message.ResignationCount, maxStalledLeaderCount))
	switch {
	case message.IsInvitation || !c.canCampaign():
	case message.IsLeaderImpaired:
		c.probeAsSuccessor()
	default:
		c.startElection(nil)
	}
}

// probeAsSuccessor finds out which voters the target of an impaired leader's transfer reaches.
func (c *Core) probeAsSuccessor() {
	c.acceptInvitation()
	if c.follower.chosenAt == 0 {
		c.follower.chosenAt = c.now
		c.startProbe()
	}
}

// canSucceedLeader reports whether the probing target of a transfer should start its election. Refusals count
// as answers, because the voters still trust the leader. If no other voter has used the leader's
// invitation after two more probe windows, every quorum probably needs that leader.
func (c *Core) canSucceedLeader() bool {
	state := &c.follower
	if state.chosenAt == 0 || !c.canCampaign() {
		return false
	}
	return c.now-state.chosenAt >= 3*c.config.probeWindow() || c.log.latestView().HasQuorum(nil, func(incarnation membership.Incarnation) bool {
		return incarnation != state.leader.Incarnation() && c.campaign.findAnswer(incarnation) != nil
	})
}

func (c *Core) acceptInvitation() {
	c.follower.invitedUntil = c.now + c.config.lagLimit()
	c.suspectLeader()
}

// resignLeadership steps down at once and spares the best successor the election timeout.
func (c *Core) resignLeadership() {
	if successor := c.selectSuccessor(""); successor != nil {
		c.sendTransfer(successor)
	}
	c.becomeFollower()
}
