package node

import (
	"fmt"
	"io"
	"testing"

	"quorate/api"
	"quorate/internal/node/archiver"
)

func TestReadinessWaitsThroughATransientBacklogFailure(t *testing.T) {
	silentMember := fmt.Errorf("%w: %w", archiver.ErrCompacted, archiver.ErrMemberSilent)
	for _, results := range [][]error{{nil}, {archiver.ErrCompacted}, {io.EOF, nil}, {silentMember, silentMember, silentMember}} {
		var progress backlogProgress
		for index, result := range results {
			progress.recordCopy(result)
			if expected := index == len(results)-1; progress.isFinished.Load() != expected {
				t.Errorf("after the results %v, isFinished = %t, expected %t", results[:index+1], !expected, expected)
			}
		}
	}
}

func TestStandbyWithoutTheBacklogIsNotReady(t *testing.T) {
	for _, isAwaiting := range []bool{false, true} {
		status := api.Status{CatchUp: &api.CatchUp{Phase: api.PhaseStandby}, AwaitsArchiveBacklog: isAwaiting}
		if status.IsReadyStandby() == isAwaiting {
			t.Errorf("IsReadyStandby = %t with AwaitsArchiveBacklog = %t", isAwaiting, isAwaiting)
		}
	}
}
