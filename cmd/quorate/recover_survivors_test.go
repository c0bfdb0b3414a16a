package main

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"quorate/api"
)

func newSurvivor(nodeID, incarnation, url, clusterID string, lastLogIndex uint64) survivor {
	return survivor{url: url, Status: api.Status{NodeID: nodeID, Incarnation: incarnation, ClusterID: clusterID, LastLogIndex: lastLogIndex}}
}

func TestRecoveryTrustsNeitherNodeIDsNorAddressesAlone(t *testing.T) {
	local := newSurvivor("n4", "n4-first", "", "freight", 9).Status
	for _, nodeID := range []string{"n1", "n2", "n3", "n4", "n5"} {
		member := api.Member{NodeID: nodeID, Incarnation: nodeID + "-first", HTTPAddress: nodeID + ":4001", HasSlot: true}
		local.Members = append(local.Members, api.MemberStatus{Member: member})
	}
	exact := newSurvivor("n5", "n5-first", "n5:4001", "freight", 9)
	newEmpty := func(nodeID, url string) survivor { return newSurvivor(nodeID, nodeID+"-second", url, "", 0) }
	for name, test := range map[string]struct {
		others   []survivor
		expected string
	}{
		"empty process elsewhere":     {[]survivor{exact, newEmpty("n3", "n9:4001")}, "n1, n2, n3 cannot be reached"},
		"one name has moved":          {[]survivor{exact, newEmpty("n3", "n3:4001")}, "n1, n2, n3 cannot be reached"},
		"only an empty process":       {[]survivor{newEmpty("n3", "n9:4001")}, "no other member answers"},
		"empty majority elsewhere":    {[]survivor{exact, newEmpty("n1", "n7:4001"), newEmpty("n2", "n8:4001"), newEmpty("n3", "n9:4001")}, "cannot be reached"},
		"disk of a former cluster ID": {[]survivor{exact, newEmpty("n1", "n1:4001"), newEmpty("n2", "n2:4001"), newSurvivor("n3", "n3-second", "n3:4001", "recovered", 20)}, "n3 holds data of cluster recovered"},
		"majority was wiped in place": {[]survivor{exact, newEmpty("n1", "n1:4001"), newEmpty("n2", "n2:4001"), newEmpty("n3", "n3:4001")}, "<nil>"},
	} {
		if err := verifyQuorumIsLost(local, test.others); !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("%s: error = %v, expected %q", name, err, test.expected)
		}
	}
}

func TestRecoveryComparesOnlyLogsOfOneCluster(t *testing.T) {
	command := &cobra.Command{}
	command.SetOut(io.Discard)
	statuses := []survivor{newSurvivor("n1", "", "", "current", 9), newSurvivor("n2", "", "", "discarded", 99)}
	if newest, err := reportSurvivors(command, statuses, "current"); err != nil || newest.NodeID != "n1" {
		t.Errorf("newest survivor = %q with error %v, expected n1", newest.NodeID, err)
	}
	if newest, err := reportSurvivors(command, statuses, ""); err == nil {
		t.Errorf("newest survivor = %q, expected an error for two cluster IDs", newest.NodeID)
	}
}

func TestRecoveryRecommendsNoLogThatLacksCommittedEntries(t *testing.T) {
	command := &cobra.Command{}
	command.SetOut(io.Discard)
	statuses := []survivor{newSurvivor("n1", "", "", "current", 27), newSurvivor("n3", "", "", "current", 12)}
	statuses[1].LastLogTerm = statuses[0].LastLogTerm + 1
	for commitIndex, expected := range map[uint64]string{12: "n3", 26: "n1"} {
		statuses[0].CommitIndex = commitIndex
		if newest, err := reportSurvivors(command, statuses, ""); err != nil || newest.NodeID != expected {
			t.Errorf("commit index %d: newest survivor = %q with error %v, expected %s", commitIndex, newest.NodeID, err, expected)
		}
	}
}
