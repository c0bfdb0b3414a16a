package patch

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"quorate/internal/harness/require"
)

// mutateBlock returns a copy of block with overwritten, zeroed and moved ranges.
func mutateBlock(random *rand.Rand, block []byte) []byte {
	mutated := bytes.Clone(block)
	for range random.IntN(6) {
		length := 1 + random.IntN(1<<random.IntN(13))
		target := mutated[random.IntN(BlockSize-length+1):][:length]
		switch random.IntN(3) {
		case 0:
			clear(target)
		case 1:
			copy(target, mutated[random.IntN(BlockSize):])
		default:
			fillRandomly(random, target)
		}
	}
	return mutated
}

func fillRandomly(random *rand.Rand, target []byte) {
	for index := range target {
		target[index] = byte(random.Uint32())
	}
}

func FuzzComposedPatchesBuildTheLastBlock(f *testing.F) {
	for seed := range uint64(200) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		var encoder Encoder
		var composer Composer
		random, base, actual := rand.New(rand.NewPCG(seed, 0)), make([]byte, BlockSize), make([]byte, BlockSize)
		fillRandomly(random, base)
		previous, composed := base, encoder.Append(nil, base, base, 2*BlockSize)
		for round := range 20 {
			expected := mutateBlock(random, previous)
			composed = composer.Append(nil, composed, encoder.Append(nil, previous, expected, 2*BlockSize))
			require.NoError(t, Apply(base, composed, actual))
			if !bytes.Equal(actual, expected) {
				t.Fatalf("seed %d: the composed patch of round %d builds a different block", seed, round)
			}
			previous = expected
		}
	})
}
