package archive

import (
	"cmp"
	"slices"
	"time"
)

const (
	// maxOperationPause is the time without a change after which the next one belongs to another Operation.
	maxOperationPause = 1500 * time.Millisecond
	// maxStepPages exceeds the size of the changes in which a long operation is replicated.
	maxStepPages = 1024
)

// Operation is a period of schema changes or long operations. These are replicated as many small changes,
// most of them after the one that clients can see, so no single Change reveals them.
type Operation struct {
	// Index and Time are those of the first change.
	Index     uint64    `json:"index"`
	Time      time.Time `json:"time"`
	LastIndex uint64    `json:"last_index"`
	LastTime  time.Time `json:"last_time"`
}

// FindOperations returns the operations that overlap since to until. segments is a result of ListSegments.
func FindOperations(segments []Segment, since, until time.Time) []Operation {
	operations := []Operation{}
	for _, segment := range removeContainedSegments(segments) {
		first, last := segment.FirstOperation, len(operations)-1
		switch {
		case first.Index == 0:
		case last >= 0 && first.Time.Sub(operations[last].LastTime) < maxOperationPause:
			operations[last].LastIndex, operations[last].LastTime = segment.LastIndex, segment.LatestTime
		default:
			operations = append(operations, Operation{first.Index, first.Time, segment.LastIndex, segment.LatestTime})
		}
	}
	return slices.DeleteFunc(operations, func(operation Operation) bool { return operation.LastTime.Before(since) || operation.Time.After(until) })
}

// RemoveSteps removes the changes that may be later steps of one of operations, a result of FindOperations.
// The state before such a step already shows the operation's effect.
func RemoveSteps(changes []Change, operations []Operation) []Change {
	return slices.DeleteFunc(changes, func(change Change) bool {
		position, _ := slices.BinarySearchFunc(operations, change.Index, func(operation Operation, index uint64) int {
			return cmp.Compare(operation.LastIndex, index)
		})
		return change.PageCount <= maxStepPages && position < len(operations) && operations[position].Index < change.Index
	})
}
