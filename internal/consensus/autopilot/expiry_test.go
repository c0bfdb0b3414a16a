package autopilot

import (
	"fmt"
	"testing"
	"time"

	"quorate/internal/consensus/membership"
)

func TestStandbyExpiresAfterItsAbsenceUnderEarlierLeaders(t *testing.T) {
	for silence, expectsExpiry := range map[time.Duration]bool{0: false, time.Second: true} {
		cluster := newThreeVoters()
		standby := cluster.addStandby()
		silencePeer(standby, silence)
		standby.Absence = cluster.Policy.StandbyExpiry
		if next := cluster.PlanChange(); (next != nil) != expectsExpiry {
			t.Errorf("silence %s: next view = %+v, expected an expiry: %t", silence, next, expectsExpiry)
		}
	}
}

func TestFullViewDeletesASilentStandbyForAJoiningNode(t *testing.T) {
	cluster := newThreeVoters()
	for len(cluster.View.Members) < membership.MaxMemberCount {
		name := fmt.Sprint("standby", len(cluster.View.Members))
		standby := cluster.addPeer(membership.NodeID(name), name)
		silencePeer(standby, time.Minute)
		cluster.View.SetMember(membership.NewLearner(standby.Process, false))
	}
	cluster.addPeer("new", "new")
	for next := cluster.PlanChange(); next != nil; next = cluster.PlanChange() {
		cluster.View = next
	}
	if members := cluster.View.Members; members.FindMember("new") == nil || len(members) != membership.MaxMemberCount {
		t.Fatalf("%d rows after %q, expected a full view with the new node", len(members), cluster.View.Reason)
	}
}

func TestExpiredNodeCanBeRemovedOrReplaced(t *testing.T) {
	for name, decideRequest := range map[string]func(*Cluster) Decision{
		"remove":  func(c *Cluster) Decision { return c.DecideRemove("old", membership.Incarnation{}) },
		"replace": func(c *Cluster) Decision { return c.DecideReplace("old", "c") },
	} {
		cluster := newThreeVoters()
		cluster.FormerNodeID = "old"
		if cluster.View = decideRequest(cluster).Next; cluster.View == nil || !cluster.View.IsRemoved("old") {
			t.Fatalf("%s: next view = %+v, expected the removal of old", name, cluster.View)
		}
		if decision := decideRequest(cluster); decision.Outcome != OutcomeDone {
			t.Errorf("%s: decision = %+v, expected OutcomeDone", name, decision)
		}
	}
}
