package secure_test

import (
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

// expectRefusedProcess runs a process with node's ID, addresses and disk until it logs a refusal.
func expectRefusedProcess(t *testing.T, node *localcluster.Node, joinAddress, expected string, arguments ...string) {
	t.Helper()
	ctx := clustertest.NewContext(t)
	arguments = append([]string{
		"serve", "--cluster-name=local", "--node-id", node.ID, "--data-dir", node.DataDirectory, "--runtime-dir", node.RuntimeDirectory(),
		"--http-addr", node.HTTPAddress(), "--peer-addr", node.PeerAddress(), "--join", joinAddress,
	}, arguments...)
	process, err := localcluster.StartProcess(exec.Command(clustertest.BuildBinary(t), arguments...), node.LogPath)
	require.NoError(t, err)
	defer func() { _ = process.Stop(ctx, syscall.SIGKILL) }()
	for ; !strings.Contains(readTrimmedFile(t, node.LogPath), expected); time.Sleep(20 * time.Millisecond) {
		if ctx.Err() != nil || process.HasExited() {
			t.Fatalf("log of %s does not contain %q", node.ID, expected)
		}
	}
}

func TestWipedNodeRejoinsWithTheSecretAndNotWithout(t *testing.T) {
	runner := startSecureCluster(t, 3)
	wiped, joinAddress := runner.cluster.GetNode("n3"), runner.cluster.GetNode("n1").PeerAddress()
	expected := runner.expectSuccess("n3", "member", "history")
	require.NoError(t, wiped.Wipe())
	expectRefusedProcess(t, wiped, joinAddress, "requires mutual TLS")
	expectRefusedProcess(t, wiped, joinAddress, "not valid under this cluster's secret", "--cluster-secret-file", runner.generateSecret())
	if actual := runner.expectSuccess("", "member", "history"); actual != expected {
		t.Fatalf("a process without the secret changed the history to\n%s\nfrom\n%s", actual, expected)
	}

	require.NoError(t, wiped.Start())
	require.NoError(t, runner.cluster.WaitForFullStrength(clustertest.NewContext(t)))
	published := runner.expectSuccess("replaced", "member", "history") + runner.expectSuccess(`"node_id"`, "status", "--json")
	for _, node := range runner.cluster.Nodes() {
		published += readTrimmedFile(t, node.LogPath)
	}
	if strings.Contains(published, runner.cluster.Password()) ||
		strings.Contains(published, readTrimmedFile(t, runner.cluster.SecretPath())) {
		t.Errorf("the history, the status or a log contains a secret:\n%s", published)
	}
}

func TestRolesLimitTheCommands(t *testing.T) {
	runner := startSecureCluster(t, 1)
	passwordPath := runner.generateSecret()
	runAsClerk := func(arguments ...string) []string {
		return append(arguments, "--user=clerk", "--password-file", passwordPath)
	}
	runner.expectFailure("file exists", "secret", "generate", passwordPath)
	runner.expectFailure("check --user", runAsClerk("status")...)
	runner.expectFailure("needs a password", "user", "add", "clerk")
	runner.expectSuccess("role read", "user", "add", "clerk", "--new-password-file", passwordPath)
	runner.expectSuccess("42", runAsClerk("sql", "SELECT 6 * 7")...)
	runner.expectFailure("role", runAsClerk("sql", "CREATE TABLE t(id)")...)

	runner.expectSuccess("role write", "user", "add", "clerk", "--role=write")
	runner.expectSuccess("role write", "user", "add", "clerk", "--new-password-file", passwordPath)
	runner.expectSuccess("", runAsClerk("sql", "CREATE TABLE t(id)")...)
	runner.expectFailure("role", runAsClerk("user", "list")...)
	runner.expectSuccess("clerk", "user", "list")
	for range 2 {
		runner.expectSuccess("deleted", "user", "remove", "clerk")
	}
	runner.expectFailure("check --user", runAsClerk("sql", "SELECT 1")...)
	runner.expectFailure("check --ca-file", "status", "--ca-file=")
	runner.expectFailure("must not contain credentials", "status",
		"--url=https://clerk:password@"+runner.cluster.GetNode("n1").HTTPAddress())
}
