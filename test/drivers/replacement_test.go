package drivers

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

const (
	workerCount     = 3
	hikariClassPath = debianJDBC + ":/usr/share/java/HikariCP.jar:/usr/share/java/slf4j-api.jar:/usr/share/java/slf4j-nop.jar"
)

var includesCrashes = flag.Bool("crashes", false, "after the rolling replacement, kill one node and pause another")

// application runs workerCount workers on a pool with the configuration of docs/drivers.md. A worker never
// retries. It inserts two rows in a transaction, counts its rows, and prints "WORKER ok" or "WORKER ERROR".
type application struct {
	name string

	mutex         sync.Mutex
	successCounts [workerCount]int
	errorLines    []string
	successTimes  [workerCount]time.Time
	// maxInterval is the longest time between two successes of a worker.
	maxInterval time.Duration
}

func newApplication(t *testing.T, name string) *application {
	created := &application{name: name}
	t.Cleanup(func() {
		created.mutex.Lock()
		defer created.mutex.Unlock()
		errorCount := len(created.errorLines)
		t.Logf("%s: %v transactions at most %s apart, %d errors %.300q",
			name, created.successCounts, created.maxInterval, errorCount, created.errorLines[max(errorCount-2, 0):])
	})
	return created
}

func (a *application) readOutput(output io.Reader) {
	for lines := bufio.NewScanner(output); lines.Scan(); {
		a.recordLine(lines.Text())
	}
}

func (a *application) recordLine(line string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var worker int
	if _, err := fmt.Sscanf(line, "%d ok", &worker); err == nil {
		if a.successCounts[worker]++; a.successCounts[worker] > 1 {
			a.maxInterval = max(a.maxInterval, time.Since(a.successTimes[worker]))
		}
		a.successTimes[worker] = time.Now()
	} else {
		a.errorLines = append(a.errorLines, line)
	}
}

func (a *application) getResults() (successCounts [workerCount]int, errorLines []string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.successCounts, slices.Clone(a.errorLines)
}

// startProgram runs a command until the test ends, and returns its output.
func startProgram(t *testing.T, environment []string, name string, arguments ...string) io.Reader {
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Stderr, command.Env = t.Output(), append(os.Environ(), environment...)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return output
}

// startLoadBalancer runs HAProxy at the addresses of frontend, a node that is never started.
func startLoadBalancer(t *testing.T, cluster *localcluster.Cluster, frontend *localcluster.Node) {
	configuration, err := os.ReadFile("../../deploy/haproxy.cfg")
	require.NoError(t, err)
	text := strings.NewReplacer("bind :", "bind "+frontend.Host()+":", "ca.pem", cluster.CAPath()).Replace(string(configuration))
	for index, node := range cluster.Nodes() {
		text = strings.ReplaceAll(text, fmt.Sprintf("db%d.example.com", index+1), node.Host())
	}
	path := filepath.Join(t.TempDir(), "haproxy.cfg")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	startProgram(t, nil, "haproxy", "-q", "-db", "-f", path)
	require.WaitUntil(t, clustertest.Timeout, "HAProxy listens", func() bool {
		connection, err := net.Dial("tcp", frontend.PostgresAddress())
		return err == nil && connection.Close() == nil
	})
}

func startApplications(t *testing.T, cluster *localcluster.Cluster, frontend *localcluster.Node) []*application {
	var hosts []string
	for _, node := range cluster.Nodes() {
		hosts = append(hosts, node.Host())
	}
	environment := []string{
		"HOSTS=" + strings.Join(hosts, ","), "LOAD_BALANCER=" + frontend.Host(), "PASSWORD=" + cluster.Password(),
		"CA_FILE=" + cluster.CAPath(), "NODE_EXTRA_CA_CERTS=" + cluster.CAPath(), fmt.Sprint("WORKER_COUNT=", workerCount),
	}
	var applications []*application
	for _, program := range []struct {
		name    string
		command []string
	}{
		{"jdbc", []string{"java", "-XX:TieredStopAtLevel=1", "-cp", hikariClassPath, "testdata/Pool.java"}},
		{"drizzle", []string{"node", "../orms/testdata/javascript/pool.js"}},
		{"node-postgres", []string{"node", "testdata/pool.js"}},
		{"psycopg", []string{debianPython, "testdata/pool.py"}},
	} {
		started := newApplication(t, program.name)
		go started.readOutput(startProgram(t, environment, program.command[0], program.command[1:]...))
		applications = append(applications, started)
		waitForProgress(t, applications)
	}
	return append(applications, startPgxPool(t, getClusterURL(t, cluster.Nodes(), "any")))
}

// waitForProgress returns once every worker has completed a transaction that began after the call.
func waitForProgress(t *testing.T, applications []*application) {
	t.Helper()
	for _, current := range applications {
		initialCounts, _ := current.getResults()
		for worker, initialCount := range initialCounts {
			require.WaitUntil(t, clustertest.Timeout, current.name+" makes progress", func() bool {
				counts, _ := current.getResults()
				return counts[worker] >= initialCount+2
			})
		}
	}
}

// expectCommittedRows checks that each acknowledged transaction is stored once and whole.
func expectCommittedRows(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, current *application) {
	database := clustertest.NewClient(t, cluster)
	for worker := range workerCount {
		countsBefore, _ := current.getResults()
		result, err := database.Query(ctx, "SELECT count(*) FROM entries WHERE worker = ?", fmt.Sprint(current.name, worker))
		require.NoError(t, err)
		waitForProgress(t, []*application{current})
		countsAfter, _ := current.getResults()
		if rowCount := int(result.Rows[0][0].(int64)); rowCount%2 != 0 || rowCount < 2*countsBefore[worker] || rowCount > 2*countsAfter[worker] {
			t.Errorf("%s, worker %d: %d rows, expected two for each of %d to %d transactions",
				current.name, worker, rowCount, countsBefore[worker], countsAfter[worker])
		}
	}
}

func TestPoolsSeeNoErrorInARollingReplacement(t *testing.T) {
	requireInstallation(t, "sh", "-c", "command -v haproxy javac && "+debianPython+" -c 'import psycopg_pool' && "+
		"ls /usr/share/java/HikariCP.jar testdata/node_modules/pg ../orms/testdata/javascript/node_modules/drizzle-orm")
	frontend := clustertest.New(t, localcluster.Options{NodeCount: 1}).Nodes()[0] // A reserved loopback address.
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 5, Secure: true, ServeArguments: []string{"--tls-host", frontend.Host()}})
	_, err := clustertest.NewClient(t, cluster).Execute(t.Context(), "CREATE TABLE entries (worker TEXT); CREATE INDEX by_worker ON entries (worker)")
	require.NoError(t, err)
	startLoadBalancer(t, cluster, frontend)
	applications := startApplications(t, cluster, frontend)
	waitForProgress(t, applications)

	for index, node := range cluster.Nodes() {
		ctx := clustertest.NewContext(t)
		if index%2 == 0 {
			require.NoError(t, clustertest.NewClient(t, cluster).TransferLeadership(ctx, node.ID))
		}
		startTime := time.Now()
		require.NoError(t, node.Terminate(ctx))
		t.Logf("%s stopped after %s", node.ID, time.Since(startTime))
		require.NoError(t, node.Wipe())
		require.NoError(t, node.Start())
		require.NoError(t, cluster.WaitForFullStrength(ctx))
		waitForProgress(t, applications)
	}
	for _, current := range applications {
		expectCommittedRows(clustertest.NewContext(t), t, cluster, current)
		if _, errorLines := current.getResults(); len(errorLines) > 0 {
			t.Errorf("%s saw %d errors, expected none; the first is %s", current.name, len(errorLines), errorLines[0])
		}
	}

	if !*includesCrashes {
		return
	}
	// A crash and a pause cause errors, but every worker must continue.
	cluster.Nodes()[0].Kill()
	waitForProgress(t, applications)
	require.NoError(t, cluster.Nodes()[1].Pause())
	waitForProgress(t, applications)
}
