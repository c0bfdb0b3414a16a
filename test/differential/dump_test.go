package differential

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"quorate/internal/harness/differential"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func runClient(t *testing.T, input string, command ...string) string {
	t.Helper()
	var messages strings.Builder
	process := exec.CommandContext(t.Context(), filepath.Join(os.Getenv("QUORATE_POSTGRES_PREFIX"), "bin", command[0]), command[1:]...)
	process.Stdin, process.Stderr = strings.NewReader(input), &messages
	output, err := process.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s", command, err, &messages)
	}
	return string(output)
}

// loadNewDatabase returns the URL of a new database of the server at serverURL, in which psql has run script.
func loadNewDatabase(t *testing.T, serverURL, script string) string {
	t.Helper()
	results, err := differential.ConnectToNewDatabase(t, serverURL).Exec(t.Context(), "SELECT current_database()").ReadAll()
	require.NoError(t, err)
	address, err := url.Parse(serverURL)
	require.NoError(t, err)
	address.Path = "/" + string(results[0].Rows[0][0])
	runClient(t, script, "psql", "-X", "-v", "ON_ERROR_STOP=1", address.String())
	return address.String()
}

var dumpHeaderPattern = regexp.MustCompile(`(?m)^(-- Dumped|\\(un)?restrict ).*\n`)

func TestDumpsAreEqualInBothDirections(t *testing.T) {
	quorateURL, referenceURL := startServer(t), differential.GetReferenceURL(t)
	if os.Getenv("QUORATE_POSTGRES_PREFIX") == "" {
		clustertest.SkipOrFail(t, "set QUORATE_POSTGRES_PREFIX to an installation of PostgreSQL 18")
	}
	script, err := os.ReadFile("testdata/dump/store.sql")
	require.NoError(t, err)
	roleNames := strings.NewReplacer("role_", fmt.Sprintf("role%d_", rand.Uint32()))
	for _, serverURL := range []string{quorateURL, referenceURL} {
		connection := differential.ConnectToNewDatabase(t, serverURL)
		require.NoError(t, connection.Exec(t.Context(), roleNames.Replace("CREATE ROLE role_owner; CREATE ROLE role_reader")).Close())
		defer func() {
			require.NoError(t, connection.Exec(t.Context(), roleNames.Replace("DROP ROLE role_owner, role_reader")).Close())
		}()
	}
	t.Run("plain", func(t *testing.T) { // Its databases are dropped before the roles.
		reload := func(serverURL, script string) string {
			return dumpHeaderPattern.ReplaceAllString(runClient(t, "", "pg_dump", loadNewDatabase(t, serverURL, script)), "")
		}
		expected := reload(referenceURL, roleNames.Replace(string(script)))
		fromQuorate := reload(quorateURL, roleNames.Replace(string(script)))
		for name, actual := range map[string]string{
			"Quorate": fromQuorate, "PostgreSQL to Quorate": reload(quorateURL, expected), "Quorate to PostgreSQL": reload(referenceURL, fromQuorate),
		} {
			if actual != expected {
				t.Errorf("%s: %s", name, differential.DescribeDifference(
					differential.Outcome{Lines: strings.Split(expected, "\n")}, differential.Outcome{Lines: strings.Split(actual, "\n")}))
			}
		}
	})
}
