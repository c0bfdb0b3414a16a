package portablemath

import (
	"fmt"
	"hash/fnv"
	"math"
	"math/rand/v2"
	"testing"
)

type binaryFunction = func(x, y float64) float64

func ignoreSecond(function func(float64) float64) binaryFunction {
	return func(x, _ float64) float64 { return function(x) }
}

type functionPair struct {
	name               string
	portable, standard binaryFunction
}

func newUnaryPair(name string, portable, standard func(float64) float64) functionPair {
	return functionPair{name, ignoreSecond(portable), ignoreSecond(standard)}
}

var functionPairs = []functionPair{
	{"pow", Pow, math.Pow}, {"atan2", Atan2, math.Atan2}, newUnaryPair("exp", Exp, math.Exp),
	newUnaryPair("log", Log, math.Log), newUnaryPair("log2", Log2, math.Log2), newUnaryPair("log10", Log10, math.Log10),
	newUnaryPair("sin", Sin, math.Sin), newUnaryPair("cos", Cos, math.Cos), newUnaryPair("tan", Tan, math.Tan),
	newUnaryPair("asin", Asin, math.Asin), newUnaryPair("acos", Acos, math.Acos), newUnaryPair("atan", Atan, math.Atan),
	newUnaryPair("sinh", Sinh, math.Sinh), newUnaryPair("cosh", Cosh, math.Cosh), newUnaryPair("tanh", Tanh, math.Tanh),
	newUnaryPair("asinh", Asinh, math.Asinh), newUnaryPair("acosh", Acosh, math.Acosh), newUnaryPair("atanh", Atanh, math.Atanh),
}

func generateArguments() (arguments [][2]float64) {
	edges := []float64{0, 0.5, 1, 2, 3, 1e-150, 1e150, 1000, math.Inf(1), math.NaN()}
	for _, x := range edges {
		for _, y := range edges {
			arguments = append(arguments, [][2]float64{{x, y}, {-x, y}, {x, -y}, {-x, -y}}...)
		}
	}
	random := rand.NewPCG(1, 0)
	drawNumber := func(exponentRange uint64) float64 {
		return math.Ldexp(float64(int64(random.Uint64())>>11), int(random.Uint64()%exponentRange)-int(exponentRange/2)-52)
	}
	for range 2000 {
		arguments = append(arguments, [][2]float64{{drawNumber(8), drawNumber(8)}, {drawNumber(90), drawNumber(8)}}...)
	}
	return append(arguments, [2]float64{math.MaxFloat64, 1})
}

func TestResultsAreCloseToThoseOfPackageMath(t *testing.T) {
	for _, pair := range functionPairs {
		for _, argument := range generateArguments() {
			actual, expected := pair.portable(argument[0], argument[1]), pair.standard(argument[0], argument[1])
			isClose := actual == expected || math.Abs(actual/expected-1) < 1e-12 || math.IsNaN(actual) && math.IsNaN(expected)
			if !isClose {
				t.Errorf("%s%v = %v, expected %v", pair.name, argument, actual, expected)
			}
		}
	}
}

// The results are replicated state, so the hash must be the same on every CPU and in every release.
func TestResultsHaveTheRecordedHash(t *testing.T) {
	const expected = uint64(0xb71519ca9742eeae)
	hasher := fnv.New64a()
	for _, pair := range functionPairs {
		for _, argument := range generateArguments() {
			_, _ = fmt.Fprintln(hasher, pair.portable(argument[0], argument[1]))
		}
	}
	if actual := hasher.Sum64(); actual != expected {
		t.Fatalf("hash = %#x, expected %#x", actual, expected)
	}
}

func BenchmarkFunctions(b *testing.B) {
	for _, pair := range functionPairs {
		b.Run(pair.name, func(b *testing.B) {
			for b.Loop() {
				pair.portable(0.7, 1.3)
			}
		})
	}
}
