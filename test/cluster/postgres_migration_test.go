package cluster_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestCascadeAfterASchemaChangeSurvivesAConcurrentWrite(t *testing.T) {
	f := startEmptyFixture(t, localcluster.Options{NodeCount: 1})
	migration, other := f.connectToPostgres(f.Nodes()[0]), f.connectToPostgres(f.Nodes()[0])
	f.executePostgres(other, `CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int REFERENCES parent ON DELETE CASCADE);
		CREATE TABLE unrelated (id int); INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1)`)
	f.executePostgres(migration, "BEGIN", "ALTER TABLE parent ADD name text", "DELETE FROM parent")
	f.executePostgres(other, "INSERT INTO unrelated VALUES (1)")
	f.executePostgres(migration, "SELECT * FROM child", "COMMIT")
	if count := f.queryPostgresInteger(other, "SELECT count(*) FROM child"); count != 0 {
		t.Errorf("child has %d rows, expected 0", count)
	}
}

// applyMigration repeats the transaction after a serialization failure, as a migration tool's user would.
func (f fixture) applyMigration(connection *pgx.Conn, version int64) error {
	for {
		err := pgx.BeginFunc(f.ctx, connection, func(transaction pgx.Tx) error {
			for _, format := range []string{
				"ALTER TABLE account ADD step_%[1]d int NOT NULL DEFAULT %[1]d CHECK (step_%[1]d > 0)",
				"CREATE INDEX step_%[1]d ON account (step_%[1]d, id)",
				"ALTER TABLE account ALTER balance TYPE numeric USING balance + %d - %[1]d + 1",
				"CREATE TABLE entry_%d (id serial PRIMARY KEY, account_id int REFERENCES account)",
				"INSERT INTO entry_%d (account_id) VALUES (1)",
				"INSERT INTO migration VALUES (%d)",
			} {
				if _, err := transaction.Exec(f.ctx, fmt.Sprintf(format, version)); err != nil {
					return fmt.Errorf("version %d: %s: %w", version, format, err)
				}
			}
			return nil
		})
		if failure, found := errors.AsType[*pgconn.PgError](err); !found || failure.Code != "40001" {
			return err
		}
		f.t.Log(err)
	}
}

func TestPostgresMigrationsAreAtomicThroughLeaderWipes(t *testing.T) {
	const wipeCount, migrationsPerPhase, initialRowCount = 2, 2, 2000
	f := startEmptyFixture(t, localcluster.Options{NodeCount: 3})
	f.executePostgres(f.connectToPostgres(f.Nodes()[0]), fmt.Sprintf(`CREATE TABLE migration (version int PRIMARY KEY);
		CREATE TABLE account (id serial PRIMARY KEY, balance numeric); INSERT INTO account (balance) SELECT 0 FROM generate_series(1, %d)`, initialRowCount))
	var version, insertedCount atomic.Int64
	for range wipeCount {
		leader, followers, err := f.FindVoters(f.ctx)
		require.NoError(t, err)
		migrating, inserting := f.connectToPostgres(followers[0]), f.connectToPostgres(followers[1])
		var clients errgroup.Group
		var isStopping atomic.Bool
		repeat := func(count *atomic.Int64, run func() error) {
			clients.Go(func() error {
				defer isStopping.Store(true)
				for ; !isStopping.Load(); count.Add(1) {
					if err := run(); err != nil {
						return err
					}
				}
				return nil
			})
		}
		repeat(&version, func() error { return f.applyMigration(migrating, version.Load()+1) })
		repeat(&insertedCount, func() error {
			_, err := inserting.Exec(f.ctx, "INSERT INTO account DEFAULT VALUES")
			return err
		})
		waitForMigrations := func() {
			target := version.Load() + migrationsPerPhase
			require.WaitUntil(t, clustertest.Timeout, "migrations commit", func() bool { return isStopping.Load() || version.Load() >= target })
		}
		waitForMigrations()
		leader.Kill()
		require.NoError(t, leader.Wipe())
		waitForMigrations()
		isStopping.Store(true)
		require.NoError(t, clients.Wait())
		f.startNodes(leader)
		require.NoError(t, f.WaitForFullStrength(f.ctx))

		connection, last := f.connectToPostgres(leader), version.Load()
		for sql, expected := range map[string]int64{
			"SELECT count(*) FROM migration":                                                       last,
			"SELECT count(*) FROM pg_indexes WHERE indexname LIKE 'step%'":                         last,
			"SELECT count(*) FROM pg_tables WHERE tablename LIKE 'entry%'":                         last,
			fmt.Sprintf("SELECT count(*) FROM account WHERE balance = %d", last):                   initialRowCount,
			fmt.Sprintf("SELECT count(*) FROM account WHERE step_1 = 1 AND step_%d = %[1]d", last): initialRowCount + insertedCount.Load(),
		} {
			if actual := f.queryPostgresInteger(connection, sql); actual != expected {
				t.Errorf("%s = %d, expected %d", sql, actual, expected)
			}
		}
	}
}

func TestValidationDoesNotBlockWrites(t *testing.T) {
	f := startEmptyFixture(t, localcluster.Options{NodeCount: 1})
	migration, other := f.connectToPostgres(f.Nodes()[0]), f.connectToPostgres(f.Nodes()[0])
	f.executePostgres(other, "SET lock_timeout = '10s'", `CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int);
		INSERT INTO parent VALUES (1); INSERT INTO child SELECT 1 + n / 300000 FROM generate_series(1, 300000) n;
		ALTER TABLE child ADD CONSTRAINT known FOREIGN KEY (id) REFERENCES parent NOT VALID`)
	const validate = "ALTER TABLE child VALIDATE CONSTRAINT known"
	f.executePostgres(migration, "BEGIN", "DELETE FROM child WHERE id = 2")
	f.executePostgres(other, "INSERT INTO child VALUES (1)")
	f.executePostgres(migration, validate, "ROLLBACK")
	_, err := migration.Exec(f.ctx, validate) // The scan that has passed proves nothing for this long write.
	f.expectPostgresCode(err, "23503")

	f.executePostgres(other, "INSERT INTO parent VALUES (2)")
	f.executePostgres(migration, "BEGIN", validate)
	f.executePostgres(other, "INSERT INTO parent VALUES (3)", "INSERT INTO child VALUES (3)")
	_, err = other.Exec(f.ctx, "INSERT INTO child VALUES (4)")
	f.expectPostgresCode(err, "23503")
	f.executePostgres(migration, "COMMIT")
	if count := f.queryPostgresInteger(other, "SELECT count(*) FROM pg_constraint WHERE conname = 'known' AND convalidated"); count != 1 {
		t.Error("the constraint is not validated")
	}
}
