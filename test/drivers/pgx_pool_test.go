package drivers

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"quorate/internal/harness/require"
	"quorate/internal/platform/timeutil"
)

func newPgxPool(ctx context.Context, connectionURL string) (*pgxpool.Pool, error) {
	config, err := pgxpool.ParseConfig(connectionURL + "&connect_timeout=2&pool_max_conn_lifetime=5m&pool_max_conn_lifetime_jitter=1m")
	if err != nil {
		return nil, err
	}
	config.BeforeConnect = func(_ context.Context, c *pgx.ConnConfig) error {
		hosts := append(c.Fallbacks, &pgconn.FallbackConfig{Host: c.Host, Port: c.Port, TLSConfig: c.TLSConfig})
		rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
		c.Host, c.Port, c.TLSConfig, c.Fallbacks = hosts[0].Host, hosts[0].Port, hosts[0].TLSConfig, hosts[1:]
		return nil
	}
	config.AfterRelease = func(c *pgx.Conn) bool { return c.PgConn().ParameterStatus("quorate.draining") != "on" }
	return pgxpool.NewWithConfig(ctx, config)
}

func runPgxTransaction(ctx context.Context, pool *pgxpool.Pool, workerName string) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	err := pgx.BeginFunc(ctx, pool, func(transaction pgx.Tx) error {
		for range 2 {
			if _, err := transaction.Exec(ctx, "INSERT INTO entries VALUES ($1)", workerName); err != nil {
				return err
			}
			time.Sleep(50 * time.Millisecond)
		}
		return nil
	})
	if err == nil {
		_, err = pool.Exec(ctx, "SELECT count(*) FROM entries WHERE worker = $1", workerName)
	}
	return err
}

func startPgxPool(t *testing.T, connectionURL string) *application {
	pool, err := newPgxPool(t.Context(), connectionURL)
	require.NoError(t, err)
	var group sync.WaitGroup
	t.Cleanup(func() { group.Wait(); go pool.Close() }) // Closing waits for a paused node.
	started := newApplication(t, "pgx")
	for worker := range workerCount {
		group.Go(func() {
			for timeutil.Sleep(t.Context(), 20*time.Millisecond) {
				outcome := "ok"
				if err := runPgxTransaction(t.Context(), pool, fmt.Sprint("pgx", worker)); err != nil {
					outcome = err.Error()
				}
				started.recordLine(fmt.Sprint(worker, " ", outcome))
			}
		})
	}
	return started
}
