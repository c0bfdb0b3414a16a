package simulator

import (
	"strings"
	"testing"
)

func TestRandomSeedsPass(t *testing.T) {
	var total Statistics
	for seed := range uint64(200) {
		result := RunSeed(seed, nil)
		if result.Violation != nil {
			t.Fatalf("seed %d: %s", seed, result.Violation)
		}
		total.Add(result.Statistics)
	}
	if min(total.DiskLossCount, total.FollowerReadCount, total.ColdStartCount, total.SnapshotCount, total.RedemptionCount, total.BeyondBudgetRunCount) == 0 {
		t.Fatalf("statistics = %+v, expected losses, reads, cold starts, snapshots, redemptions and runs beyond the budget", total)
	}
}

func TestSeedsThatFailedForRelease030Pass(t *testing.T) {
	for _, seed := range []uint64{40005336, 40037624, 40047929, 40065819, 40066620, 40078594, 40090531, 50008918, 50014905, 50019687} {
		if violation := RunSeed(seed, nil).Violation; violation != nil {
			t.Errorf("seed %d: %s", seed, violation)
		}
	}
}

func TestClusterRecoversFromRepeatedRestoresOfTwoNodes(t *testing.T) {
	const seed = 29099937 // See journal/bugs/simulator-1.md.
	if violation := RunSeed(seed, nil).Violation; violation != nil {
		t.Fatalf("seed %d: %s", seed, violation)
	}
}

func TestSeedReproducesRun(t *testing.T) {
	for seed := range uint64(10) {
		var first, second strings.Builder
		statistics := RunSeed(seed, &first).Statistics
		RunSeed(seed, &second)
		if first.Len() == 0 || first.String() != second.String() || RunSeed(seed, nil).Statistics != statistics {
			t.Fatalf("seed %d: repeated runs differ", seed)
		}
	}
}

func BenchmarkRunSeed(b *testing.B) {
	for seed := uint64(0); b.Loop(); seed++ {
		RunSeed(seed, nil)
	}
}
