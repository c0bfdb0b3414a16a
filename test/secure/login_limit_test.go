package secure_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"quorate/api"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestGuessesAreLimitedInEveryProtocolAndLockOutNoStrongPasswordOrOpenSession(t *testing.T) {
	t.Parallel()
	runner, ctx := startSecureCluster(t, 1), clustertest.NewContext(t)
	admin, node := clustertest.NewClient(t, runner.cluster), runner.cluster.Nodes()[0]
	for protocol, connect := range map[string]func(account) func(string) error{
		"http": account.connectHTTP, "postgres": account.connectPostgres, "libsql": account.connectHrana,
	} {
		for isStrong, password := range map[bool]string{false: "invoices", true: runner.cluster.Password()} {
			user := account{runner, ctx, fmt.Sprint(protocol, isStrong), password, node}
			require.NoError(t, admin.PutUser(ctx, api.User{Name: user.name, Role: api.RoleDML}, password))
			require.NoError(t, admin.PutUser(ctx, api.User{Name: user.name, Role: api.RoleRead}, ""))
			// The Go client can open a second connection, for a liveness probe, and use that for its next request.
			connection := &http.Transport{TLSClientConfig: runner.cluster.TLSConfig(), MaxConnsPerHost: 1}
			t.Cleanup(connection.CloseIdleConnections)
			queryInSession := func() {
				_, err := user.sendThrough(connection, http.MethodGet, "/db/query?q=SELECT+1", "")
				require.NoError(t, err)
			}
			queryInSession()
			guesser := user
			guesser.password = "wrong"
			isLimited := func(client account) bool {
				return strings.Contains(fmt.Sprint(connect(client)("SELECT 1")), "too many logins")
			}
			for guessCount := 0; !isLimited(guesser) || !isStrong && !isLimited(user); guessCount++ {
				if guessCount == 40 {
					t.Fatalf("user %s: %d wrong passwords were checked", user.name, guessCount)
				}
			}
			if isStrong {
				require.NoError(t, connect(user)("SELECT 1"))
			}
			queryInSession()
		}
	}
}
