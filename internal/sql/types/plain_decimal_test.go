package types

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strconv"
	"testing"

	"quorate/internal/query"
)

// checkPlainDecimal compares the conversions of text with those of the general path, which a leading space selects.
func checkPlainDecimal(t *testing.T, text string, precision, scale uint8) {
	target := Type{Kind: Numeric, IsLimited: precision > 0, Precision: int32(precision), Scale: int16(scale)}
	for name, convert := range map[string]func(query.Value) (query.Value, error){"ConvertValue": Numeric.ConvertValue, "StoreValue": target.StoreValue} {
		actual, actualError := convert(query.NewText(text))
		expected, expectedError := convert(query.NewText(" " + text))
		if !reflect.DeepEqual(actual, expected) || (actualError == nil) != (expectedError == nil) {
			t.Fatalf("%s(%q) for %s = %v, %v, expected %v, %v", name, text, target, actual, actualError, expected, expectedError)
		}
	}
	number, _ := strconv.ParseFloat(text, 64)
	expected, err := Numeric.ConvertValue(query.NewReal(number))
	if actual, isStored := target.storePlainDecimal(query.NewReal(number)); isStored {
		if stored, err := target.StoreValue(query.NewText(" " + string(expected.Bytes()))); err != nil || !reflect.DeepEqual(actual, stored) {
			t.Fatalf("storePlainDecimal(%v) for %s = %v, expected %v, %v", number, target, actual, stored, err)
		}
	}
	if actual, isAppended := AppendExactForm(nil, number); isAppended && string(actual) != string(expected.Bytes()) {
		t.Fatalf("AppendExactForm(%v) = %s, %t, expected %s, %v", number, actual, isAppended, expected.Bytes(), err)
	}
}

func TestPlainDecimalsConvertLikeOtherNumerics(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 20000 {
		whole := fmt.Sprint([]string{"", "-"}[random.IntN(2)], random.Int64()>>random.IntN(64))
		fraction := fmt.Sprintf(".%0*d", random.IntN(5), random.Int64()>>(20+random.IntN(44)))
		checkPlainDecimal(t, whole+[]string{"", fraction}[random.IntN(2)], uint8(random.IntN(20)), uint8(random.IntN(8)))
	}
}

func FuzzPlainDecimal(f *testing.F) {
	for _, text := range []string{"", "-", "0", "-0", "-0.00", "0.50", "01", "1.", ".5", "1.2.3", "99.995", "100", "1e21", "1e-7", "1e300", "9007199254740993", "NaN", "Inf"} {
		f.Add(text, uint8(4), uint8(2))
	}
	f.Fuzz(checkPlainDecimal)
}
