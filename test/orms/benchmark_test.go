package orms

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/valyala/fasthttp"
	"golang.org/x/sync/errgroup"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

// BenchmarkPointRequests compares the CPU time that one node spends on a request in the HTTP API and in
// libSQL's protocol. The node is standalone, so no replication dilutes the difference. Use -benchtime 20x.
func BenchmarkPointRequests(b *testing.B) {
	cluster := clustertest.Start(b, localcluster.Options{NodeCount: 1})
	_, err := clustertest.NewClient(b, cluster).Execute(b.Context(), `CREATE TABLE shipments (id INTEGER PRIMARY KEY, customer_id BIGINT,
			status INTEGER, origin TEXT, destination TEXT, weight_grams BIGINT, updated_at BIGINT, details TEXT);
		INSERT INTO shipments SELECT value, value / 10, 0, 'Rotterdam', 'Singapore', 1250000, 1804581000, hex(randomblob(100))
			FROM generate_series(0, 9999)`)
	require.NoError(b, err)
	for name, sql := range map[string]string{
		"read": "SELECT * FROM shipments WHERE id = ?", "write": "UPDATE shipments SET status = status + 1 WHERE id = ?",
	} {
		b.Run(name, func(b *testing.B) {
			var httpMicroseconds, libsqlMicroseconds float64
			for node := cluster.Nodes()[0]; b.Loop(); {
				httpMicroseconds += measureRequests(b, node, "/db/request", `[["`+sql+`",%d]]`)
				libsqlMicroseconds += measureRequests(b, node, "/v2/pipeline", `{"requests":[{"type":"execute","stmt":{"sql":"`+sql+
					`","args":[{"type":"integer","value":"%d"}],"named_args":[],"want_rows":true}},{"type":"close"}]}`)
			}
			b.ReportMetric(httpMicroseconds/float64(b.N), "http-cpu-µs")
			b.ReportMetric(libsqlMicroseconds/float64(b.N), "libsql-cpu-µs")
			b.ReportMetric(libsqlMicroseconds/httpMicroseconds, "ratio")
		})
	}
}

// measureRequests returns the microseconds of node's CPU time for each request.
func measureRequests(b *testing.B, node *localcluster.Node, path, bodyFormat string) float64 {
	const connectionCount, requestsPerConnection = 64, 100
	getCPUSeconds := func() float64 {
		process, err := procfs.NewProc(node.ProcessID())
		require.NoError(b, err)
		statistics, err := process.Stat()
		require.NoError(b, err)
		return statistics.CPUTime()
	}
	initialSeconds, url := getCPUSeconds(), node.URL()+path
	var group errgroup.Group
	for range connectionCount {
		group.Go(func() error {
			var request fasthttp.Request
			var response fasthttp.Response
			request.SetRequestURI(url)
			request.Header.SetMethod(fasthttp.MethodPost)
			for range requestsPerConnection {
				request.SetBodyString(fmt.Sprintf(bodyFormat, rand.IntN(10_000)))
				if err := fasthttp.Do(&request, &response); err != nil {
					return err
				}
				if bytes.Contains(response.Body(), []byte("error")) {
					return fmt.Errorf("unexpected response %s", response.Body())
				}
			}
			return nil
		})
	}
	require.NoError(b, group.Wait())
	return (getCPUSeconds() - initialSeconds) * 1e6 / (connectionCount * requestsPerConnection)
}
