package replica

import (
	"strings"
	"testing"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
)

func TestNodeThatAwaitsASnapshotReportsNoDamage(t *testing.T) {
	phase, explanation := explainState(&membership.Process{NodeID: "n1"}, raft.State{CommittedView: &membership.View{}}, raft.Diagnosis{}, nil)
	if phase != PhaseRepairing || strings.Contains(explanation, "damaged") {
		t.Errorf("phase %s with the explanation %q, expected %s without a claim of damage", phase, explanation, PhaseRepairing)
	}
}
