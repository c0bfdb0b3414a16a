package archive

import (
	"errors"
	"os"
	"strings"
	"testing"

	"quorate/internal/harness/require"
)

// A sampleBytes of 2 stands for an archive that is much larger than the sample: each inspection reads one segment.
func TestOneInspectionFindsAChangedByteInALargeArchive(t *testing.T) {
	const segmentCount, inspectionCount = 8, 30
	f := newFixture(t, 1, "")
	f.fillSpace(1)
	f.writeCheckpoint(func() {})
	for range segmentCount {
		f.changePage(0, 0)
		f.logChange(false)
		f.shipLog(false)
	}
	paths, _ := f.listFiles()
	var lastSegmentPath string
	for _, path := range paths {
		if strings.Contains(path, "/"+logDirectory+"/") {
			lastSegmentPath = max(lastSegmentPath, path)
		}
	}
	content, err := os.ReadFile(lastSegmentPath)
	require.NoError(t, err)
	content[len(content)/2]++
	require.NoError(t, os.WriteFile(lastSegmentPath, content, 0o600))
	checkpoint, err := f.history.ReadCheckpoint(t.Context(), f.getCoverage().Checkpoints[0])
	require.NoError(t, err)
	inspection, err := f.history.Inspect(t.Context(), checkpoint, f.getLastIndex(), 1<<30)
	require.NoError(t, err)
	require.ErrorIs(t, inspection.Damage, ErrDamaged)

	var violation error
	for range inspectionCount {
		inspection, err := f.history.Inspect(t.Context(), checkpoint, f.getLastIndex(), 2)
		if require.NoError(t, err); inspection.Damage == nil {
			violation = errors.New("an inspection missed the changed byte")
		}
	}
	require.KnownBug(t, "core-9", violation)
}
