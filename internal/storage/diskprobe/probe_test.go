package diskprobe

import (
	"context"
	"path/filepath"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem"
)

// hungReadDisk writes at full speed. Each read calls onRead and then waits for released.
type hungReadDisk struct {
	filesystem.OS
	onRead   func()
	released chan struct{}
}

type hungReadFile struct {
	filesystem.File
	disk hungReadDisk
}

func (d hungReadDisk) Open(path string, mode filesystem.OpenMode) (filesystem.File, error) {
	file, err := d.OS.Open(path, mode)
	return hungReadFile{file, d}, err
}

func (f hungReadFile) ReadAt(destination []byte, offset int64) (int, error) {
	f.disk.onRead()
	<-f.disk.released
	return f.File.ReadAt(destination, offset)
}

func TestProbeWaitsForReads(t *testing.T) {
	var prober Prober
	path := filepath.Join(t.TempDir(), "probe")
	if finishedCount, err := prober.RunSteps(t.Context(), filesystem.OS{}, path); err != nil || finishedCount != StepCount {
		t.Fatalf("a healthy disk finished %d steps with error %v, expected %d", finishedCount, err, StepCount)
	}
	ctx, cancel := context.WithCancel(t.Context())
	disk := hungReadDisk{onRead: cancel, released: make(chan struct{})}
	defer close(disk.released)
	finishedCount, err := prober.RunSteps(ctx, disk, path)
	require.NoError(t, err)
	if finishedCount != 0 {
		t.Fatalf("a disk whose reads hang finished %d steps, expected 0", finishedCount)
	}
}
