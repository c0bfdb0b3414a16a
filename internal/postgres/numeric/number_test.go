package numeric

import (
	"bytes"
	"fmt"
	"math/big"
	"math/rand/v2"
	"strings"
	"testing"
)

// generateText favors the sizes at which a coefficient leaves 64 or 128 bits, and the exponents that leave the header.
func generateText(random *rand.Rand) string {
	var digits strings.Builder
	for range []int{1, 2, 5, 17, 18, 19, 20, 37, 38, 39, 40, 45}[random.IntN(12)] {
		digits.WriteByte("0009991234"[random.IntN(10)])
	}
	return fmt.Sprintf("%s%se%d", []string{"", "-"}[random.IntN(2)], digits.String(), []int{0, 0, -1, -2, -9, -19, -30, 3, 21, -400, 400}[random.IntN(11)])
}

func convertToRational(n Number) *big.Rat {
	rational, _ := new(big.Rat).SetString(n.String())
	return rational
}

func TestArithmeticAndOrderMatchRationals(t *testing.T) {
	const seed = 1
	random := rand.New(rand.NewPCG(seed, 0))
	for range 5000 {
		var numbers [2]Number
		var rationals [2]*big.Rat
		var keys [2][]byte
		for index := range numbers {
			text := generateText(random)
			parsed, err := Parse([]byte(text))
			numbers[index], keys[index] = Decode(parsed.AppendEncoded(nil)), bytes.TrimRight(parsed.AppendEncoded(nil), " ")
			if rationals[index], _ = new(big.Rat).SetString(text); err != nil || numbers[index].String() != parsed.String() || convertToRational(parsed).Cmp(rationals[index]) != 0 {
				t.Fatalf("seed %d: %s is parsed as %s and decoded as %s, with error %v", seed, text, parsed, numbers[index], err)
			}
		}
		left, right := numbers[0], numbers[1]
		if expected := rationals[0].Cmp(rationals[1]); bytes.Compare(keys[0], keys[1]) != expected || left.Compare(right) != expected {
			t.Fatalf("seed %d: %s and %s do not have the order %d", seed, left, right, expected)
		}
		check := func(operator string, actual Number, expected *big.Rat) {
			if rounded, _ := new(big.Rat).SetString(expected.FloatString(actual.Scale())); convertToRational(actual).Cmp(rounded) != 0 {
				t.Fatalf("seed %d: %s %s %s = %s, expected %s", seed, left, operator, right, actual, expected.FloatString(actual.Scale()))
			}
		}
		check("+", left.Add(right), new(big.Rat).Add(rationals[0], rationals[1]))
		check("*", left.Multiply(right), new(big.Rat).Mul(rationals[0], rationals[1]))
		check("rounded, beside", left.Round(random.IntN(25), RoundNearest), rationals[0])
		if quotient, err := left.Divide(right); err == nil {
			check("/", quotient, new(big.Rat).Quo(rationals[0], rationals[1]))
		}
	}
}
