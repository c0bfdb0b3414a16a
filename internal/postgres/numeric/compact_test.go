package numeric

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestCompactAgreesWithNumber(t *testing.T) {
	const seed = 1
	random := rand.New(rand.NewPCG(seed, seed))
	generateCompact := func() Compact {
		coefficient := int64(random.Uint64()) >> (compactScaleBits + random.IntN(59))
		if unit := int64(powersOfTen[random.IntN(6)].low); random.IntN(2) == 0 {
			coefficient = coefficient / unit * unit
		}
		generated, _ := NewCompact(coefficient, random.IntN(1+[]int{2, 6, maxCompactScale}[random.IntN(3)]))
		return generated
	}
	fitCounts := map[string]int{}
	for range 50000 {
		left, right, scale := generateCompact(), generateCompact(), random.IntN(36)-2
		check := func(name string, expected Number) func(Compact, bool) {
			return func(actual Compact, fits bool) {
				if !fits {
					return
				}
				if fitCounts[name]++; actual.Expand().String() != expected.String() {
					t.Fatalf("seed %d: %s of %s, %s and scale %d = %s, expected %s", seed, name, left.Expand(), right.Expand(), scale, actual.Expand(), expected)
				}
			}
		}
		x, y := left.Expand(), right.Expand()
		check("Add", x.Add(y))(left.Add(right))
		check("AddAligned", x.Add(y))(left.AddAligned(right))
		check("Subtract", x.Subtract(y))(left.Subtract(right))
		check("Multiply", x.Multiply(y))(left.Multiply(right))
		check("Round", x.Round(scale, RoundNearest))(left.Round(scale))
		check("TrimScale", x.TrimScale())(left.TrimScale(), true)
		if actual, expected := left.Compare(right), x.Compare(y); actual != expected {
			t.Fatalf("seed %d: Compare of %s and %s = %d, expected %d", seed, x, y, actual, expected)
		}
		encoded := x.AppendEncoded([]byte("9999999999")[:0])
		if actual := left.AppendEncoded(nil); !slices.Equal(actual, encoded) {
			t.Fatalf("seed %d: AppendEncoded of %s = %q, expected %q", seed, x, actual, encoded)
		}
		for _, input := range [][]byte{encoded, slices.Clip(encoded)} {
			if actual, fits := DecodeCompact(input); !fits || actual != left {
				t.Fatalf("seed %d: DecodeCompact(%q) = %s, %t, expected %s", seed, input, actual.Expand(), fits, x)
			}
		}
	}
	for name, count := range fitCounts {
		if count < 5000 {
			t.Errorf("seed %d: %s had only %d results", seed, name, count)
		}
	}
	for _, special := range []Number{NaN, Infinity, NegativeInfinity, New(1<<58, 0), New(1, maxCompactScale+1)} {
		if _, fits := DecodeCompact(special.AppendEncoded(make([]byte, 0, 64))); fits {
			t.Errorf("DecodeCompact accepts %s", special)
		}
	}
}
