package workload

import (
	"math"
	"math/big"
	"math/rand/v2"
)

const zipfTheta = 0.99

// keyDistribution draws keys from 1 to count. Skewed keys are Zipfian ranks, drawn by the method
// of Gray et al. (SIGMOD 1994) because math/rand's needs an exponent above 1, and then scattered
// over the table by a permutation.
type keyDistribution struct {
	count     int64
	isUniform bool
	// zeta and zetaOfTwo are the total weights of all ranks and of the first two.
	zeta, zetaOfTwo, eta float64
	stride, offset       int64 // Invariant: stride and count are coprime.
}

func newKeyDistribution(count int64, isUniform bool, seed uint64) keyDistribution {
	keys := keyDistribution{
		count: count, isUniform: isUniform, zeta: computeZeta(count), zetaOfTwo: computeZeta(2),
		stride: int64(float64(count) / math.Phi), offset: rand.New(rand.NewPCG(seed, 0)).Int64N(count),
	}
	keys.eta = (1 - math.Pow(2/float64(count), 1-zipfTheta)) / (1 - keys.zetaOfTwo/keys.zeta)
	for new(big.Int).GCD(nil, nil, big.NewInt(keys.stride), big.NewInt(count)).Int64() != 1 {
		keys.stride++
	}
	return keys
}

// computeZeta returns the sum of rank^-theta over the first count ranks. It integrates the tail.
func computeZeta(count int64) float64 {
	exactCount := min(count, 1000)
	sum := (math.Pow(float64(count)+0.5, 1-zipfTheta) - math.Pow(float64(exactCount)+0.5, 1-zipfTheta)) / (1 - zipfTheta)
	for rank := range exactCount {
		sum += math.Pow(float64(rank+1), -zipfTheta)
	}
	return sum
}

func (k *keyDistribution) drawKey(random *rand.Rand) int64 {
	if k.isUniform {
		return 1 + random.Int64N(k.count)
	}
	var rank int64
	switch fraction := random.Float64(); {
	case fraction*k.zeta < 1:
		rank = 0
	case fraction*k.zeta < k.zetaOfTwo:
		rank = 1
	default:
		rank = min(k.count-1, int64(float64(k.count)*math.Pow(k.eta*(fraction-1)+1, 1/(1-zipfTheta))))
	}
	return 1 + (rank*k.stride+k.offset)%k.count
}
