package secure_test

import (
	"net/http"
	"regexp"
	"testing"

	"quorate/api"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestLeaderExportsEverySeriesOfTheAlertsAndTheDashboard(t *testing.T) {
	t.Parallel()
	runner := startSecureCluster(t, 3)
	leader, err := runner.cluster.FindLeader(clustertest.NewContext(t))
	require.NoError(t, err)
	metrics, err := runner.addAccount(api.RoleMonitor, leader).sendRequest(http.MethodGet, "/metrics", "")
	require.NoError(t, err)
	definitions := readTrimmedFile(t, "../../deploy/prometheus/alerts.yml")
	for _, name := range regexp.MustCompile(`\b(quorate|process)_(\([a-z|]+\))?\w+`).FindAllString(definitions, -1) {
		if !regexp.MustCompile(`(?m)^` + name + `[ {]`).MatchString(metrics) {
			t.Errorf("/metrics lacks the series %s", name)
		}
	}
}
