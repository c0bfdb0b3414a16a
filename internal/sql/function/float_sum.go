package function

import (
	"bytes"
	"encoding/binary"
	"math"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/types"
)

// An addend is a blob of addendPrefix, one byte of flags, and the 8 bytes of a float64. It exists only
// between a Conversion and the aggregate around it.
const (
	addendPrefix = "\xffaddend"
	addendBytes  = len(addendPrefix) + 1 + 8
)

const (
	addendIsFloat4 byte = 1 << iota
	addendIsInWindow
)

func newAddendConversion(flags byte) func(query.Value) (query.Value, error) {
	return newConversion(readFloat, func(number float64) (query.Value, error) {
		header := append(append(make([]byte, 0, addendBytes), addendPrefix...), flags)
		return query.NewBlob(binary.BigEndian.AppendUint64(header, math.Float64bits(number))), nil
	})
}

func isAddend(value query.Value) bool {
	return value.Kind() == query.KindBlob && len(value.Bytes()) == addendBytes && bytes.HasPrefix(value.Bytes(), []byte(addendPrefix))
}

// floatSum rounds after each addition, as PostgreSQL does. SQLite's sum compensates for that rounding.
type floatSum struct {
	flags       byte
	total       float64
	hasOverflow bool
	// hasOtherAddend is set by any number but -0. PostgreSQL's sum, unlike its average, starts with the first number.
	hasOtherAddend bool
	// frame holds the numbers in a window. A subtraction would not undo the rounding, so a removal
	// sets isStale, and getTotal then adds them again.
	frame   []float64
	isStale bool
}

// updateFrame is Accumulator.AddValue for an addend. SQLite removes rows in the order in which it added them.
func (s *floatSum) updateFrame(addend []byte, direction int64) {
	if direction < 0 {
		s.frame, s.isStale = s.frame[min(1, len(s.frame)):], true
		return
	}
	number := math.Float64frombits(binary.BigEndian.Uint64(addend[len(addendPrefix)+1:]))
	if s.flags = addend[len(addendPrefix)]; s.flags&addendIsInWindow != 0 {
		s.frame = append(s.frame, number)
	}
	s.addNumber(number)
}

func (s *floatSum) addNumber(number float64) {
	s.hasOtherAddend = s.hasOtherAddend || number != 0 || !math.Signbit(number)
	total := s.total + number
	if s.flags&addendIsFloat4 != 0 {
		total = float64(float32(total))
	}
	s.total, s.hasOverflow = total, s.hasOverflow || math.IsInf(total, 0) && !math.IsInf(s.total, 0) && !math.IsInf(number, 0)
}

// getTotal returns the sum, or with isAverage the sum divided by rowCount.
func (s *floatSum) getTotal(isAverage bool, rowCount int64) (query.Value, error) {
	if s.isStale {
		s.total, s.hasOverflow, s.hasOtherAddend, s.isStale = 0, false, false, false
		for _, number := range s.frame {
			s.addNumber(number)
		}
	}
	if s.hasOverflow {
		return query.Value{}, sqlstate.NewError(sqlstate.NumericValueOutOfRange, "a floating-point sum is out of range")
	}
	switch {
	case isAverage:
		return types.NewFloat(s.total / float64(rowCount))
	case s.hasOtherAddend:
		return types.NewFloat(s.total)
	default:
		return types.NewFloat(math.Copysign(0, -1))
	}
}
