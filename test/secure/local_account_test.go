package secure_test

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"quorate/api"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestNodeWithoutUsersRefusesOtherAccounts(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can start a client under another account")
	}
	if _, err := exec.LookPath("psql"); err != nil {
		clustertest.SkipOrFail(t, "install psql")
	}
	cluster, ctx := clustertest.Start(t, localcluster.Options{NodeCount: 1}), clustertest.NewContext(t)
	node := cluster.Nodes()[0]
	expectOutput := func(expectedText, name string, arguments ...string) {
		t.Helper()
		const nobodyID = 65534
		command := exec.CommandContext(ctx, name, arguments...)
		command.Dir, command.Env = "/", []string{"PATH=/usr/bin:/bin", "PGPASSWORD=long password"}
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobodyID, Gid: nobodyID}}
		if output, err := command.CombinedOutput(); !strings.Contains(string(output), expectedText) {
			t.Errorf("%s printed %q with error %v, expected %q", name, output, err, expectedText)
		}
	}
	getStatus := "exec 3<>/dev/tcp/" + strings.Replace(node.HTTPAddress(), ":", "/", 1) +
		`; printf 'GET /status HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n' >&3; head -1 <&3`
	expectOutput("403", "bash", "-c", getStatus)
	expectOutput("serves only its own account", "psql", "-Xc", "SELECT 6 * 7", node.PostgresURL())
	require.NoError(t, clustertest.NewClient(t, cluster).PutUser(ctx, api.User{Name: api.DefaultUser, Role: api.RoleAdmin}, "long password"))
	expectOutput("401", "bash", "-c", getStatus)
	expectOutput("(1 row)", "psql", "-Xc", "SELECT 6 * 7", node.PostgresURL())
}
