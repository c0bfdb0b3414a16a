package history

import (
	"fmt"
	"time"

	"github.com/anishathalye/porcupine"
)

const linearizabilityTimeout = 2 * time.Minute

// RegisterOperation reads a register, writes it, or atomically does both. Registers start empty.
type RegisterOperation struct {
	Call
	Key int64
	// Observed is the value before the write. It is nil if the operation did not read or got no answer.
	Observed *string
	// Written is unique in the history, or empty if the operation does not write.
	Written string
}

var registerModel = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, _ any) (bool, any) {
		operation := input.(RegisterOperation)
		isLegal := operation.Observed == nil || *operation.Observed == state
		if operation.Written != "" {
			state = operation.Written
		}
		return isLegal, state
	},
}

// CheckRegisters returns an error unless the operations on each key are linearizable.
func CheckRegisters(operations []RegisterOperation) error {
	isObserved := map[string]bool{}
	for _, operation := range operations {
		if operation.Observed != nil && *operation.Observed != "" {
			isObserved[*operation.Observed] = true
		}
	}
	operationsByKey := map[int64][]porcupine.Operation{}
	for _, operation := range operations {
		converted := porcupine.Operation{Input: operation, Call: operation.Start, Return: operation.End}
		// An unanswered write that nobody observed is legal at the end of any order. Leaving it out keeps
		// the search from doubling with each one.
		if operation.Outcome == Unknown && isObserved[operation.Written] {
			converted.Return = 1<<63 - 1
		} else if operation.Outcome != Acknowledged {
			continue
		}
		operationsByKey[operation.Key] = append(operationsByKey[operation.Key], converted)
	}
	for key, converted := range operationsByKey {
		switch porcupine.CheckOperationsTimeout(registerModel, converted, linearizabilityTimeout) {
		case porcupine.Illegal:
			return fmt.Errorf("%w: the %d operations on register %d are not linearizable", ErrViolation, len(converted), key)
		case porcupine.Unknown:
			return fmt.Errorf("the check of register %d exceeded its timeout of %s", key, linearizabilityTimeout)
		}
	}
	return nil
}
