package drivers

import (
	"net/http"
	"testing"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

// Until its lease ends, a load balancer sends clients that cannot know of the drain.
func TestStreamTransactionCanBeginDuringALease(t *testing.T) {
	node := clustertest.Start(t, localcluster.Options{NodeCount: 1, Environment: []string{"QUORATE_DRAIN_TIMEOUT=1h"}}).Nodes()[0]
	baton := executeOnStream(t, node, "null", "CREATE TABLE notes (note TEXT)")
	response, err := http.Get(node.URL() + "/readyz?lease=5s")
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	exit := startDrain(clustertest.NewContext(t), t, node)
	for _, sql := range []string{"BEGIN", "INSERT INTO notes VALUES ('first')", "COMMIT", "BEGIN", "COMMIT"} {
		baton = executeOnStream(t, node, baton, sql)
	}
	require.NoError(t, <-exit)
}
