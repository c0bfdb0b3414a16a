package session

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"quorate/internal/sql/rowid"
)

// Environment holds the inputs of a statement besides the database and its parameters.
type Environment struct {
	UnixMilliseconds int64
	// ExtraMicroseconds refines UnixMilliseconds for the statements of PostgreSQL databases. It is not encoded, so it must
	// be 0 in a transaction.
	ExtraMicroseconds int16
	Seed              [16]byte
	// Ordinal distinguishes the statements that share Seed.
	Ordinal int
	// Rowids holds what an earlier run of the statement generated.
	Rowids rowid.Log
	// UndoesFailures makes a statement that fails without an interruption leave no change, if its Ordinal is
	// at least FirstFailureOrdinal. The session must have a journal.
	UndoesFailures      bool
	FirstFailureOrdinal int
}

// NewEnvironment returns an Environment with the given time and an unpredictable seed.
func NewEnvironment(now time.Time) Environment {
	environment := Environment{UnixMilliseconds: now.UnixMilli()}
	binary.LittleEndian.PutUint64(environment.Seed[:8], rand.Uint64())
	binary.LittleEndian.PutUint64(environment.Seed[8:], rand.Uint64())
	return environment
}

// NewRequestEnvironment is NewEnvironment for statements outside an interactive transaction.
func NewRequestEnvironment(now time.Time) Environment {
	environment := NewEnvironment(now)
	environment.ExtraMicroseconds = int16(now.UnixMicro() - 1000*environment.UnixMilliseconds)
	return environment
}

// environmentSource implements the clock and the randomness of sqlite.Host.
type environmentSource struct {
	environment Environment
	// isSet is false for a read until its first use of the environment. Most reads use none.
	isSet             bool
	isGeneratorSeeded bool
	wasSeedRequested  bool
	generator         rand.ChaCha8
	loggedRowids      rowid.Cursor
}

func (e *environmentSource) setEnvironment(environment *Environment) {
	e.isSet, e.isGeneratorSeeded, e.wasSeedRequested = environment != nil, false, false
	if e.isSet {
		e.environment = *environment
		e.loggedRowids.Reset(environment.Rowids)
	}
}

func (e *environmentSource) getEnvironment() *Environment {
	if !e.isSet {
		e.environment, e.isSet = NewRequestEnvironment(time.Now()), true
	}
	return &e.environment
}

func (e *environmentSource) deriveKey(stream byte) (key [32]byte) {
	environment := e.getEnvironment()
	copy(key[:], environment.Seed[:])
	binary.LittleEndian.PutUint64(key[16:], uint64(environment.Ordinal))
	key[24] = stream
	return key
}

// GetTime implements sqlite.Host.
func (e *environmentSource) GetTime() int64 { return e.getEnvironment().UnixMilliseconds }

// FillRandom implements sqlite.Host. The output of ChaCha8 is specified, so it does not depend on
// the version of Go.
func (e *environmentSource) FillRandom(destination []byte) {
	if !e.isGeneratorSeeded {
		e.generator.Seed(e.deriveKey(0))
		e.isGeneratorSeeded = true
	}
	_, _ = e.generator.Read(destination) // It never fails.
}

// FillSeed implements sqlite.Host.
func (e *environmentSource) FillSeed(destination []byte) {
	key := e.deriveKey(1)
	clear(destination[copy(destination, key[:]):])
	e.wasSeedRequested = true
}
