package localcluster_test

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/require"
)

func TestSIGKILLReachesChildProcesses(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	command := exec.Command("sh", "-c", "sleep 120 & echo >&3; wait")
	command.ExtraFiles = []*os.File{writer}
	process, err := localcluster.StartProcess(command, filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	writer.Close()
	require.NoError(t, reader.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err = reader.Read(make([]byte, 1))
	require.NoError(t, err)

	_ = process.Stop(t.Context(), syscall.SIGKILL) // The error reports the signal.
	if _, err := io.ReadAll(reader); err != nil {
		t.Errorf("the child process still holds the pipe: %v", err)
	}
}
