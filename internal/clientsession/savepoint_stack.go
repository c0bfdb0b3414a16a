package clientsession

import (
	"slices"
	"strings"
)

// SavepointStack holds the open savepoints of a transaction, each with the state that ROLLBACK TO restores.
// The zero value is empty.
type SavepointStack[State any] struct {
	names  []string
	states []State
}

// Len returns the number of savepoints.
func (s *SavepointStack[State]) Len() int { return len(s.names) }

// Get returns the state of the savepoint at index, which is 0 for the outermost.
func (s *SavepointStack[State]) Get(index int) State { return s.states[index] }

// Push handles SAVEPOINT. It does not retain name.
func (s *SavepointStack[State]) Push(name string, state State) {
	s.names, s.states = append(s.names, strings.Clone(name)), append(s.states, state)
}

// Find returns the index of the innermost savepoint with the given name, or -1.
func (s *SavepointStack[State]) Find(name string, ignoresCase bool) int {
	for index, candidate := range slices.Backward(s.names) {
		if candidate == name || ignoresCase && strings.EqualFold(candidate, name) {
			return index
		}
	}
	return -1
}

// Release removes the savepoint at index and the later ones.
func (s *SavepointStack[State]) Release(index int) {
	s.names, s.states = s.names[:index], s.states[:index]
}

// RollBackTo removes the savepoints after the one at index, and returns its state.
func (s *SavepointStack[State]) RollBackTo(index int) State {
	s.Release(index + 1)
	return s.states[index]
}
