package router

import (
	"errors"
	"fmt"

	"quorate/internal/query"
)

// explainRestarts returns err, which may be nil. restartCount counts the long attempts whose work a leader change has discarded.
func explainRestarts(err error, restartCount int) error {
	failure, found := errors.AsType[*query.Error](err)
	if !found || restartCount < 2 {
		return err
	}
	explained := *failure
	explained.Message += fmt.Sprintf("; %d leader changes have interrupted the write, which starts again at each: "+
		"run a long UPDATE or DELETE as a batched statement, and divide other writes", restartCount)
	return &explained
}
