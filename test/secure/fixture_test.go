// Package secure_test operates secured clusters of real processes through the quorate command.
package secure_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// commandRunner runs client commands as the administrator of cluster.
type commandRunner struct {
	t       *testing.T
	cluster *localcluster.Cluster
}

func startSecureCluster(t *testing.T, nodeCount int) commandRunner {
	return commandRunner{t, clustertest.Start(t, localcluster.Options{NodeCount: nodeCount, Secure: true})}
}

func (r commandRunner) runCommand(arguments ...string) (string, error) {
	command := exec.CommandContext(clustertest.NewContext(r.t), clustertest.BuildBinary(r.t), arguments...)
	command.Env = []string{
		"QUORATE_URL=" + strings.Join(r.cluster.URLs(), ","),
		"QUORATE_CA_FILE=" + r.cluster.CAPath(),
		"QUORATE_PASSWORD_FILE=" + r.cluster.PasswordPath(),
		"QUORATE_RETRY_TIMEOUT=" + clustertest.Timeout.String(),
	}
	output, err := command.CombinedOutput()
	return string(output), err
}

// expectSuccess returns the command's output, which must contain expected.
func (r commandRunner) expectSuccess(expected string, arguments ...string) string {
	r.t.Helper()
	output, err := r.runCommand(arguments...)
	if err != nil || !strings.Contains(output, expected) {
		r.t.Fatalf("quorate %q: error %v and output %q, expected success with %q", arguments, err, output, expected)
	}
	return output
}

func (r commandRunner) expectFailure(expected string, arguments ...string) {
	r.t.Helper()
	if output, err := r.runCommand(arguments...); err == nil || !strings.Contains(output, expected) {
		r.t.Errorf("quorate %q: error %v and output %q, expected a failure with %q", arguments, err, output, expected)
	}
}

func (r commandRunner) generateSecret() string {
	r.t.Helper()
	path := filepath.Join(r.t.TempDir(), "secret")
	r.expectSuccess("", "secret", "generate", path)
	return path
}

func readTrimmedFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return strings.TrimSpace(string(content))
}
