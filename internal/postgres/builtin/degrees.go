package builtin

import (
	"math"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/portablemath"
	"quorate/internal/sql/sqlstate"
)

// These functions scale the results in radians so that the angles of 30, 45 and 60 degrees and their multiples are exact.

const radiansPerDegree = math.Pi / 180

// computeSineInDegrees takes an angle from 0 to 90.
func computeSineInDegrees(angle float64) float64 {
	toRadians := func(degrees float64) float64 { return degrees * radiansPerDegree }
	if angle <= 30 {
		return portablemath.Sin(toRadians(angle)) / portablemath.Sin(toRadians(30)) / 2
	}
	return 1 - (1-portablemath.Cos(toRadians(90-angle)))/(1-portablemath.Cos(toRadians(60)))/2
}

// computeSineAndCosine takes any finite angle. A result of 0 has the sign of its quadrant.
func computeSineAndCosine(angle float64) (sine, cosine float64) {
	sineSign, cosineSign := 1.0, 1.0
	if angle = math.Mod(angle, 360); angle < 0 {
		angle, sineSign = -angle, -1
	}
	if angle > 180 {
		angle, sineSign = 360-angle, -sineSign
	}
	if angle > 90 {
		angle, cosineSign = 180-angle, -1
	}
	return sineSign * computeSineInDegrees(angle), cosineSign * computeSineInDegrees(90-angle)
}

func computeArcSineInDegrees(x float64) float64 {
	if math.Abs(x) <= 0.5 {
		return portablemath.Asin(x) / portablemath.Asin(0.5) * 30
	}
	return math.Copysign(90-float64(portablemath.Acos(math.Abs(x))/portablemath.Acos(0.5)*60), x)
}

func (t *table) addDegreeFunctions() {
	divide := func(dividend, divisor float64) float64 {
		if dividend == 0 {
			return 0
		}
		return dividend / divisor
	}
	for name, compute := range map[string]func(x float64) float64{
		"sind":  func(x float64) float64 { sine, _ := computeSineAndCosine(x); return sine },
		"cosd":  func(x float64) float64 { _, cosine := computeSineAndCosine(x); return cosine },
		"tand":  func(x float64) float64 { return divide(computeSineAndCosine(x)) },
		"cotd":  func(x float64) float64 { sine, cosine := computeSineAndCosine(x); return divide(cosine, sine) },
		"asind": computeArcSineInDegrees,
		"acosd": func(x float64) float64 {
			if x > 0.5 {
				return portablemath.Acos(x) / portablemath.Acos(0.5) * 60
			}
			return 90 - computeArcSineInDegrees(x)
		},
		"atand": func(x float64) float64 { return portablemath.Atan(x) / portablemath.Atan(1) * 45 },
	} {
		t.addScalar(name, func(_ *Call, a []Value) (Value, error) {
			x := types.GetFloat(a[0])
			result := compute(x)
			if math.IsNaN(result) && !math.IsNaN(x) {
				return Value{}, query.NewSQLError(sqlstate.NumericValueOutOfRange, "input is out of range")
			}
			return types.NewFloat(result), nil
		})
	}
	t.addScalar("atan2d", func(_ *Call, a []Value) (Value, error) {
		return types.NewFloat(portablemath.Atan2(types.GetFloat(a[0]), types.GetFloat(a[1])) / portablemath.Atan(1) * 45), nil
	})
}
