package secure_test

import (
	"strings"
	"testing"

	"quorate/api"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestMembershipCommandsSucceedWhenRepeated(t *testing.T) {
	runner, ctx := startSecureCluster(t, 3), clustertest.NewContext(t)
	standby, err := runner.cluster.AddNode("n4")
	require.NoError(t, err)
	require.NoError(t, standby.Start())
	_, err = standby.WaitForStatus(ctx, func(status api.Status) bool { return status.State == api.StateLearner })
	require.NoError(t, err)
	require.WaitUntil(t, clustertest.Timeout, "the committed view has the standby", func() bool { // Its own status shows an uncommitted one.
		return strings.Contains(runner.expectSuccess("voter (leader)", "member", "list"), "learner (standby)")
	})
	for _, step := range [][]string{
		{"is the leader", "leader", "transfer", "n2"},
		{"n4 has replaced n3", "member", "replace", "n3", "n4"},
		{"n3 was already removed", "member", "remove", "n3"},
		{`Nothing changed: node "n9" is not a member`, "member", "remove", "n9", "--if-exists"},
		{"Removed: n3", "member", "list"},
		{"may join", "member", "readmit", "n3"},
		{"3 voters", "member", "resize", "3"},
	} {
		runner.expectSuccess(step[0], step[1:]...)
		runner.expectSuccess(step[0], step[1:]...)
	}
	require.NoError(t, standby.WaitUntilReady(ctx))
	runner.expectFailure(`node "n9" is not a member; the members are`, "member", "remove", "n9")
	runner.expectSuccess(`Nothing changed: node "n9" is not removed`, "member", "readmit", "n9")
	runner.expectFailure("expected an integer", "member", "resize", "three")
	runner.expectFailure("unknown command", "member", "delete", "n1")
	runner.expectFailure("n9", "leader", "transfer", "n9")
	runner.expectSuccess("n4 has been removed", "member", "remove", "n4")
	runner.expectSuccess("more nodes with --join", "member", "resize", "7")
}
