package cluster_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"quorate/api"
	"quorate/client"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestProcessOfAnotherAccountCannotJoinALoopbackClusterWithUsers(t *testing.T) {
	const otherUserID, password = 54321, "test password"
	if os.Geteuid() != 0 {
		t.Skip("starting a process under another user ID needs root")
	}
	t.Parallel()
	f := startEmptyFixture(t, localcluster.Options{NodeCount: 3})
	require.NoError(t, f.client.PutUser(f.ctx, api.User{Name: api.DefaultUser, Role: api.RoleAdmin}, password))
	administrator, err := client.New(client.Options{URLs: f.URLs(), Password: password, RetryTimeout: clustertest.Timeout})
	require.NoError(t, err)
	defer administrator.Close()
	countMembers := func() int {
		members, err := administrator.GetMembers(f.ctx)
		require.NoError(t, err)
		return len(members.Members)
	}

	directory, err := os.MkdirTemp("", "quorate-account-")
	require.NoError(t, err)
	defer os.RemoveAll(directory)
	binaryPath := filepath.Join(directory, "quorate")
	joiner, err := f.AddNode("n4")
	require.NoError(t, errors.Join(err, os.Chown(directory, otherUserID, -1), exec.Command("install", clustertest.BuildBinary(t), binaryPath).Run()))
	command := exec.Command(binaryPath, "serve", "--cluster-name", "local", "--node-id", joiner.ID, "--http-addr", joiner.HTTPAddress(),
		"--data-dir", directory+"/data", "--runtime-dir", directory+"/run", "--join", f.Nodes()[0].PeerAddress())
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: otherUserID, Gid: otherUserID}}
	process, err := localcluster.StartProcess(command, joiner.LogPath)
	require.NoError(t, err)
	require.WaitUntil(t, clustertest.Timeout, "the process is refused or added", func() bool {
		return strings.Contains(f.Nodes()[0].ReadLogTail(10), "user ID 54321") || countMembers() > 3
	})
	require.NoError(t, process.Stop(f.ctx, syscall.SIGTERM))
	if actual := countMembers(); actual != 3 {
		t.Fatalf("member count = %d, expected 3", actual)
	}

	require.NoError(t, joiner.Start())
	require.WaitUntil(t, clustertest.Timeout, "a process of the cluster's account joins", func() bool { return countMembers() == 4 })
}
