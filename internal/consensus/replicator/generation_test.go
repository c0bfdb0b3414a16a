package replicator

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/platform/vmgeneration"
)

// createDevice returns the generation of a file with the layout of a VMClock device.
func createDevice(t *testing.T, hasCounter bool) (_ vmgeneration.Generation, restoreSnapshot func() vmgeneration.Generation) {
	file, err := os.Create(filepath.Join(t.TempDir(), "vmclock0"))
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
	content := [112]byte{'V', 'C', 'L', 'K'}
	if hasCounter {
		content[25] = 1
	}
	writeNextGeneration := func() vmgeneration.Generation {
		_, err := file.WriteAt(content[:], 0)
		require.NoError(t, err)
		content[104]++
		return vmgeneration.Open(file.Name())
	}
	return writeNextGeneration(), writeNextGeneration
}

func TestOnlyAReportedRestoreChangesTheBootID(t *testing.T) {
	for _, hasCounter := range []bool{true, false} {
		initial, restoreSnapshot := createDevice(t, hasCounter)
		if before, after := initial.QualifyBootID("boot"), restoreSnapshot().QualifyBootID("boot"); before != "boot" || (after != before) != hasCounter {
			t.Errorf("hasCounter = %t: the boot ID changed from %q to %q", hasCounter, before, after)
		}
	}
}

func TestRestoredVoterAnswersNothingAndStops(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		generation, restoreSnapshot := createDevice(t, true)
		c.stop()
		c.runFor(tickInterval)
		// These replicators have no clock, so only the check before each input can stop them.
		var follower *Replicator
		for name, previous := range c.members {
			c.members[name] = New(previous.replica, c, c)
			if previous == c.leader {
				c.leader = c.members[name]
			} else {
				follower = c.members[name]
				follower.generation = generation
			}
		}
		confirmRead := func() error {
			getResult := startCall(func() error { return c.leader.ConfirmRead(t.Context()) })
			c.runFor(time.Second)
			return getResult()
		}
		require.NoError(t, confirmRead())
		restoreSnapshot()
		require.ErrorIs(t, confirmRead(), errPending)
		require.ErrorIs(t, follower.Run(t.Context()), vmgeneration.ErrChanged)
	})
}
