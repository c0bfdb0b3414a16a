package raft

import (
	"errors"
	"fmt"
	"time"

	"quorate/internal/consensus/membership"
)

// ErrNoTransferTarget is wrapped when no suitable voter can take over the leadership.
var ErrNoTransferTarget = errors.New("cannot transfer leadership")

// transfer is a leadership transfer in progress. The leader accepts no request meanwhile.
type transfer struct {
	target             *progress
	deadline, resendAt time.Duration
}

// TransferLeadership starts to hand the leadership to target, or to the most advanced voter if
// target is empty. The attempt ends after one election timeout.
func (c *Core) TransferLeadership(target membership.NodeID) error {
	if running := c.leadership.transfer.target; running != nil && (target == "" || target == running.process.NodeID) {
		return nil
	}
	if !c.isServing() {
		return ErrNotServing
	}
	if target == c.self.NodeID {
		return nil
	}
	peer := c.selectSuccessor(target)
	if peer == nil {
		return fmt.Errorf("%w: %s", ErrNoTransferTarget, c.explainMissingSuccessor(target))
	}
	c.leadership.transfer = transfer{target: peer, deadline: c.now + c.config.ElectionTimeout}
	return nil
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

// selectSuccessor returns the most advanced responsive voter, limited to nodeID unless that is empty.
func (c *Core) selectSuccessor(nodeID membership.NodeID) *progress {
	var best *progress
	for _, peer := range c.leadership.peers[1:] {
		isEligible := c.isResponsive(peer) && !peer.isDatabaseUnusable && c.log.latestView().HasSettledVoter(peer.incarnation)
		if !isEligible || nodeID != "" && nodeID != peer.process.NodeID {
			continue
		}
		if best == nil || c.isCaughtUp(peer) && !c.isCaughtUp(best) || c.isCaughtUp(peer) == c.isCaughtUp(best) && peer.match > best.match {
			best = peer
		}
	}
	return best
}

// flushTransfer signals the target once it has the whole log and every proposal has committed, so
// that no client is left with an unknown outcome.
func (c *Core) flushTransfer() {
	state := &c.leadership.transfer
	if state.target != nil && min(state.target.match, c.log.commit) == c.log.last.Index && c.now >= state.resendAt {
		state.resendAt = c.now + c.config.HeartbeatInterval
		c.sendTransfer(state.target)
	}
}

func (c *Core) sendTransfer(target *progress) {
	c.sendTo(target.process, Message{Kind: MessageTransfer, Commit: c.log.commit})
}

// resignLeadership steps down at once and spares the best successor the election timeout.
func (c *Core) resignLeadership() {
	if successor := c.selectSuccessor(""); successor != nil {
		c.sendTransfer(successor)
	}
	c.becomeFollower()
}
