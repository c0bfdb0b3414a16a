package raft

import (
	"testing"

	"quorate/internal/consensus/membership"
	"quorate/internal/harness/require"
)

func TestLeaderOfAColdStartNamesADivergedPeer(t *testing.T) {
	process := &membership.Process{NodeID: "n3", Lineage: membership.Lineage{{7}}}
	view := &membership.View{Members: membership.Members{membership.NewVoter(process)}}
	core := &Core{role: roleLeader, roster: membership.Roster{process}, log: entryLog{views: []*membership.View{view}}}
	core.leadership.peers = []*progress{{process: process, incarnation: process.Incarnation()}}
	acknowledgement := &Message{Kind: MessageAcknowledge, From: process, ViewDigest: core.log.computeViewDigest(0) + 1}
	for _, expected := range []membership.NodeID{"n3", ""} {
		core.handleFollowerMessage(acknowledgement)
		if actual := core.divergedNodeID; actual != expected {
			t.Errorf("roster %v: diverged node ID = %q, expected %q", core.roster, actual, expected)
		}
		core.roster = nil
	}
}

// newCommittedCore returns a prober that has committed the entries of term up to commit, in the view of incarnation.
func newCommittedCore(nodeID membership.NodeID, base Position, commit Index, term Term, incarnation byte) *Core {
	self := &membership.Process{NodeID: nodeID, Lineage: membership.Lineage{{nodeID[1]}}}
	view := &membership.View{Index: 1, Members: membership.Members{{NodeID: "n9", Incarnation: membership.Incarnation{incarnation}, HasSlot: true}}}
	return &Core{self: self, incarnation: self.Incarnation(), role: roleProber, log: entryLog{
		base: base, last: Position{commit + 5, term + 1}, commit: commit, views: []*membership.View{view},
		terms: []TermStart{{Index: base.Index + 1, Term: term}, {Index: commit + 1, Term: term + 1}},
	}}
}

func TestProbeNamesADivergedPeerWithoutALeader(t *testing.T) {
	for name, test := range map[string]struct {
		commit      Index
		term        Term
		incarnation byte
		isDiverged  bool
	}{
		"older image":            {22, 3, 7, false},
		"compacted older image":  {12, 2, 8, false},
		"newer log":              {30, 9, 8, false},
		"nothing committed":      {0, 9, 8, false},
		"other view":             {22, 3, 8, true},
		"higher term":            {22, 9, 8, true},
		"compacted, higher term": {12, 9, 8, true},
	} {
		voter := newCommittedCore("n1", Position{20, 3}, 27, 3, 7)
		prober := newCommittedCore("n3", Position{}, test.commit, test.term, test.incarnation)
		prober.sendCampaignRequest("n1")
		voter.handleProbe(takeWireMessage(t, prober))
		prober.handleProbeReply(takeWireMessage(t, voter))
		if (voter.divergedNodeID == "n3") != test.isDiverged || (prober.divergedNodeID == "n1") != test.isDiverged {
			t.Errorf("%s: diverged node IDs = %q and %q, expected isDiverged = %t", name, voter.divergedNodeID, prober.divergedNodeID, test.isDiverged)
		}
	}
}

func takeWireMessage(t *testing.T, sender *Core) *Message {
	message, err := DecodeMessage(AppendMessage(nil, &sender.TakeMessages()[0].Message))
	require.NoError(t, err)
	message.From = sender.self
	return &message
}
