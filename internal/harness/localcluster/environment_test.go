package localcluster_test

import (
	"os"
	"testing"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestNodesInheritNoQuorateVariable(t *testing.T) {
	archiveDirectory := t.TempDir()
	t.Setenv("QUORATE_ARCHIVE_URL", "file://"+archiveDirectory)
	t.Setenv("QUORATE_AUDIT_LOG_FILE", archiveDirectory+"/audit.log")
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 1})
	status, err := cluster.Nodes()[0].GetStatus(clustertest.NewContext(t))
	require.NoError(t, err)
	if status.Archive != nil {
		t.Errorf("archive status = %+v, expected none", status.Archive)
	}
	files, err := os.ReadDir(archiveDirectory)
	require.NoError(t, err)
	if len(files) > 0 {
		t.Errorf("the node created %v in the inherited directory", files)
	}
}
