package archive_test

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"quorate/api"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestChangeOfTheArchiveURLLeavesNoGap(t *testing.T) {
	t.Parallel()
	previous, next := t.TempDir(), t.TempDir()
	f := startFixture(t, 1, selectDirectory(previous))
	f.executeSQL(createNotes)
	f.executeSQL("CREATE TABLE blobs AS SELECT randomblob(1 << 20) AS content FROM generate_series(1, 14)")
	f.waitForArchive()
	require.NoError(t, f.Nodes()[0].Terminate(f.newContext()))
	// At this rate, the first checkpoint reads several versions of the database.
	f.environment = []string{selectDirectory(next), "QUORATE_ARCHIVE_MIB_PER_SECOND=1"}
	f.startCluster()
	afterChange := formatNow()
	f.executeSQL("INSERT INTO notes VALUES ('second')")
	f.waitForStatus(func(status api.Status) bool { return !status.Archive.CompleteUntil.IsZero() })

	var violation error
	for _, directory := range []string{previous, next} {
		output, err := exec.CommandContext(f.newContext(), clustertest.BuildBinary(t), "restore", "--archive-url", "file://"+directory,
			"--time", afterChange, "--output", filepath.Join(t.TempDir(), "restored.db")).CombinedOutput()
		if err == nil {
			violation = nil
			break
		}
		if !strings.Contains(string(output), "does not cover") {
			t.Fatalf("restore from %s: %v: %s", directory, err, output)
		}
		violation = errors.Join(violation, fmt.Errorf("restore from %s: %s", directory, output))
	}
	require.KnownBug(t, "core-10", violation)
}
