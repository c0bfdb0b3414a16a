// Package orms tests ORMs and migration tools on real clusters, through libSQL's protocol and in PostgreSQL databases.
package orms

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"os/exec"
	"regexp"
	"slices"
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
// /wipe-leader restarts the leader with an empty disk. Its parameter holds_stream selects whether that
// leader owns the stream that was used last, which decides whether its transaction survives.
type loadBalancer struct {
	*httptest.Server
	cluster      *localcluster.Cluster
	requestCount atomic.Int64
	wipedNode    atomic.Pointer[localcluster.Node] // It receives no requests, as after a failed health check.
	streamOwner  atomic.Value                      // The incarnation in the latest resident baton.
}

var residentBatonPattern = regexp.MustCompile(`"baton":"r1\.(\w+)\.`)

func startBalancer(t *testing.T, cluster *localcluster.Cluster) *loadBalancer {
	balancer, routes := &loadBalancer{cluster: cluster}, http.NewServeMux()
	routes.Handle("/", bufferRequests(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.Out.URL.Scheme, request.Out.URL.Host = "http", balancer.chooseNode().HTTPAddress()
	}, ModifyResponse: balancer.recordStreamOwner}))
	routes.HandleFunc("POST /wipe-leader", func(_ http.ResponseWriter, request *http.Request) {
		if err := balancer.selectLeader(t, request.URL.Query().Has("holds_stream")); err != nil {
			t.Errorf("transfer the leadership for %s: %v", request.URL, err)
		}
		balancer.wipeLeader(t)
	})
	balancer.Server = httptest.NewServer(routes)
	t.Cleanup(balancer.Close)
	return balancer
}

// bufferRequests reads each body before it calls proxy. The server closes the body when the response begins, and a
// ReverseProxy that has not yet read its end would then abort the response.
func bufferRequests(proxy http.Handler) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			http.Error(response, err.Error(), http.StatusBadRequest)
			return
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		proxy.ServeHTTP(response, request)
	}
}

func (b *loadBalancer) chooseNode() *localcluster.Node {
	for nodes := b.cluster.Nodes(); ; {
		if node := nodes[int(b.requestCount.Add(1))%len(nodes)]; node != b.wipedNode.Load() {
			return node
		}
	}
}

func (b *loadBalancer) recordStreamOwner(response *http.Response) error {
	if !strings.HasSuffix(response.Request.URL.Path, "/pipeline") { // The response of a cursor must not be buffered.
		return nil
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	response.Body = io.NopCloser(bytes.NewReader(body))
	if match := residentBatonPattern.FindSubmatch(body); match != nil {
		b.streamOwner.Store(string(match[1]))
	}
	return err
}

// selectLeader makes streamOwner the leader if holdsStream is true, and another node otherwise.
func (b *loadBalancer) selectLeader(t *testing.T, holdsStream bool) error {
	ctx, nodes := clustertest.NewContext(t), b.cluster.Nodes()
	if err := b.cluster.WaitForFullStrength(ctx); err != nil {
		return err
	}
	var owner *localcluster.Node
	for _, node := range nodes {
		status, err := node.GetStatus(ctx)
		if err != nil {
			return err
		}
		if b.streamOwner.Load() == status.Incarnation {
			owner = node
		}
	}
	if owner == nil {
		return fmt.Errorf("no node has the incarnation %v", b.streamOwner.Load())
	}
	isEligible := func(node *localcluster.Node) bool { return (node == owner) == holdsStream }
	if leader, _, err := b.cluster.FindVoters(ctx); err != nil || isEligible(leader) {
		return err
	}
	return clustertest.NewClient(t, b.cluster).TransferLeadership(ctx, nodes[slices.IndexFunc(nodes, isEligible)].ID)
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
