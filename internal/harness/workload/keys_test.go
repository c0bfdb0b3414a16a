package workload

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSkewedKeysFollowZipfAndReachEveryKey(t *testing.T) {
	const keyCount, drawCount = 2000, 1_000_000
	var hottestKeys []int
	for seed := range uint64(2) {
		keys, random, counts := newKeyDistribution(keyCount, false, seed), rand.New(rand.NewPCG(seed, 1)), make([]float64, keyCount)
		for range drawCount {
			counts[keys.drawKey(random)-1]++
		}
		hottestKeys = append(hottestKeys, slices.Index(counts, slices.Max(counts)))
		slices.Sort(counts)
		slices.Reverse(counts)
		var actualShare, expectedShare float64
		for rank, count := range counts {
			actualShare += count / drawCount
			expectedShare += math.Pow(float64(rank+1), -zipfTheta) / keys.zeta
			if count == 0 || math.Abs(actualShare-expectedShare) > 0.02 {
				t.Fatalf("seed %d: rank %d has %v draws and cumulative share %.3f, expected %.3f",
					seed, rank, count, actualShare, expectedShare)
			}
		}
	}
	if hottestKeys[0] == hottestKeys[1] {
		t.Errorf("both seeds have the hottest key %d", hottestKeys[0])
	}
}
