package main

import (
	"strings"
	"testing"

	"quorate/api"
)

func TestStatusShowsToleranceMissingMembersAndProgress(t *testing.T) {
	voter, learner := api.Member{NodeID: "n1", Role: api.MemberVoter, HasSlot: true}, api.Member{NodeID: "n2", Role: api.MemberLearner}
	status := api.Status{TargetVoterCount: 3, FailureTolerance: -1, Members: []api.MemberStatus{
		{Member: voter, Reachable: true},
		{Member: voter},
		{Member: learner, Reachable: true, MemberReport: api.MemberReport{CatchUp: &api.CatchUp{Phase: api.PhaseSnapshot, Completed: 1 << 29, Total: 2 << 30, RatePerSecond: 16 << 20, SecondsLeft: 96}}},
		{Member: learner, Reachable: true, MemberReport: api.MemberReport{CatchUp: &api.CatchUp{Phase: api.PhaseReplay, SecondsLeft: -1}}},
	}}
	var output strings.Builder
	printStatus(&output, status)
	status.FailureTolerance = 1
	printStatus(&output, status)
	for _, expected := range []string{
		"NO QUORUM (1 of 3 voters in contact)", "can survive 1 more failure ", "MISSING",
		"snapshot 25%: 512.0 MiB of 2.0 GiB at 16.0 MiB/s, 1m36s left", "NOT GAINING",
	} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("output lacks %q:\n%s", expected, &output)
		}
	}
}

func TestStatusShowsAnUnknownIndexAsADash(t *testing.T) {
	var output strings.Builder
	printStatus(&output, api.Status{Members: []api.MemberStatus{{Reachable: true, MatchIndex: 9, AppliedIndex: 8}, {}}})
	actual := strings.Join(strings.Fields(output.String()), " ")
	if !strings.Contains(actual, "ok 9 8 -") || !strings.HasSuffix(actual, "MISSING - - - - -") {
		t.Errorf("expected indexes 9 and 8, then dashes:\n%s", &output)
	}
}

func TestVerifyDistinguishesDivergenceFromAMissingAnswer(t *testing.T) {
	for digest, expected := range map[string]string{"b": "replicas differ", "": "incomplete"} {
		err := checkVerification(api.Verification{Replicas: []api.ReplicaDigest{{Digest: "a"}, {Digest: digest}}})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("second digest %q: error %v, expected %q", digest, err, expected)
		}
	}
}
