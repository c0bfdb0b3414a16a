package history

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// LockingTransaction reads and appends to lists at read committed, or under an advisory lock.
type LockingTransaction struct {
	Call
	Steps []LockingStep
	// CommitStart precedes the request that commits the transaction. It is 0 if none was sent.
	CommitStart int64
}

// LockingStep is a Step with its own interval. End is 0 unless it was answered.
type LockingStep struct {
	Step
	Start, End int64
	// HoldsLock says that no other transaction may change or lock the list from End until CommitStart.
	HoldsLock bool
}

type readCommittedChecker struct {
	transactionChecker
	locking []LockingTransaction
}

// CheckReadCommitted returns an error unless transactions are atomic, each statement saw all that was acknowledged or
// read before it and nothing uncommitted, and the locks of committed transactions excluded each other. finalLists must
// have been read after all transactions ended.
func CheckReadCommitted(transactions []LockingTransaction, finalLists map[int64]string) error {
	plain := make([]Transaction, len(transactions))
	for index, transaction := range transactions {
		plain[index].Call = transaction.Call
		for _, step := range transaction.Steps {
			plain[index].Steps = append(plain[index].Steps, step.Step)
		}
	}
	c := readCommittedChecker{transactionChecker{plain, finalLists, map[element]int{}, map[int64][]int{}, newDependencyGraph(plain)}, transactions}
	if err := c.orderVersions(); err != nil {
		return fmt.Errorf("%w: %w", ErrViolation, err)
	}
	for index, transaction := range transactions {
		for stepIndex := range transaction.Steps {
			if err := errors.Join(c.checkAppend(index, stepIndex), c.checkRead(index, stepIndex), c.checkExclusion(index, stepIndex)); err != nil {
				return fmt.Errorf("%w: step %d of transaction %d %+v: %w", ErrViolation, stepIndex, index, transaction.Call, err)
			}
		}
	}
	if cycle := c.graph.findCycle(); cycle != "" {
		return fmt.Errorf("%w: read committed forbids the dependency cycle %s", ErrViolation, cycle)
	}
	return nil
}

func (c *readCommittedChecker) hasCommitted(index int) bool {
	return c.transactions[index].Outcome == Acknowledged || slices.ContainsFunc(c.transactions[index].Steps, c.isApplied)
}

func (c *readCommittedChecker) checkAppend(index, stepIndex int) error {
	step := c.locking[index].Steps[stepIndex]
	position, isApplied := c.positions[element{step.Key, step.Appended}]
	switch {
	case step.Appended == "" || !c.hasCommitted(index):
	case !isApplied:
		return fmt.Errorf("lost write: list %d lacks element %s", step.Key, step.Appended)
	case step.Observed != nil && strings.Count(*step.Observed, " ") != position:
		return fmt.Errorf("element %s is at position %d of list %d, but was appended to %q", step.Appended, position, step.Key, *step.Observed)
	}
	return nil
}

// listOwnElements returns what the steps before stepIndex have appended to the list of that step, as a list.
func (c *readCommittedChecker) listOwnElements(index, stepIndex int) (list string) {
	steps := c.locking[index].Steps
	for _, earlier := range steps[:stepIndex] {
		if earlier.Key == steps[stepIndex].Key && earlier.Appended != "" {
			list += earlier.Appended + " "
		}
	}
	return list
}

// countCommittedElements returns the number of elements of other transactions that a step has read.
func (c *readCommittedChecker) countCommittedElements(index, stepIndex int) int {
	return strings.Count(*c.locking[index].Steps[stepIndex].Observed, " ") - strings.Count(c.listOwnElements(index, stepIndex), " ")
}

func (c *readCommittedChecker) checkRead(index, stepIndex int) error {
	step := c.locking[index].Steps[stepIndex]
	if step.Observed == nil {
		return nil
	}
	ownElements := c.listOwnElements(index, stepIndex)
	committed, hasOwnElements := strings.CutSuffix(*step.Observed, ownElements)
	switch {
	case !hasOwnElements:
		return fmt.Errorf("read %q of list %d does not end with the transaction's own elements %q", *step.Observed, step.Key, ownElements)
	case !strings.HasPrefix(c.finalLists[step.Key], committed) || !strings.HasSuffix(" "+committed, " "):
		return fmt.Errorf("read %q is not a prefix of list %d, %q", committed, step.Key, c.finalLists[step.Key])
	}
	writers, count := c.writers[step.Key], strings.Count(committed, " ")
	if count > 0 {
		if writer := c.locking[writers[count-1]]; writer.CommitStart > step.End && writers[count-1] != index {
			return fmt.Errorf("read %q of list %d precedes the commit of %+v", committed, step.Key, writer.Call)
		}
		if ownElements == "" && count < len(writers) && writers[count] == writers[count-1] {
			return fmt.Errorf("read %q of list %d has only a part of a transaction", committed, step.Key)
		}
		if c.hasCommitted(index) {
			c.graph.addEdge(writers[count-1], index, "write-read")
		}
	}
	return c.checkFreshness(step, count)
}

// checkFreshness takes the number of committed elements that step has read.
func (c *readCommittedChecker) checkFreshness(step LockingStep, count int) error {
	for _, writer := range c.writers[step.Key][count:] {
		if call := c.locking[writer].Call; call.Outcome == Acknowledged && call.End < step.Start {
			return fmt.Errorf("stale read: %q of list %d lacks the acknowledged element of %+v", *step.Observed, step.Key, call)
		}
	}
	for index, transaction := range c.locking {
		for stepIndex, earlier := range transaction.Steps {
			if earlier.Key == step.Key && earlier.Observed != nil && earlier.End < step.Start && c.countCommittedElements(index, stepIndex) > count {
				return fmt.Errorf("stale read: %q of list %d follows the read %q", *step.Observed, step.Key, *earlier.Observed)
			}
		}
	}
	return nil
}

// checkExclusion compares only committed transactions, because one that has lost a lock learns that from an error.
func (c *readCommittedChecker) checkExclusion(index, stepIndex int) error {
	step := c.locking[index].Steps[stepIndex]
	if !step.HoldsLock || !c.hasCommitted(index) {
		return nil
	}
	for otherIndex, other := range c.locking {
		for _, held := range other.Steps {
			if otherIndex != index && held.Key == step.Key && held.HoldsLock && held.End <= step.End && step.End < other.CommitStart && c.hasCommitted(otherIndex) {
				return fmt.Errorf("the lock of list %d was granted at %d, while %+v held it from %d to %d", step.Key, step.End, other.Call, held.End, other.CommitStart)
			}
		}
	}
	return nil
}
