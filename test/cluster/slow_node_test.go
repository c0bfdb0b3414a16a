package cluster_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"quorate/api"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/require"
	"quorate/internal/platform/timeutil"
)

// openDocumentedPool follows docs/drivers.md, and counts its connections to each host.
func (f fixture) openDocumentedPool(nodes ...*localcluster.Node) (pool *pgxpool.Pool, connectionCounts map[string]*atomic.Int64) {
	var addresses []string
	connectionCounts = map[string]*atomic.Int64{}
	for _, node := range nodes {
		addresses, connectionCounts[node.PostgresAddress()] = append(addresses, node.PostgresAddress()), new(atomic.Int64)
	}
	config, err := pgxpool.ParseConfig("postgres://app@" + strings.Join(addresses, ",") + "/quorate?sslmode=disable&pool_max_conns=12")
	require.NoError(f.t, err)
	var hasConnected atomic.Bool // The first connection goes to the first node.
	config.BeforeConnect = func(_ context.Context, c *pgx.ConnConfig) error {
		if hosts := append(c.Fallbacks, &pgconn.FallbackConfig{Host: c.Host, Port: c.Port}); hasConnected.Swap(true) {
			rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
			c.Host, c.Port, c.Fallbacks = hosts[0].Host, hosts[0].Port, hosts[1:]
		}
		return nil
	}
	getCount := func(c *pgx.Conn) *atomic.Int64 { return connectionCounts[c.PgConn().Conn().RemoteAddr().String()] }
	config.AfterConnect = func(_ context.Context, c *pgx.Conn) error { getCount(c).Add(1); return nil }
	config.BeforeClose = func(c *pgx.Conn) { getCount(c).Add(-1) }
	config.AfterRelease = func(c *pgx.Conn) bool { return c.PgConn().ParameterStatus("quorate.draining") != "on" }
	pool, err = pgxpool.NewWithConfig(f.ctx, config)
	require.NoError(f.t, err)
	f.t.Cleanup(pool.Close)
	return pool, connectionCounts
}

func (f fixture) getProbeStatus(node *localcluster.Node, path string) int {
	response, err := http.Get(node.URL() + path)
	require.NoError(f.t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func TestSlowFollowerShedsClientsWithoutErrors(t *testing.T) {
	f := startFixtureWith(t, localcluster.Options{NodeCount: 3, ServeArguments: []string{"--election-timeout", "2s"}})
	leader, followers, err := f.FindVoters(f.ctx)
	require.NoError(t, err)
	slow := followers[0]
	spreadPool, spreadCounts := f.openDocumentedPool(slow, leader, followers[1])
	pinnedPool, _ := f.openDocumentedPool(slow)
	holder, err := pgx.Connect(f.ctx, slow.PostgresURL())
	require.NoError(t, err)
	defer holder.Close(f.ctx)
	transaction, err := holder.BeginTx(f.ctx, pgx.TxOptions{AccessMode: pgx.ReadOnly})
	require.NoError(t, err)

	ctx, stopClients := context.WithCancel(f.ctx)
	defer stopClients()
	var clients errgroup.Group
	for _, pool := range []*pgxpool.Pool{spreadPool, spreadPool, spreadPool, pinnedPool} {
		clients.Go(func() error {
			for timeutil.Sleep(ctx, 20*time.Millisecond) {
				if _, err := pool.Exec(f.ctx, "SELECT count(*) FROM sqlite_master"); err != nil {
					return fmt.Errorf("pool of %s: %w", pool.Config().ConnString(), err)
				}
			}
			return nil
		})
	}
	faultContext, endFault := context.WithCancel(ctx)
	defer endFault()
	clients.Go(func() error { // The node gets a fifth of its processor time.
		defer slow.Resume()
		for timeutil.Sleep(faultContext, 50*time.Millisecond) {
			if err := slow.Pause(); err != nil {
				return err
			}
			time.Sleep(200 * time.Millisecond)
			slow.Resume()
		}
		return nil
	})

	require.NoError(t, localcluster.WaitUntil(f.ctx, f.Nodes(), func() error {
		if count, status := spreadCounts[slow.PostgresAddress()].Load(), f.getProbeStatus(slow, "/readyz?healthy"); count > 0 || status == http.StatusOK {
			return fmt.Errorf("the slow node has %d connections of the pool, and its probe has status %d", count, status)
		}
		return nil
	}))
	if status := f.getProbeStatus(slow, "/readyz"); status != http.StatusOK {
		t.Errorf("/readyz has status %d, expected a slow node to stay ready", status)
	}
	f.runCommand(true, "ASKED TO LEAVE", "status", "--url", leader.URL())
	require.NoError(t, holder.Ping(f.ctx))
	require.NoError(t, transaction.Commit(f.ctx))

	endFault()
	_, err = slow.WaitForStatus(f.ctx, func(status api.Status) bool { return status.GetClientShare(slow.ID) > 0 })
	require.NoError(t, err)
	stopClients()
	require.NoError(t, clients.Wait())
}
