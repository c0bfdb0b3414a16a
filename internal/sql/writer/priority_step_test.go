package writer

import (
	"slices"
	"testing"

	"quorate/internal/harness/require"
)

func TestPriorityStepOvertakesOnlyWritesThatHaveNotStarted(t *testing.T) {
	repeated, queued, step, laterStep := &write{}, &write{}, &write{hasPriority: true}, &write{hasPriority: true}
	repeated.phase.Store(phaseExecuting)
	e := &executor{Writer: &Writer{queue: writeQueue{signal: make(chan struct{}, 1), isOpen: true}}, taken: []*write{repeated, queued}}
	require.NoError(t, e.queue.enqueue(step))
	if len(e.queue.signal) == 0 || !e.queue.hasPrioritySteps.Load() {
		t.Fatal("the step has not woken the executor")
	}
	e.insertPrioritySteps()
	if expected := []*write{repeated, step, queued}; !slices.Equal(e.taken, expected) || e.queue.hasPrioritySteps.Load() {
		t.Errorf("taken = %v, expected %v and no further step", e.taken, expected)
	}

	require.NoError(t, e.queue.enqueue(laterStep))
	if remaining := e.queue.close(); !slices.Equal(remaining, []*write{laterStep}) {
		t.Errorf("close returned %v, expected the step that has not run", remaining)
	}
}
