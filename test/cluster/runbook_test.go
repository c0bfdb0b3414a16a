package cluster_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"quorate/api"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

// The tests in this file follow the sections of docs/runbook.md step by step.

func (f fixture) waitForReadyEndpoint(node *localcluster.Node) {
	f.t.Helper()
	connection := f.connectTo(node)
	require.NoError(f.t, localcluster.WaitUntil(f.ctx, f.Nodes(), func() error { return connection.CheckReady(f.ctx) }))
}

func (f fixture) waitForReason(node *localcluster.Node, text string) {
	f.t.Helper()
	_, err := node.WaitForStatus(f.ctx, func(status api.Status) bool { return strings.Contains(status.Reason, text) })
	require.NoError(f.t, err)
}

func (f fixture) startUntilReady(node *localcluster.Node) {
	f.t.Helper()
	require.NoError(f.t, node.Start())
	f.waitForReadyEndpoint(node)
}

func (f fixture) startStandby(nodeID string) *localcluster.Node {
	f.t.Helper()
	standby, err := f.AddNode(nodeID)
	require.NoError(f.t, err)
	f.startUntilReady(standby)
	return standby
}

func (f fixture) runAdministration(arguments ...string) string {
	f.t.Helper()
	return f.runCommand(true, "", append(arguments, "--retry-timeout", "1m", "--url", strings.Join(f.URLs(), ","))...)
}

// corruptFiles overwrites the files that match pattern from byte keptBytes to their end.
func (f fixture) corruptFiles(pattern string, keptBytes int) {
	paths, err := filepath.Glob(pattern)
	if err != nil || len(paths) == 0 {
		f.t.Fatalf("pattern %s matches no file: %v", pattern, err)
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(f.t, err)
		copy(content[min(keptBytes, len(content)):], bytes.Repeat([]byte{0x5a}, len(content)))
		require.NoError(f.t, os.WriteFile(path, content, 0o600))
	}
}

// singleNodeProcedures run in order on one cluster of three voters.
var singleNodeProcedures = []struct {
	section string
	run     func(f fixture, node *localcluster.Node)
}{
	{"wiped node", func(f fixture, node *localcluster.Node) {
		require.NoError(f.t, node.Wipe())
		f.startUntilReady(node)
	}},
	{"restored disk image", func(f fixture, node *localcluster.Node) {
		image, err := node.TakeImage()
		require.NoError(f.t, err)
		f.createTable(node, "after_image")
		require.NoError(f.t, node.RestoreImage(image))
		f.startUntilReady(node)
	}},
	{"cloned node", func(f fixture, node *localcluster.Node) {
		image, err := node.TakeImage()
		require.NoError(f.t, err)
		clone, err := f.AddNode(node.ID)
		require.NoError(f.t, errors.Join(err, clone.RestoreImage(image), clone.Start()))
		f.waitForReason(clone, "Another running process holds node ID")
		require.NoError(f.t, clone.Wipe())
	}},
	{"dead host", func(f fixture, node *localcluster.Node) {
		require.NoError(f.t, errors.Join(node.Wipe(), node.MoveToNewHost()))
		f.startUntilReady(node)
	}},
	{"power failure and lost quorum", func(f fixture, node *localcluster.Node) {
		f.KillNodes()
		others := f.Nodes()[1:3]
		require.NoError(f.t, errors.Join(others[0].Reboot(), others[1].Reboot()))
		f.waitForReason(others[0], "Start or reconnect: "+node.ID)
		require.NoError(f.t, errors.Join(node.Wipe(), node.MoveToNewHost()))
		f.startUntilReady(node)
	}},
	{"corrupt page", func(f fixture, node *localcluster.Node) {
		commitIndex := f.getStatus(node).CommitIndex
		_, err := node.WaitForStatus(f.ctx, func(status api.Status) bool { return status.CheckpointIndex >= commitIndex })
		require.NoError(f.t, err)
		node.Kill()
		f.corruptFiles(filepath.Join(node.DataDirectory, "database", "*.seg*"), 64)
		f.startUntilReady(node)
	}},
	{"corrupt log", func(f fixture, node *localcluster.Node) {
		node.Kill()
		f.corruptFiles(filepath.Join(node.DataDirectory, "log", "*.log"), 200)
		f.startUntilReady(node)
	}},
	{"resizing", func(f fixture, _ *localcluster.Node) {
		f.startStandby("n4")
		f.startStandby("n5")
		f.runAdministration("member", "resize", "5")
	}},
	{"removed node", func(f fixture, node *localcluster.Node) {
		f.runAdministration("member", "remove", node.ID)
		require.NoError(f.t, errors.Join(node.Wipe(), node.Start()))
		f.waitForState(node, api.StateRemoved)
		if output := f.runCommand(true, "member readmit", "status", "--url", node.URL()); strings.Contains(output, "of 0 voters") {
			f.t.Fatalf("the status counts against a target of 0 voters:\n%s", output)
		}
		f.runAdministration("member", "readmit", node.ID)
		f.waitForReadyEndpoint(node)
	}},
	{"retiring a host", func(f fixture, node *localcluster.Node) {
		f.runAdministration("member", "replace", node.ID, f.startStandby("n6").ID)
		require.NoError(f.t, node.Wipe())
	}},
	{"shrinking", func(f fixture, _ *localcluster.Node) {
		f.runAdministration("member", "resize", "3")
		members, err := f.client.GetMembers(f.ctx)
		require.NoError(f.t, err)
		for _, member := range slices.DeleteFunc(members.Members, func(member api.Member) bool { return member.HasSlot }) {
			require.NoError(f.t, f.GetNode(member.NodeID).Wipe())
			f.runAdministration("member", "remove", member.NodeID)
		}
	}},
}

func TestRunbookProceduresKeepEveryWrite(t *testing.T) {
	t.Parallel()
	f := startFixtureWith(t, localcluster.Options{NodeCount: 3})
	for index, procedure := range singleNodeProcedures {
		t.Log("section:", procedure.section)
		f.ctx = clustertest.NewContext(t)
		f.insertRows(1)
		procedure.run(f, f.Nodes()[0])
		require.NoError(t, f.WaitForFullStrength(f.ctx))
		f.client = clustertest.NewClient(t, f.Cluster)
		f.expectRowCount(int64(index + 1))
		f.runAdministration("verify")
	}
}

func TestRunbookRollingRestartFinishesWithAStandby(t *testing.T) {
	t.Parallel()
	f := startFixtureWith(t, localcluster.Options{NodeCount: 3})
	standby := f.startStandby("n4")
	for index, node := range f.Nodes() {
		require.NoError(t, node.Terminate(f.ctx))
		if index == 0 {
			f.waitForState(standby, api.StateFollower)
		}
		f.insertRows(1)
		f.startUntilReady(node)
	}
	f.expectRowCount(4)
}

func TestRunbookRecoveryKeepsTheQuorumThatItRestores(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.insertRows(5)
	survivor, others, err := f.FindVoters(f.ctx)
	require.NoError(t, err)
	previousClusterID := f.getStatus(survivor).ClusterID
	for _, node := range others[:3] {
		require.NoError(t, node.Wipe())
	}
	f.startNodes(others...)
	f.waitForReason(survivor, "quorate recover")
	for _, node := range others {
		_, err := node.WaitForStatus(f.ctx, func(status api.Status) bool { return status.Leader == "" })
		require.NoError(t, err)
	}

	f.runRecover(true, "The newest survivor is "+survivor.ID, "--url", survivor.URL()+","+others[3].URL())
	require.NoError(t, survivor.Terminate(f.ctx))
	f.recoverNode(survivor, true, "is now the only voter", "--url", strings.Join(f.URLs(), ","))
	f.startUntilReady(survivor)
	for _, node := range others {
		if f.getStatus(node).ClusterID == previousClusterID {
			require.NoError(t, node.Wipe())
		}
		f.startUntilReady(node)
		f.insertRows(1)
	}
	f.runAdministration("verify")
	f.expectRowCount(9)
}

func TestRunbookRestoresADamagedStandaloneNode(t *testing.T) {
	t.Parallel()
	acceptsDataLoss := "false"
	f := startFixtureWith(t, localcluster.Options{NodeCount: 1, ChooseEnvironment: func(string) []string {
		return []string{"QUORATE_ACCEPT_DATA_LOSS=" + acceptsDataLoss}
	}})
	node, backupPath := f.Nodes()[0], filepath.Join(t.TempDir(), "backup.db")
	image, err := node.TakeImage()
	require.NoError(t, err)
	f.insertRows(2)
	f.runAdministration("backup", backupPath)
	require.NoError(t, errors.Join(node.RestoreImage(image), node.Start()))
	f.waitForLogText(node, "--accept-data-loss")
	node.Kill()

	acceptsDataLoss = "true"
	f.startUntilReady(node)
	f.expectRowCount(0)

	require.NoError(t, node.Wipe())
	f.startUntilReady(node)
	f.runAdministration("restore", backupPath)
	f.expectRowCount(2)
}
