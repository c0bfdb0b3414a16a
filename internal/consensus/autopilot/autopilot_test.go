package autopilot

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/storage/pagestore"
)

// addPeer adds a caught-up process without a row.
func (c *Cluster) addPeer(nodeID membership.NodeID, address string) *raft.Peer {
	process := &membership.Process{
		NodeID: nodeID, Lineage: membership.Lineage{{byte(len(c.Peers) + 1)}}, Addresses: membership.Addresses{Peer: address},
	}
	c.Peers = append(c.Peers, raft.Peer{Process: process, IsResponsive: true, HasDatabase: true, IsCaughtUp: true, CaughtUpFor: time.Second})
	return &c.Peers[len(c.Peers)-1]
}

func (c *Cluster) addStandby() *raft.Peer {
	standby := c.addPeer("d", "d")
	c.View.SetMember(membership.NewLearner(standby.Process, false))
	return standby
}

func silencePeer(peer *raft.Peer, silence time.Duration) {
	*peer = raft.Peer{Process: peer.Process, Silence: silence}
}

// newThreeVoters returns the healthy cluster of a, b and c under leader a.
func newThreeVoters() *Cluster {
	cluster := &Cluster{Policy: Policy{}.WithDefaults(), View: &membership.View{TargetVoterCount: 3}}
	for _, nodeID := range []membership.NodeID{"a", "b", "c"} {
		cluster.View.SetMember(membership.NewVoter(cluster.addPeer(nodeID, string(nodeID)).Process))
	}
	return cluster
}

func TestPlanChange(t *testing.T) {
	const shortSilence = 200 * time.Millisecond
	for _, test := range []struct {
		name string
		// silence applies to voter c.
		silence        time.Duration
		prepareCluster func(*Cluster)
		expected       string
	}{
		{"claimant of a live voter", 0, func(c *Cluster) { c.addPeer("c", "x") }, ""},
		{"claimant elsewhere, short silence", shortSilence, func(c *Cluster) { c.addPeer("c", "x") }, ""},
		{
			"claimant elsewhere, long silence",
			time.Second,
			func(c *Cluster) { c.addPeer("c", "x") },
			"c returned with an empty or rolled-back disk",
		},
		{
			"claimant at the same address",
			shortSilence,
			func(c *Cluster) { c.addPeer("c", "c") },
			"c returned with an empty or rolled-back disk",
		},
		{"silent claimant", time.Hour, func(c *Cluster) { silencePeer(c.addPeer("c", "c"), time.Second) }, ""},
		{"new node ID at a voter's address", time.Hour, func(c *Cluster) { c.addPeer("d", "c") }, "d joined"},
		{"removed node ID", 0, func(c *Cluster) { c.View.Removed = []membership.NodeID{c.addPeer("d", "d").Process.NodeID} }, ""},
		{"standby before the timeout", 2 * time.Second, func(c *Cluster) { c.addStandby() }, ""},
		{"standby after the timeout", 3 * time.Second, func(c *Cluster) { c.addStandby() }, "standby d took the slot of silent c"},
		{"standby that is not stable", time.Hour, func(c *Cluster) { c.addStandby().CaughtUpFor = shortSilence }, ""},
		{"expired standby", 0, func(c *Cluster) { silencePeer(c.addStandby(), time.Hour) }, "standby d was silent for 10m0s"},
	} {
		cluster, actual := newThreeVoters(), ""
		if test.silence > 0 {
			silencePeer(&cluster.Peers[2], test.silence)
		}
		test.prepareCluster(cluster)
		if next := cluster.PlanChange(); next != nil {
			actual = next.Reason
		}
		if actual != test.expected {
			t.Errorf("%s: change = %q, expected %q", test.name, actual, test.expected)
		}
	}
}

func TestUnsafeRequestsChangeNothingAndSayWhy(t *testing.T) {
	cluster := newThreeVoters()
	silencePeer(&cluster.Peers[2], time.Second)
	cluster.addStandby().IsCaughtUp = false
	twoVoters := newThreeVoters()
	twoVoters.View.DeleteMember("c")
	for _, test := range []struct {
		actual   Decision
		expected Result
	}{
		{cluster.DecideRemove("b", membership.Incarnation{}), Result{OutcomeRefused, "would lose the quorum"}},
		{cluster.DecideRemove("c", membership.Incarnation{9}), Result{OutcomeRefused, "has incarnation 03"}},
		{cluster.DecideRemove("x", membership.Incarnation{}), Result{OutcomeDone, "not a member"}},
		{twoVoters.DecideRemove("b", membership.Incarnation{}), Result{OutcomeRefused, "cannot shrink"}},
		{cluster.DecideReplace("c", "c"), Result{OutcomeRefused, "cannot replace itself"}},
		{newThreeVoters().DecideReplace("c", "b"), Result{OutcomeRefused, "quorate member remove c"}},
		{cluster.DecideReplace("c", "x"), Result{OutcomePending, "has not joined"}},
		{cluster.DecideReplace("c", "d"), Result{OutcomePending, "has not caught up"}},
		{cluster.DecideResize(1), Result{OutcomeRefused, "outside 3 to 15"}},
		{cluster.DecideResize(4), Result{OutcomePending, "has not caught up"}},
	} {
		if test.actual.Next != nil || test.actual.Outcome != test.expected.Outcome ||
			!strings.Contains(test.actual.Reason, test.expected.Reason) {
			t.Errorf("decision = %+v, expected %+v", test.actual, test.expected)
		}
	}
}

func TestReplacementIsIdempotent(t *testing.T) {
	for _, isAfterTakeover := range []bool{false, true} {
		cluster := newThreeVoters()
		cluster.addStandby()
		if isAfterTakeover {
			silencePeer(&cluster.Peers[2], time.Minute)
			cluster.View = cluster.PlanChange()
		}
		next := cluster.DecideReplace("c", "d").Next
		if next == nil || !next.IsRemoved("c") || !next.HasSlot("d") {
			t.Fatalf("isAfterTakeover %t: next view = %+v, expected c removed and a slot for d", isAfterTakeover, next)
		}
		cluster.View = next
		if repeated := cluster.DecideReplace("c", "d"); repeated.Outcome != OutcomeDone || repeated.Next != nil {
			t.Errorf("isAfterTakeover %t: repeated decision = %+v, expected OutcomeDone and no change", isAfterTakeover, repeated)
		}
	}
}

func TestResizeDemotesUnreachableVotersFirst(t *testing.T) {
	cluster := newThreeVoters()
	cluster.View.SetMember(membership.NewVoter(cluster.addPeer("d", "d").Process))
	silencePeer(&cluster.Peers[1], time.Second)
	if next := cluster.DecideResize(3).Next; next == nil || next.HasSlot("b") || next.Members.CountSlots() != 3 {
		t.Fatalf("next view = %+v, expected slots for a, c and d", next)
	}
}

// With --election-timeout 1m, a healthy process is silent for the 6 s between two heartbeats.
func TestSilenceBetweenSlowHeartbeatsChangesNothing(t *testing.T) {
	for name, prepareCluster := range map[string]func(*Cluster){
		"clone":   func(c *Cluster) { c.addPeer("c", "x") },
		"standby": func(c *Cluster) { c.addStandby() },
		"expiry":  func(c *Cluster) { c.Peers[2].Silence = 0; c.addStandby().Silence = 6 * time.Second },
	} {
		cluster := newThreeVoters()
		cluster.Peers[2].Silence = 6 * time.Second
		prepareCluster(cluster)
		if next := cluster.PlanChange(); next != nil {
			t.Errorf("%s: change = %q, expected none", name, next.Reason)
		}
	}
}

func TestRemovedNodeIDsNeverOutgrowAVersionsMetadata(t *testing.T) {
	const nodeIDBytes = 63
	for _, test := range []struct {
		removedCount int
		expected     Outcome
	}{{10_000, OutcomePending}, {pagestore.MaxMetadataBytes / (nodeIDBytes + 1) * 7 / 8, OutcomeRefused}} {
		cluster := newThreeVoters()
		cluster.addStandby()
		for index := range test.removedCount {
			cluster.View.Removed = append(cluster.View.Removed, membership.NodeID(fmt.Sprintf("%0*d", nodeIDBytes, index)))
		}
		for _, actual := range []Decision{cluster.DecideRemove("d", membership.Incarnation{}), cluster.DecideReplace("c", "d")} {
			if actual.Outcome != test.expected || (actual.Next == nil) != strings.Contains(actual.Reason, "readmit") {
				t.Errorf("%d removed node IDs: result = %+v, expected outcome %v", test.removedCount, actual.Result, test.expected)
			}
		}
		if actual := cluster.DecideReadmit(cluster.View.Removed[0]); actual.Next == nil {
			t.Errorf("%d removed node IDs: readmission = %+v, expected a change", test.removedCount, actual.Result)
		}
	}
}
