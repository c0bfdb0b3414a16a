package cluster_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"quorate/api"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestNodeServesWithoutOptionalSystemCalls(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("strace"); err != nil {
		clustertest.SkipOrFail(t, "install strace")
	}
	const calls = "statx,sync_file_range,io_setup"
	wrapper := filepath.Join(t.TempDir(), "quorate")
	script := "#!/bin/sh\nexec strace -f -qq --seccomp-bpf -o /dev/null -e trace=" + calls + " -e inject=" + calls + ":error=ENOSYS '" +
		clustertest.BuildBinary(t) + "' \"$@\"\n"
	require.NoError(t, os.WriteFile(wrapper, []byte(script), 0o700))
	f := startFixtureWith(t, localcluster.Options{NodeCount: 1, BinaryPath: wrapper})
	_, err := f.client.Execute(f.ctx, "CREATE TABLE bulk AS SELECT randomblob(4 << 20) AS payload")
	require.NoError(t, err)
	node := f.Nodes()[0]
	commitIndex := f.getStatus(node).CommitIndex
	_, err = node.WaitForStatus(f.ctx, func(status api.Status) bool { return status.CheckpointIndex >= commitIndex })
	require.NoError(t, err)
}
