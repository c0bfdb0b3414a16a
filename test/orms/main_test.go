// Package orms tests libSQL's protocol on real clusters, directly and through ORMs and migration tools.
package orms

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// TestFiveNodeCluster shares one cluster among its subtests, which use distinct tables.
func TestFiveNodeCluster(t *testing.T) {
	balancer := startBalancer(t, clustertest.Start(t, localcluster.Options{NodeCount: 5}))
	runSubtest := func(name string, test func(*testing.T, *loadBalancer)) {
		t.Run(name, func(t *testing.T) { test(t, balancer) })
	}
	runSubtest("Protocol", testProtocol)
	runSubtest("SQLDriver", testSQLDriver)
	runSubtest("BillingExample", testBillingExample)
	for _, name := range []string{"client", "drizzle", "kysely", "knex"} {
		t.Run(name, func(t *testing.T) { runJavaScript(t, balancer, "testdata/javascript", "node", name+".js") })
	}
	t.Run("GormAndGoose", func(t *testing.T) { runProgram(t, balancer, "testdata/go", "go", "test", "-count=1", "-vet=off", ".") })
}

// testBillingExample runs the example twice, because its second run finds the migrations applied.
func testBillingExample(t *testing.T, balancer *loadBalancer) {
	for _, expected := range []string{"Balance: 850.00", "Balance: 1700.00"} {
		if output := runJavaScript(t, balancer, "../../examples/billing", "node", "billing.js"); !strings.Contains(output, expected) {
			t.Fatalf("output = %q, expected it to contain %q", output, expected)
		}
	}
}

// loadBalancer sends each HTTP request to the next node, so every transaction crosses nodes. A request for
// /wipe-leader restarts the leader with an empty disk.
type loadBalancer struct {
	*httptest.Server
	cluster      *localcluster.Cluster
	requestCount atomic.Int64
	wipedNode    atomic.Pointer[localcluster.Node] // It receives no requests, as after a failed health check.
}

func startBalancer(t *testing.T, cluster *localcluster.Cluster) *loadBalancer {
	balancer, routes := &loadBalancer{cluster: cluster}, http.NewServeMux()
	routes.Handle("/", &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.Out.URL.Scheme, request.Out.URL.Host = "http", balancer.chooseNode().HTTPAddress()
	}})
	routes.HandleFunc("POST /wipe-leader", func(http.ResponseWriter, *http.Request) { balancer.wipeLeader(t) })
	balancer.Server = httptest.NewServer(routes)
	t.Cleanup(balancer.Close)
	return balancer
}

func (b *loadBalancer) chooseNode() *localcluster.Node {
	for nodes := b.cluster.Nodes(); ; {
		if node := nodes[int(b.requestCount.Add(1))%len(nodes)]; node != b.wipedNode.Load() {
			return node
		}
	}
}

func (b *loadBalancer) wipeLeader(t *testing.T) {
	leader, _, err := b.cluster.FindVoters(clustertest.NewContext(t))
	if err == nil {
		b.wipedNode.Store(leader)
		err = errors.Join(leader.Wipe(), leader.Start())
	}
	if err != nil {
		t.Errorf("wipe the leader: %v", err)
	}
}

func runJavaScript(t *testing.T, balancer *loadBalancer, directory string, arguments ...string) string {
	if _, err := os.Stat(directory + "/node_modules"); err != nil {
		clustertest.SkipOrFail(t, "run npm ci --ignore-scripts in "+directory)
	}
	return runProgram(t, balancer, directory, arguments...)
}

func runProgram(t *testing.T, balancer *loadBalancer, directory string, arguments ...string) string {
	command := exec.CommandContext(clustertest.NewContext(t), arguments[0], arguments[1:]...)
	command.Dir, command.Env = directory, append(os.Environ(), "DATABASE_URL="+balancer.URL, "CGO_ENABLED=0", "TMPDIR="+t.TempDir())
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%q: %v\n%s", arguments, err, output)
	}
	return string(output)
}
