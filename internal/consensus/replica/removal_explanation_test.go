package replica

import (
	"fmt"
	"strings"
	"testing"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
)

func TestExplanationNamesTheSilentVoterThatAReversalNeeds(t *testing.T) {
	view, diagnosis := &membership.View{Index: 5}, raft.Diagnosis{}
	for number := byte(1); number <= 5; number++ {
		process := &membership.Process{NodeID: membership.NodeID(fmt.Sprint("n", number)), Lineage: membership.Lineage{{number}}}
		view.OldMembers = append(view.OldMembers, membership.NewVoter(process))
		if isWiped := number <= 2; isWiped {
			process.Lineage = membership.Lineage{{number, 1}}
		}
		diagnosis.Answers = append(diagnosis.Answers, raft.Answer{Process: process})
	}
	view.Members, diagnosis.Answers = view.OldMembers[:4], diagnosis.Answers[:4]
	if _, explanation := explainLeaderless(view, diagnosis, nil); !strings.Contains(explanation, "Start or reconnect: n5") {
		t.Errorf("explanation = %q, expected a request to start n5", explanation)
	}
}
