package autopilot

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"quorate/internal/consensus/membership"
)

// newDegradedCluster returns a cluster whose members, except the leader, have random faults.
func newDegradedCluster(random *rand.Rand, slotCount int) *Cluster {
	cluster := &Cluster{Policy: Policy{}.WithDefaults(), View: &membership.View{TargetVoterCount: slotCount}}
	for index := range slotCount {
		peer := cluster.addPeer(membership.NodeID(fmt.Sprint("n", index)), fmt.Sprint(index))
		peer.Process.Addresses.Zone = fmt.Sprint(random.IntN(3))
		cluster.View.SetMember(membership.NewVoter(peer.Process))
		switch fault := random.IntN(6); {
		case index == 0:
		case fault == 0:
			silencePeer(peer, time.Second)
		case fault == 1:
			cluster.View.SetMember(membership.NewLearner(peer.Process, true))
		case fault <= 4:
			peer.IsCaughtUp, peer.IsStalled, peer.HasDatabase = false, fault == 2, fault != 3
		}
	}
	return cluster
}

func TestResizeIsNotRefusedAfterItsFirstStep(t *testing.T) {
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		slotCount := 5 + random.IntN(3)
		cluster := newDegradedCluster(random, slotCount)
		decision := cluster.DecideResize(3)
		for ; decision.Next != nil; decision = cluster.DecideResize(3) {
			cluster.View = decision.Next
		}
		if actual := cluster.View.Members.CountSlots(); actual != slotCount && decision.Outcome != OutcomeDone {
			t.Errorf("seed %d: the resize from %d to 3 slots stopped at %d: %s", seed, slotCount, actual, decision.Reason)
		}
	}
}
