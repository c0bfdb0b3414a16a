// Package sequence generates the values of PostgreSQL's sequences on the leader, so that none is returned twice.
//
// A sequence is a counter in the leader's memory, outside every transaction. The writer stores the changed counters
// as the last step of each batch, so the values that its writes return commit together with them. Any other session
// may return a value only once a committed reservation covers it. The next leader continues after the reservation.
// See journal/decisions/sequences.md.
package sequence

import "math"

// Range holds the parameters of a sequence that determine its values.
type Range struct {
	Increment, Min, Max int64
	Cycles              bool
}

// State is the position of a sequence.
type State struct {
	LastValue int64
	// IsCalled is false if LastValue is the next value.
	IsCalled bool
}

// countRemaining returns the number of values that follow LastValue before the end of r.
func (s State) countRemaining(r Range) uint64 {
	switch {
	case s.LastValue < r.Min || s.LastValue > r.Max:
		return 0
	case r.Increment > 0:
		return uint64(r.Max-s.LastValue) / uint64(r.Increment)
	}
	return uint64(s.LastValue-r.Min) / uint64(-r.Increment)
}

// Advance moves to the next value. It returns false, and changes nothing, if r is exhausted.
func (s *State) Advance(r Range) bool {
	switch {
	case !s.IsCalled:
		s.IsCalled = true
	case s.countRemaining(r) > 0:
		s.LastValue += r.Increment
	case !r.Cycles:
		return false
	case r.Increment > 0:
		s.LastValue = r.Min
	default:
		s.LastValue = r.Max
	}
	return true
}

// Row is the stored form of a sequence.
type Row struct {
	Storage uint32
	State
	// ReservedValue is the last value that a client may have received. It is LastValue without a reservation.
	ReservedValue int64
}

// GetSafeState returns the state from which no value is repeated.
func (r Row) GetSafeState() State { return State{LastValue: r.ReservedValue, IsCalled: r.IsCalled} }

// EncodeValue maps a value to a nonzero element of a rowid.Log, and back. Consecutive values stay consecutive.
// Only the least int64 is mapped to 0, which a replay takes for the end of the log.
func EncodeValue(value int64) int64 { return value ^ math.MinInt64 }
