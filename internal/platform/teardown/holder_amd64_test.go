package teardown

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"
	"unsafe"

	"quorate/internal/harness/require"
)

var sharedMarker [4]byte

// waitForHolder returns the /proc directory of the holder once it has closed the inherited files.
func waitForHolder(t *testing.T) string {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); runtime.Gosched() {
		paths, err := filepath.Glob("/proc/[0-9]*/stat")
		require.NoError(t, err)
		for _, path := range paths {
			content, _ := os.ReadFile(path)
			if bytes.Contains(content, fmt.Appendf(nil, "(memory-holder) S %d ", os.Getpid())) {
				return filepath.Dir(path)
			}
		}
	}
	t.Fatal("no sleeping child process is named memory-holder")
	return ""
}

func TestHolderSharesMemoryButNoFilesAndExitsWithItsPipe(t *testing.T) {
	stop, err := StartHolder()
	require.NoError(t, err)
	directory := waitForHolder(t)

	descriptors, err := os.ReadDir(filepath.Join(directory, "fd"))
	require.NoError(t, err)
	if len(descriptors) != 1 {
		t.Errorf("the holder has %d descriptors, expected only its pipe", len(descriptors))
	}

	sharedMarker = [4]byte{1, 2, 3, 4}
	memory, err := os.Open(filepath.Join(directory, "mem"))
	require.NoError(t, err)
	defer memory.Close()
	var actual [4]byte
	_, err = memory.ReadAt(actual[:], int64(uintptr(unsafe.Pointer(&sharedMarker))))
	require.NoError(t, err)
	if actual != sharedMarker {
		t.Errorf("the holder sees %v, expected %v", actual, sharedMarker)
	}

	stop()
	if _, err := os.Stat(directory); err == nil {
		t.Errorf("%s exists after stop", directory)
	}
}
