package memoryfs

import (
	"bytes"
	"errors"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem"
)

func TestCrashKeepsSyncedDataAndVariesTheRestBySeed(t *testing.T) {
	disk := New()
	synced, unsynced := []byte("synced"), bytes.Repeat([]byte{1}, 4*sectorSize)
	require.NoError(t, filesystem.ReplaceFile(disk, "/old", synced))
	file, _ := disk.Open("/old", filesystem.ReadWrite)
	_, err := file.WriteAt(unsynced, int64(len(synced)))
	require.NoError(t, errors.Join(err, disk.Rename("/old", "/new")))
	crashClone := func(seed uint64) (path string, content []byte) {
		clone := disk.Clone()
		clone.Crash(seed)
		paths := clone.ListPaths()
		content, err := filesystem.ReadFile(clone, paths[0])
		if err != nil || len(paths) != 1 || !bytes.HasPrefix(content, synced) {
			t.Fatalf("seed %d: paths = %v, content = %q, error = %v", seed, paths, content, err)
		}
		return paths[0], content[len(synced):]
	}
	outcomes := map[string]bool{}
	for seed := range uint64(100) {
		path, content := crashClone(seed)
		if repeatedPath, repeated := crashClone(seed); repeatedPath != path || !bytes.Equal(repeated, content) {
			t.Fatalf("seed %d is not reproducible", seed)
		}
		outcomes[path] = true
		switch {
		case len(content) == 0:
			outcomes["dropped"] = true
		case bytes.Equal(content, unsynced):
			outcomes["kept"] = true
		case bytes.HasPrefix(unsynced, content):
			outcomes["prefix"] = true
		default:
			outcomes["missing sector"] = true
		}
	}
	if len(outcomes) != 6 {
		t.Errorf("outcomes = %v, expected two names and four kinds of content", outcomes)
	}
	if disk.Crash(0); file.SyncData() == nil {
		t.Error("a file stayed open across Crash")
	}
}
