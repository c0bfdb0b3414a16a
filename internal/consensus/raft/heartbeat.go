package raft

import (
	"slices"

	"quorate/internal/consensus/membership"
)

// flushRound starts a round if one is due. A round for reads goes to the voters only.
func (c *Core) flushRound() {
	state := &c.leadership
	isPeriodic := c.now >= state.heartbeatAt
	if !isPeriodic && (!state.isReadRoundDue || c.isRoundWindowFull()) {
		return
	}
	c.round++
	state.isReadRoundDue, state.self.round = false, c.round
	if isPeriodic {
		// The shorter interval outlasts the followers' expectation. A tick that is slightly early counts.
		state.heartbeatAt = c.now + c.config.roundInterval(c.hasWritesWithin(2*c.config.writeMemory()))*9/10
		c.retainIndex = c.computeRetainIndex()
		c.advanceStandbyReport()
	} else {
		state.readRounds = append(state.readRounds, c.round)
	}
	for _, peer := range state.peers[1:] {
		if isPeriodic || peer.isVoter && peer.answeredAt > peer.disconnectedAt {
			c.sendHeartbeat(peer)
		}
		isOverdue := peer.match+1 < peer.next && c.now-peer.advancedAt >= c.config.HeartbeatInterval
		if isPeriodic && peer.isReplicated && (peer.mode == modeSearch || isOverdue) {
			c.sendEmptyAppend(peer)
		}
	}
	c.confirmRounds()
}

func (c *Core) sendHeartbeat(peer *progress) {
	message := Message{
		Kind: MessageHeartbeat, Round: c.round, SentAt: c.now, Acknowledged: c.log.getPosition(peer.match), Commit: c.log.commit,
		Retain: c.retainIndex, MemberStatus: c.classifyPeer(peer), IsEstablished: c.isEstablished(), Standby: c.absences.report,
		HasResolvedStalls: c.leadership.stalls.hasResolvedStalls, SilenceMilliseconds: uint64((c.now - peer.answeredAt).Milliseconds()),
	}
	if peer.match < c.log.base.Index {
		message.Acknowledged = Position{}
	}
	if peer.mode == modeSnapshot && peer.isReplicated {
		message.MinSnapshotIndex = max(peer.next, c.log.base.Index)
		message.SnapshotSources = c.listSnapshotSources(message.MinSnapshotIndex)
	}
	c.sendTo(peer.process, message)
}

func (c *Core) classifyPeer(peer *progress) MemberStatus {
	if peer.isDiverged && c.isEstablished() { // Until then, the leader may be the one that diverged.
		return MemberStatusDiverged
	}
	if peer.isReplicated {
		return MemberStatusListed
	}
	view := c.log.latestView()
	if view.IsRemoved(peer.process.NodeID) {
		return MemberStatusRemoved
	}
	if member := view.Members.FindMember(peer.process.NodeID); member != nil && member.Addresses.Peer != peer.process.Addresses.Peer &&
		c.isResponsive(c.leadership.findPeer(member.Incarnation)) {
		return MemberStatusDuplicate
	}
	return MemberStatusJoining
}

// confirmRounds advances the newest round that an exact quorum has answered.
func (c *Core) confirmRounds() {
	state := &c.leadership
	round := c.log.latestView().ComputeQuorumValue(nil, func(incarnation membership.Incarnation) (uint64, bool) {
		if peer := state.findPeer(incarnation); peer != nil {
			return uint64(peer.round), true
		}
		return 0, false
	})
	state.confirmedRound = max(state.confirmedRound, Round(round))
	state.readRounds = slices.DeleteFunc(state.readRounds, func(round Round) bool { return round <= state.confirmedRound })
}
