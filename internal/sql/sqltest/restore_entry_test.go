package sqltest

import (
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/sql/writer"
)

// Otherwise no archived state would hold the last acknowledged writes before a restore.
func TestWriteBeforeARestoreHasAnEarlierLogIndex(t *testing.T) {
	backup := newTestNode(t, accountSchema).readBackup()
	synctest.Test(t, func(t *testing.T) {
		node := newTestNode(t, accountSchema)
		steps := node.listRestoreSteps(backup, true)
		require.NoError(t, node.runRestoreSteps(steps[:len(steps)-1]...))
		var indexes [2]uint64
		write := func(index *uint64) error {
			command := writer.NewCommand(&query.Request{Statements: []query.Statement{{SQL: "UPDATE account SET balance = balance + 1"}}}, time.Now())
			result, err := node.Jobs.Execute(t.Context(), &command)
			*index = result.Index
			return err
		}
		resume, failures := node.pauseWriter(), make(chan error, 3)
		for _, submit := range []func() error{
			func() error { return write(&indexes[0]) },
			func() error { return node.runRestoreSteps(steps[len(steps)-1]) },
			func() error { return write(&indexes[1]) },
		} {
			go func() { failures <- submit() }()
			synctest.Wait()
		}
		resume()
		for range 3 {
			require.NoError(t, <-failures)
		}
		if indexes[0] >= indexes[1] {
			t.Errorf("the writes before and after the restore have the log indexes %d", indexes)
		}
	})
}
