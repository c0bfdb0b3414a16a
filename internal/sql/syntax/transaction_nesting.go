package syntax

import (
	"strings"

	"quorate/internal/query"
)

// transactionNesting tracks the BEGIN and the savepoints that a script has opened and not ended.
type transactionNesting struct {
	hasBegun   bool
	savepoints []string
	// hasUnmatchedName is set once the script names a savepoint that it has not opened.
	hasUnmatchedName bool
}

func (n *transactionNesting) isOpen() bool {
	return n.hasBegun || len(n.savepoints) > 0 || n.hasUnmatchedName
}

func (n *transactionNesting) addStatement(verb query.Verb, savepointName string) {
	switch verb {
	case query.VerbBegin:
		n.hasBegun = true
	case query.VerbCommit, query.VerbRollback:
		*n = transactionNesting{}
	case query.VerbSavepoint:
		n.savepoints = append(n.savepoints, savepointName)
	case query.VerbRelease:
		n.releaseSavepoint(savepointName)
	case query.VerbRollbackTo:
		if n.releaseSavepoint(savepointName) {
			n.savepoints = append(n.savepoints, savepointName)
		}
	default:
	}
}

func (n *transactionNesting) releaseSavepoint(name string) (found bool) {
	for last := len(n.savepoints) - 1; last >= 0 && !found; last-- {
		found, n.savepoints = strings.EqualFold(n.savepoints[last], name), n.savepoints[:last]
		n.hasUnmatchedName = n.hasUnmatchedName || last == 0 && !found
	}
	return found
}
