package raft

import (
	"testing"

	"quorate/internal/consensus/membership"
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
