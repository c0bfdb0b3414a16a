package history

import (
	"fmt"
	"slices"
	"strings"
)

// Transaction reads and appends to lists. A list is a string of elements that each end with a space.
// Elements are unique, so the final list gives the order of its versions, and a read names the version
// that it saw. The method is that of Kingsbury and Alvaro's Elle.
type Transaction struct {
	Call
	Steps []Step
}

// Step reads a list, appends to it, or does both in that order.
type Step struct {
	Key int64
	// Observed is nil if the step did not read or got no answer.
	Observed *string
	// Appended is an element without its space, or empty.
	Appended string
}

type element struct {
	key   int64
	value string
}

type transactionChecker struct {
	transactions []Transaction
	finalLists   map[int64]string
	positions    map[element]int
	// writers holds, for each key, the index of the transaction that appended each element.
	writers map[int64][]int
	graph   *dependencyGraph
}

// CheckTransactions returns an error unless transactions are strictly serializable and atomic, every
// acknowledged one took effect once, and none that was reported as not executed took effect. finalLists
// must have been read in one transaction that started after all of them ended.
func CheckTransactions(transactions []Transaction, finalLists map[int64]string) error {
	checker := transactionChecker{transactions, finalLists, map[element]int{}, map[int64][]int{}, newDependencyGraph(transactions)}
	if err := checker.orderVersions(); err != nil {
		return fmt.Errorf("%w: %w", ErrViolation, err)
	}
	for index, transaction := range transactions {
		if transaction.Outcome != Acknowledged && !slices.ContainsFunc(transaction.Steps, checker.isApplied) {
			continue
		}
		for stepIndex := range transaction.Steps {
			if err := checker.checkStep(index, stepIndex); err != nil {
				return fmt.Errorf("%w: step %d of transaction %d %+v: %w", ErrViolation, stepIndex, index, transaction.Call, err)
			}
		}
	}
	if cycle := checker.graph.findCycle(); cycle != "" {
		return fmt.Errorf("%w: no serial order exists because of the dependency cycle %s", ErrViolation, cycle)
	}
	return nil
}

func (c *transactionChecker) isApplied(step Step) bool {
	_, isFound := c.positions[element{step.Key, step.Appended}]
	return isFound
}

func (c *transactionChecker) orderVersions() error {
	appenders := map[element]int{}
	for index, transaction := range c.transactions {
		for _, step := range transaction.Steps {
			appenders[element{step.Key, step.Appended}] = index
		}
	}
	for key, list := range c.finalLists {
		for position, value := range strings.Fields(list) {
			writer, isKnown := appenders[element{key, value}]
			switch {
			case !isKnown:
				return fmt.Errorf("list %d has element %s, which no transaction appended", key, value)
			case c.isApplied(Step{Key: key, Appended: value}):
				return fmt.Errorf("list %d has element %s twice", key, value)
			case c.transactions[writer].Outcome == NotExecuted:
				return fmt.Errorf("transaction %d %+v was reported as not executed, but list %d has its element %s",
					writer, c.transactions[writer].Call, key, value)
			case position > 0:
				c.graph.addEdge(c.writers[key][position-1], writer, "write-write")
			}
			c.positions[element{key, value}], c.writers[key] = position, append(c.writers[key], writer)
		}
	}
	return nil
}

func (c *transactionChecker) checkStep(index, stepIndex int) error {
	steps := c.transactions[index].Steps
	step := steps[stepIndex]
	if step.Appended != "" && !c.isApplied(step) {
		return fmt.Errorf("lost write: list %d lacks element %s", step.Key, step.Appended)
	}
	observedCount := 0
	if step.Observed != nil {
		if observed := *step.Observed; !strings.HasPrefix(c.finalLists[step.Key], observed) || !strings.HasSuffix(" "+observed, " ") {
			return fmt.Errorf("read %q is not a prefix of list %d, %q", observed, step.Key, c.finalLists[step.Key])
		}
		writers := c.writers[step.Key]
		if observedCount = strings.Count(*step.Observed, " "); observedCount > 0 {
			c.graph.addEdge(writers[observedCount-1], index, "write-read")
		}
		if observedCount < len(writers) {
			c.graph.addEdge(index, writers[observedCount], "read-write")
		}
	}
	for otherIndex, other := range steps {
		position, isOwnWrite := c.positions[element{step.Key, other.Appended}]
		switch isEarlier := otherIndex < stepIndex; {
		case !isOwnWrite:
		case step.Observed != nil && isEarlier != (position < observedCount),
			step.Appended != "" && isEarlier != (position < c.positions[element{step.Key, step.Appended}]):
			return fmt.Errorf("wrong order relative to the transaction's own element %s", other.Appended)
		}
	}
	return nil
}
