package types

import (
	"math"

	"quorate/internal/query"
)

// storedNaN stands for NaN, which SQLite would turn into NULL. As a text, it sorts after every number.
var storedNaN = []byte("NaN")

// NewFloat returns a value of type double precision, or of type real if a float32 can hold number.
func NewFloat(number float64) Value {
	if number != number {
		return query.NewTextBytes(storedNaN)
	}
	return query.NewReal(number)
}

// GetFloat decodes a value of type real or double precision.
func GetFloat(value Value) float64 {
	switch value.Kind() {
	case query.KindReal:
		return value.Real()
	case query.KindInteger: // SQLite may return an integer for an equal real.
		return float64(value.Integer())
	}
	return math.NaN()
}
