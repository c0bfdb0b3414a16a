package cluster_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"quorate/api"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

const parcelSchema = `CREATE TABLE parcel (id bigint PRIMARY KEY, code text UNIQUE, n int NOT NULL CHECK (n < 9), touched int NOT NULL DEFAULT 0);
	INSERT INTO parcel SELECT n, md5(n::text), 0 FROM generate_series(1, 100000) n`

func (f fixture) expectPostgresText(connection *pgx.Conn, sql, expected string) {
	f.t.Helper()
	var actual string
	require.NoError(f.t, connection.QueryRow(f.ctx, sql).Scan(&actual))
	if actual != expected {
		f.t.Fatalf("%s = %q, expected %q", sql, actual, expected)
	}
}

func (f fixture) expectIntegrity() {
	f.t.Helper()
	result, err := f.client.Query(f.ctx, "PRAGMA integrity_check")
	require.NoError(f.t, err)
	if actual := fmt.Sprint(result.Rows); actual != "[[ok]]" {
		f.t.Fatalf("integrity check = %s, expected ok", actual)
	}
}

func TestLongUpdateBesideWritesToItsRowsTakesEffectOnceAcrossAKilledLeader(t *testing.T) {
	f := startEmptyFixture(t, localcluster.Options{NodeCount: 3})
	leader, followers, err := f.FindVoters(f.ctx)
	require.NoError(t, err)
	connection := f.connectToPostgres(followers[0])
	_, err = connection.Exec(f.ctx, parcelSchema)
	require.NoError(t, err)
	var clients errgroup.Group
	var isStopping atomic.Bool
	var writeCount atomic.Int64
	for _, follower := range followers {
		writer := f.connectToPostgres(follower)
		clients.Go(func() (err error) {
			for err == nil && !isStopping.Load() {
				_, err = writer.Exec(f.ctx, "UPDATE parcel SET touched = touched + 1, code = md5(random()::text) WHERE id = $1", 1+rand.IntN(100000))
				writeCount.Add(1)
			}
			return err
		})
	}
	clients.Go(func() error {
		defer isStopping.Store(true)
		tag, err := connection.Exec(f.ctx, "UPDATE parcel SET n = n + 1")
		if err == nil && tag.RowsAffected() != 100000 {
			err = fmt.Errorf("the update reports %s", tag)
		}
		return err
	})
	require.WaitUntil(t, clustertest.Timeout, "the merge", func() bool {
		jobs, _ := f.client.ListJobs(f.ctx)
		return isStopping.Load() || slices.ContainsFunc(jobs, func(job api.Job) bool { return job.Kind == api.JobLongWrite && job.Phase == "storing" })
	})
	leader.Kill()
	require.NoError(t, clients.Wait())
	f.expectPostgresText(connection, "SELECT concat_ws(' ', min(n), max(n), sum(touched)) FROM parcel", fmt.Sprint("1 1 ", writeCount.Load()))
	f.expectIntegrity()
}

func TestOperatorResumesAPausedStatementAfterACrashOfAllNodes(t *testing.T) {
	f := startEmptyFixture(t, localcluster.Options{NodeCount: 3})
	connection := f.connectToPostgres(f.Nodes()[0])
	_, err := connection.Exec(f.ctx, parcelSchema+"; UPDATE parcel SET n = 8 WHERE id = 60000; SET quorate.batched = on")
	require.NoError(t, err)
	_, err = connection.Exec(f.ctx, "UPDATE parcel SET n = n + 1")
	failure, found := errors.AsType[*pgconn.PgError](err)
	if !found || failure.Code != "QP000" || failure.ConstraintName != "parcel_n_check" {
		t.Fatalf("error = %v, expected QP000 for parcel_n_check", err)
	}
	jobID := regexp.MustCompile("job resume ([0-9a-f]+)").FindStringSubmatch(failure.Message)[1]
	f.KillNodes()
	f.startNodes(f.Nodes()...)
	url := f.Nodes()[1].URL()
	f.runCommand(true, "paused after error 23514", "job", "list", "--url", url)
	connection = f.connectToPostgres(f.Nodes()[1])
	_, err = connection.Exec(f.ctx, "UPDATE parcel SET n = 0 WHERE id = 60000")
	require.NoError(t, err)
	f.runCommand(true, "is running", "job", "resume", jobID, "--url", url)
	require.WaitUntil(t, clustertest.Timeout, "the end of the job", func() bool {
		jobs, err := f.client.ListJobs(f.ctx)
		return err == nil && len(jobs) == 0
	})
	f.expectPostgresText(connection, "SELECT concat_ws(' ', min(n), max(n)) FROM parcel", "1 1")
}

func TestRowsExpireAcrossAKilledLeader(t *testing.T) {
	f := startEmptyFixture(t, localcluster.Options{NodeCount: 3})
	leader, followers, err := f.FindVoters(f.ctx)
	require.NoError(t, err)
	connection := f.connectToPostgres(followers[0])
	_, err = connection.Exec(f.ctx, `CREATE TABLE event (id bigserial PRIMARY KEY, created_at timestamptz);
		INSERT INTO event (created_at) SELECT now() - n * interval '1 hour' FROM generate_series(1, 200000) n;
		CREATE INDEX ON event (created_at); ALTER TABLE event SET (retention_column = created_at, retention_period = '100.5 hours')`)
	require.NoError(t, err)
	waitForRetention := func(description string, matches func(api.Retention) bool) {
		require.WaitUntil(t, clustertest.Timeout, description, func() bool {
			retentions, _ := f.client.ListRetentions(f.ctx)
			return len(retentions) == 1 && matches(retentions[0])
		})
	}
	waitForRetention("the first deletion", func(retention api.Retention) bool { return retention.DeletedRows > 0 })
	leader.Kill()
	waitForRetention("the end of the backlog", func(retention api.Retention) bool { return retention.BacklogRows == 0 && !retention.CheckedAt.IsZero() })
	f.expectPostgresText(connection, "SELECT concat_ws(' ', count(*), max(id)) FROM event", "100 100")
	f.runCommand(true, "public.event", "retention", "--url", followers[1].URL())
	f.expectIntegrity()
}
