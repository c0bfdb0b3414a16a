package activity

import (
	"runtime"
	"testing"
	"weak"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

func TestEntryDoesNotRetainErrors(t *testing.T) {
	tracked := &entry{ResultWriter: new(query.Recorder)}
	failure := query.NewError(query.ClassSQL, "a message that may quote a large value")
	reference := weak.Make(failure)
	require.NoError(t, tracked.EndStatement(query.Outcome{Error: failure}))
	runtime.GC()
	if reference.Value() != nil {
		t.Error("the entry retains the error of a finished statement")
	}
	runtime.KeepAlive(tracked)
}
