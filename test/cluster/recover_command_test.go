package cluster_test

import (
	"errors"
	"os/exec"
	"testing"

	"quorate/internal/localcluster/clustertest"
	"quorate/internal/require"
)

func TestRecoverStartsAClusterThatOldMembersCannotAffect(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.insertRows(100)
	survivor, others, err := f.FindVoters(f.ctx)
	require.NoError(t, err)
	previousClusterID := f.getStatus(survivor).ClusterID
	f.KillNodes()
	command := exec.CommandContext(f.ctx, clustertest.BuildBinary(t),
		"recover", "--data-dir", survivor.DataDirectory, "--runtime-dir", survivor.RuntimeDirectory())
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("quorate recover: %v\n%s", err, output)
	}

	wiped, oldMembers := others[:2], others[2:]
	require.NoError(t, errors.Join(wiped[0].Wipe(), wiped[1].Wipe()))
	f.startNodes(f.Nodes()...)
	f.expectRowCount(100)
	f.insertRows(10)
	f.expectNoService(oldMembers)

	require.NoError(t, errors.Join(oldMembers[0].Wipe(), oldMembers[1].Wipe(), f.StartNodes(), f.WaitForFullStrength(f.ctx)))
	f.expectRowCount(110)
	if f.getStatus(survivor).ClusterID == previousClusterID {
		t.Fatalf("the recovered cluster kept the ID %s", previousClusterID)
	}
}
