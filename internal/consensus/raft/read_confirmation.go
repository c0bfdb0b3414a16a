package raft

import (
	"slices"
	"time"

	"quorate/internal/platform/inflight"
	"quorate/internal/platform/mutation"
)

// maxQueuedReadRequests bounds the unconfirmed requests of one follower. It repeats a dropped one.
const maxQueuedReadRequests = 2 * inflight.MaxSize

// readRequest is a follower's request. The leader answers it with index once round is confirmed.
type readRequest struct {
	number ReadNumber
	round  Round
	index  Index
}

// scheduleReadRound returns the round that confirms a read that has just arrived. oldRoundMutation
// makes it return one that has already started.
func (c *Core) scheduleReadRound(oldRoundMutation mutation.Mutation) Round {
	c.leadership.isReadRoundDue = true
	if mutation.IsEnabled(oldRoundMutation) {
		return c.round
	}
	return c.round + 1
}

// SetPathRoundTrip states the time in which the leader and a quorum answer this process, without any queue.
func (c *Core) SetPathRoundTrip(roundTrip time.Duration) { c.reads.pathRoundTrip = roundTrip }

// GetReadWindow returns the limit on unanswered rounds or requests. Reads that find it full share the next
// one, so batches grow with the load. The caller of RequestRead keeps the spacing.
func (c *Core) GetReadWindow() inflight.Window { return inflight.NewWindow(c.reads.pathRoundTrip) }

func (c *Core) isRoundWindowFull() bool {
	return len(c.leadership.readRounds) >= c.GetReadWindow().Size
}

func (c *Core) handleReadRequest(message *Message) {
	peer := c.leadership.findPeer(message.From.Incarnation())
	switch {
	case peer == nil || message.Term != c.hardState.Term:
	case !c.isServing() || !c.mayExecuteReads(peer):
		c.sendTo(message.From, Message{Kind: MessageReadReply, ReadNumber: message.ReadNumber, Commit: c.log.commit})
	case message.QuorumViewIndex == Index(c.log.latestView().Index),
		message.QuorumViewIndex != 0 && mutation.IsEnabled(mutation.SkipQuorumViewCheck):
		c.sendTo(message.From, Message{
			Kind: MessageReadReply, ReadNumber: message.ReadNumber, IsGranted: true, ReadIndex: c.log.commit, Commit: c.log.commit,
			QuorumViewIndex: message.QuorumViewIndex,
		})
	case len(peer.readRequests) < maxQueuedReadRequests:
		round := c.scheduleReadRound(mutation.ConfirmFollowerWithOldRound)
		peer.readRequests = append(peer.readRequests, readRequest{number: message.ReadNumber, round: round, index: c.log.commit})
	}
}

// mayExecuteReads needs an acknowledgement from a replica. No cold start waits for one, so its log can belong to an abandoned timeline.
func (c *Core) mayExecuteReads(peer *progress) bool {
	if !peer.isVoter && (!peer.hasAnswered || peer.isDiverged) && !mutation.IsEnabled(mutation.ConfirmReadForAnyReplica) {
		return false
	}
	return c.log.latestView().PermitsReads(peer.incarnation) || mutation.IsEnabled(mutation.ConfirmReadForNonVoter)
}

func (c *Core) flushReadReplies() {
	state := &c.leadership
	for _, peer := range state.peers[1:] {
		for len(peer.readRequests) > 0 && peer.readRequests[0].round <= state.confirmedRound {
			request := peer.readRequests[0]
			peer.readRequests = slices.Delete(peer.readRequests, 0, 1)
			c.sendTo(peer.process, Message{
				Kind: MessageReadReply, ReadNumber: request.number, IsGranted: true, ReadIndex: request.index, Commit: c.log.commit,
			})
		}
	}
}
