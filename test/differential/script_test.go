// Package differential compares a node with PostgreSQL 18.
package differential

import (
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quorate/internal/harness/differential"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

var (
	scriptPattern      = flag.String("scripts", "testdata/*.sql", "the pattern of the scripts to compare")
	reportScriptPrefix = flag.String("report-scripts", "query_", "the prefix of the scripts that also run in the report executor")
	serverURL          = flag.String("quorate", "", "the URL of a running node to test instead of a new one")
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// startServer returns the URL of a node.
func startServer(t testing.TB) string {
	differential.GetReferenceURL(t)
	if *serverURL != "" {
		return *serverURL
	}
	return clustertest.Start(t, localcluster.Options{NodeCount: 1}).Nodes()[0].PostgresURL()
}

func TestScripts(t *testing.T) {
	url := startServer(t)
	paths, err := filepath.Glob(*scriptPattern)
	if err != nil || len(paths) == 0 {
		t.Fatalf("no script matches %q: %v", *scriptPattern, err)
	}
	for _, path := range paths {
		script, err := os.ReadFile(path)
		require.NoError(t, err)
		t.Run(strings.TrimSuffix(filepath.Base(path), ".sql"), func(t *testing.T) {
			t.Parallel()
			for _, protocol := range []differential.Protocol{differential.Simple, differential.Extended} {
				isEqual := t.Run(string(protocol), func(t *testing.T) { differential.NewPair(t, url, protocol).RunScript(t, path, string(script)) })
				if !isEqual { // The other protocol would repeat the report.
					return
				}
			}
			if strings.HasPrefix(filepath.Base(path), *reportScriptPrefix) {
				t.Run("reports", func(t *testing.T) {
					pair := differential.NewPair(t, url, differential.Simple)
					pair.SetExecutor(t, "always")
					pair.RunScript(t, path, string(script))
				})
			}
		})
	}
}
