package drivers

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// iteration is one pass over the freight transactions, on the shipment and the account with the ID
// clientID. A driver increments the status and inserts an event in one request if it can, bills 100
// cents in an interactive transaction, and runs the three reads.
type iteration struct {
	clientID, number int
}

func (i iteration) getKey(transaction string) string {
	return fmt.Sprintf("%s-%d-%d", transaction, i.clientID, i.number)
}

// runner returns what the reads saw: the shipment's status, the newest event's status, the balance.
type runner func(ctx context.Context, current iteration) (string, error)

// driverError has an empty SQLSTATE if the connection failed.
type driverError struct{ sqlState, message string }

func (e *driverError) Error() string { return fmt.Sprintf("SQLSTATE %q: %s", e.sqlState, e.message) }

func isRetryable(err error) bool {
	failure, found := errors.AsType[*driverError](err)
	return found && slices.Contains([]string{"", "08001", "08006", "40001", "40003", "57P03"}, failure.sqlState)
}

type driver struct {
	name string
	// checkCommand succeeds if the driver is installed. It is nil for a Go driver.
	checkCommand []string
	start        func(t *testing.T, connectionURL string) runner
}

var drivers = []driver{
	{"pgx", nil, startPgx},
	{"lib-pq", nil, startLibPQ},
	{"psql", []string{"psql", "--version"}, startPsql},
	newPgbenchDriver("simple"),
	newPgbenchDriver("extended"),
	newPgbenchDriver("prepared"),
	{"node-postgres", []string{"node", "-e", "require('./testdata/node_modules/pg')"}, newProgramStarter("node", "testdata/freight.js")},
	{"psycopg", []string{debianPython, "-c", "import psycopg"}, newProgramStarter(debianPython, "testdata/freight.py")},
	{
		"jdbc",
		[]string{"sh", "-c", "command -v javac && ls " + debianJDBC},
		newProgramStarter("java", "-XX:TieredStopAtLevel=1", "-cp", debianJDBC, "testdata/Freight.java"),
	},
}

func requireInstallation(t *testing.T, checkCommand ...string) {
	if checkCommand == nil {
		return
	}
	if _, err := runCommand(t.Context(), "", checkCommand...); err != nil && os.Getenv("CI") == "true" {
		t.Fatalf("the client is not installed: %v", err)
	} else if err != nil {
		t.Skipf("the client is not installed (see doc.go): %v", err)
	}
}

// getClusterURL returns a URL that names all of nodes, in order.
func getClusterURL(t *testing.T, nodes []*localcluster.Node, sessionAttributes string) string {
	result, err := url.Parse(nodes[0].PostgresURL() + "&target_session_attrs=" + sessionAttributes)
	require.NoError(t, err)
	var addresses []string
	for _, node := range nodes {
		addresses = append(addresses, node.PostgresAddress())
	}
	result.Host = strings.Join(addresses, ",")
	return result.String()
}

func createFreightTables(t *testing.T, cluster *localcluster.Cluster) {
	schema, err := os.ReadFile("../../internal/harness/workload/schema.sql")
	require.NoError(t, err)
	script := string(schema) +
		"CREATE TABLE samples (id BIGINT PRIMARY KEY, ratio REAL, name TEXT, data BLOB, flag BOOLEAN, created TIMESTAMPTZ, price DECIMAL(10, 2));"
	for clientID := range drivers {
		script += fmt.Sprintf("INSERT INTO shipments VALUES (%d, 1, 0, 'Rotterdam', 'Singapore', 1000, 0, ''); INSERT INTO accounts VALUES (%[1]d, 0);", clientID)
	}
	_, err = clustertest.NewClient(t, cluster).Execute(t.Context(), script)
	require.NoError(t, err)
}

// client is a running driver.
type client struct {
	run runner
	// last is the last completed iteration.
	last iteration
}

// runIteration checks the next iteration, and repeats it after a retryable error.
func (c *client) runIteration(ctx context.Context) error {
	const maxRetryDelay = 15 * time.Second
	current, name := iteration{c.last.clientID, c.last.number + 1}, drivers[c.last.clientID].name
	actual, err := c.run(ctx, current)
	for delay := 10 * time.Millisecond; isRetryable(err) && ctx.Err() == nil && delay < maxRetryDelay; delay *= 2 {
		time.Sleep(delay)
		actual, err = c.run(ctx, current)
	}
	if err != nil {
		return fmt.Errorf("%s, iteration %d: %w", name, current.number, err)
	}
	if expected := fmt.Sprint(current.number, current.number, 100*current.number); actual != expected {
		return fmt.Errorf("%s read %q, expected %q", name, actual, expected)
	}
	c.last = current
	return nil
}

// runClients runs all clients concurrently, each until shouldStop accepts its number of iterations.
func runClients(ctx context.Context, clients []*client, shouldStop func(iterationCount int) bool) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, current := range clients {
		group.Go(func() (err error) {
			for iterationCount := 0; err == nil && !shouldStop(iterationCount); iterationCount++ {
				err = current.runIteration(ctx)
			}
			return err
		})
	}
	return group.Wait()
}

// hasPreparedStatements reports whether psycopg and JDBC have switched to named statements.
func hasPreparedStatements(iterationCount int) bool { return iterationCount >= 8 }

func TestFreightTransactionsSurviveLeaderKill(t *testing.T) {
	t.Run("on the leader with TLS", func(t *testing.T) { checkFailover(t, true, "primary") })
	t.Run("on a follower", func(t *testing.T) { checkFailover(t, false, "standby") })
}

func checkFailover(t *testing.T, isSecure bool, sessionAttributes string) {
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 5, Secure: isSecure})
	createFreightTables(t, cluster)
	connectionURL := getClusterURL(t, cluster.Nodes(), sessionAttributes)
	var clients []*client
	for clientID, current := range drivers {
		isInstalled := false
		t.Run(current.name, func(t *testing.T) {
			requireInstallation(t, current.checkCommand...)
			isInstalled = true
		})
		if isInstalled {
			clients = append(clients, &client{current.start(t, connectionURL), iteration{clientID: clientID}})
		}
	}
	require.NoError(t, runClients(clustertest.NewContext(t), clients, hasPreparedStatements))

	ctx := clustertest.NewContext(t)
	leader, err := cluster.FindLeader(ctx)
	require.NoError(t, err)
	// The first client to finish two iterations kills the leader while the others are in theirs.
	killLeader := sync.OnceFunc(leader.Kill)
	require.NoError(t, runClients(ctx, clients, func(iterationCount int) bool {
		if iterationCount == 2 {
			killLeader()
		}
		return hasPreparedStatements(iterationCount - 2)
	}))

	auditor := connectPgx(t, connectionURL)
	for _, current := range clients {
		var eventCount, invoiceCount int
		require.NoError(t, auditor.QueryRow(ctx, `SELECT (SELECT count(*) FROM shipment_events WHERE shipment_id = $1),
			(SELECT count(*) FROM invoices WHERE account_id = $1)`, current.last.clientID).Scan(&eventCount, &invoiceCount))
		if eventCount != current.last.number || invoiceCount != current.last.number {
			t.Errorf("%s: %d events and %d invoices, expected %d of each",
				drivers[current.last.clientID].name, eventCount, invoiceCount, current.last.number)
		}
	}
}
