package archive_test

import (
	"net/http"
	"testing"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"quorate/api"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

// waitForCompaction waits until the log of node has fewer than limitBytes on disk.
func (f *fixture) waitForCompaction(node *localcluster.Node, limitBytes float64) {
	require.WaitUntil(f.t, clustertest.Timeout, "the log of "+node.ID+" is compacted", func() bool {
		response, err := http.Get(node.URL() + "/metrics")
		require.NoError(f.t, err)
		defer response.Body.Close()
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(response.Body)
		require.NoError(f.t, err)
		return families["quorate_log_bytes"].Metric[0].Gauge.GetValue() < limitBytes
	})
}

// replaceNodesDuringOutage returns after the outage. duringOutage is a time in it, before the power failure and the replacements.
func replaceNodesDuringOutage(t *testing.T, isPowerFailureFirst bool) (f *fixture, duringOutage string) {
	directory := createArchiveDirectory(t)
	f = startFixture(t, 3, selectDirectory(directory), "QUORATE_CHECKPOINT_INTERVAL=200ms")
	f.executeSQL(createNotes + "; CREATE TABLE scans (content)")
	for range 10 {
		f.executeSQL("INSERT INTO scans VALUES (randomblob(5000000))")
	}
	f.waitForArchive()
	for _, node := range f.Nodes() { // After a restart in the outage, a node that had not compacted would keep its whole log.
		f.waitForCompaction(node, 45e6)
	}
	unblock := f.blockDirectory(directory)
	f.executeSQL("INSERT INTO notes VALUES ('during the outage')")
	duringOutage = formatNow()
	f.executeSQL("DELETE FROM notes")
	if isPowerFailureFirst {
		f.powerOffNodes()
		f.startCluster()
	}
	f.executeSQL("INSERT INTO notes VALUES ('last')")
	for _, node := range f.Nodes() {
		_, err := node.WaitForStatus(f.newContext(), func(status api.Status) bool { return status.CheckpointIndex == status.LastLogIndex })
		require.NoError(t, err)
	}
	for _, node := range f.Nodes() {
		f.replaceNode(node)
		if status, err := node.GetStatus(f.newContext()); err != nil || status.SnapshotCount == 0 {
			t.Fatalf("node %s installed %d snapshots (error %v), expected at least one", node.ID, status.SnapshotCount, err)
		}
	}
	if !isPowerFailureFirst {
		f.powerOffNodes()
		f.startCluster()
	}
	unblock()
	f.waitForArchive()
	return f, duringOutage
}

func TestPowerFailureAfterReplacingEveryNodeDuringAnOutageLeavesNoGap(t *testing.T) {
	f, duringOutage := replaceNodesDuringOutage(t, false)
	f.expectRestoredText(selectNotes, "first,during the outage", "--time", duringOutage)
	f.expectRestoredText(selectNotes, "last")
}

func TestReplacingEveryNodeAfterAPowerFailureDuringAnOutageLeavesNoGap(t *testing.T) {
	f, duringOutage := replaceNodesDuringOutage(t, true)
	f.expectRestoredText(selectNotes, "first,during the outage", "--time", duringOutage)
	f.expectRestoredText(selectNotes, "last")
}
