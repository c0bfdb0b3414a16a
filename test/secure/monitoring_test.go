package secure_test

import (
	"net/http"
	"regexp"
	"testing"

	"quorate/api"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestLeaderExportsEverySeriesOfTheAlertsAndTheDashboard(t *testing.T) {
	t.Parallel()
	runner := commandRunner{t, clustertest.Start(t, localcluster.Options{
		NodeCount: 3, Secure: true, Environment: []string{"QUORATE_ARCHIVE_URL=file://" + t.TempDir()},
	})}
	leader, err := runner.cluster.FindLeader(clustertest.NewContext(t))
	require.NoError(t, err)
	metrics, err := runner.addAccount(api.RoleMonitor, leader).sendRequest(http.MethodGet, "/metrics", "")
	require.NoError(t, err)
	definitions := readTrimmedFile(t, "../../deploy/prometheus/alerts.yml") + readTrimmedFile(t, "../../deploy/grafana/fleet.json")
	for _, name := range regexp.MustCompile(`\b(quorate|process)_(\([a-z|]+\))?\w+`).FindAllString(definitions, -1) {
		if !regexp.MustCompile(`(?m)^` + name + `[ {]`).MatchString(metrics) {
			t.Errorf("/metrics lacks the series %s", name)
		}
	}
}
