package console

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestMessages(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil {
		clustertest.SkipOrFail(t, "install Node.js")
	}
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("assets")))
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata")))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "package.json"), []byte(`{"type": "module"}`), 0o600))
	if output, err := exec.CommandContext(t.Context(), "node", filepath.Join(directory, "messages.js")).CombinedOutput(); err != nil {
		t.Errorf("messages.js: %v\n%s", err, output)
	}
}
