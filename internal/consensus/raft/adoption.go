package raft

import (
	"slices"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/mutation"
)

// A process that cannot lead may hold the newest log and so block every election. A prober then
// copies that log. This is safe at every step: the copy replaces only entries that a more up-to-date
// log lacks, and no commit can depend on such an entry.

// findAdoptionSource returns a process whose veto is all that prevents an election, or nil.
func (c *Core) findAdoptionSource() *membership.Process {
	answers := c.campaign.answers
	offset := slices.IndexFunc(answers, func(answer Answer) bool { return answer.IsAdoptable })
	if offset < 0 || !c.canCampaign() || mutation.IsEnabled(mutation.SkipLogAdoption) {
		return nil
	}
	wouldGrant := func(incarnation membership.Incarnation) bool {
		answer := c.campaign.findAnswer(incarnation)
		return answer != nil && (answer.IsGranted || answer.IsAdoptable)
	}
	if c.log.latestView().Index > 0 && !c.permitsColdElection(c.selectRoster(), wouldGrant) {
		return nil
	}
	return answers[offset].Process
}

func (c *Core) handleFetch(message *Message) {
	index := c.log.findMatchCandidate(message.Previous)
	if index < c.log.base.Index || index >= c.log.last.Index {
		return
	}
	if entries := c.readEntries(index+1, c.log.last.Index, c.config.MaxAppendBytes); entries != nil {
		c.sendTo(message.From, Message{
			Kind: MessageFetchReply, Round: message.Round, Previous: c.log.getPosition(index), Last: c.log.last, Entries: entries,
			ViewDigest: c.log.computeViewDigest(index),
		})
	}
}

func (c *Core) handleFetchReply(message *Message) {
	last := c.log.last
	if c.role != roleProber || message.Round != c.round || !message.Last.IsNewerThan(last) {
		return
	}
	if !c.log.containsPosition(message.Previous) {
		c.sendTo(message.From, Message{Kind: MessageFetch, Round: c.round, Previous: c.log.findRetryPosition(message.Previous)})
		return
	}
	if c.log.contradictsView(message.Previous.Index, message.ViewDigest) {
		return
	}
	if c.log.mergeEntries(message.Entries) && !c.log.containsPosition(last) {
		// A leader of the current term may hold an acknowledgement of a replaced entry.
		c.enterTerm(c.hardState.Term + 1)
	}
}
