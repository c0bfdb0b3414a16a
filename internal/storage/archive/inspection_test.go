package archive

import (
	"errors"
	"os"
	"strings"
	"testing"

	"quorate/internal/harness/require"
)

const (
	sweptSegmentCount = 8
	// tinySampleBytes stands for an archive that is much larger than the sample: each inspection reads one segment.
	tinySampleBytes = 2
)

// corruptLastSegment returns a function that inspects the archive as a new leader, and reports whether it found damage.
func corruptLastSegment(t *testing.T) (findsDamage func() bool) {
	f := newFixture(t, 1, "")
	f.history.archive.EnableParity()
	f.fillSpace(1)
	f.writeCheckpoint(func() {})
	for range sweptSegmentCount {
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
	clear(content[:len(content)/2])
	require.NoError(t, os.WriteFile(lastSegmentPath, content, 0o600))
	checkpoint, err := f.history.ReadCheckpoint(t.Context(), f.getCoverage().Checkpoints[0])
	require.NoError(t, err)
	inspection, err := f.history.Inspect(t.Context(), checkpoint, f.getLastIndex(), 1<<30)
	require.NoError(t, err)
	require.ErrorIs(t, inspection.Damage, ErrDamaged)
	return func() bool {
		inspection, err := f.getCoverage().Inspect(t.Context(), checkpoint, f.getLastIndex(), tinySampleBytes)
		require.NoError(t, err)
		return inspection.Damage != nil
	}
}

func TestEachSweepFindsDamageAcrossLeaderChanges(t *testing.T) {
	findsDamage := corruptLastSegment(t)
	for range 10 {
		for inspectionCount := 1; !findsDamage(); inspectionCount++ {
			if inspectionCount == sweptSegmentCount {
				t.Fatalf("%d inspections of as many segments missed the damage", inspectionCount)
			}
		}
	}
}

func TestOneInspectionFindsDamageBeyondRepairInALargeArchive(t *testing.T) {
	findsDamage := corruptLastSegment(t)
	var violation error
	for range 30 {
		if !findsDamage() {
			violation = errors.New("an inspection missed the damage")
		}
	}
	require.KnownBug(t, "core-9", violation)
}
