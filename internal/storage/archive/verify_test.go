package archive

import (
	"errors"
	"testing"

	"quorate/internal/harness/require"
)

func TestVerifyIgnoresObjectsThatExpireWhileItRuns(t *testing.T) {
	for _, expiryPhase := range []string{"Checkpoints", "Chunks", "Log segments"} {
		f := newFixture(t, 1, "")
		for range 3 {
			f.fillSpace(20)
			f.writeCheckpoint(func() {})
		}
		f.shipLog(false)
		coverage, isExpired := f.getCoverage(), false
		problems, err := coverage.Verify(t.Context(), func(phase string, _ int64, _ bool) func(int64) {
			if phase == expiryPhase && !isExpired {
				isExpired, f.head.FirstCheckpoint = true, 3
				require.NoError(t, f.history.PutHead(t.Context(), f.head))
				require.NoError(t, f.history.DeleteBefore(t.Context(), coverage.Checkpoints[2:]))
			}
			return func(int64) {}
		})
		require.NoError(t, errors.Join(append(problems, err)...))
	}
}
