package cluster_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/require"
)

// definitionSchema has the definitions that other code than a client's statement evaluates or enforces.
const definitionSchema = `CREATE TYPE weight AS (amount numeric, unit text);
CREATE FUNCTION sum_digits(code text) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
	BEGIN RETURN (SELECT sum(digit::int) FROM regexp_split_to_table(code, '') digit); END $$;
CREATE TABLE port (id int PRIMARY KEY);
INSERT INTO port VALUES (1), (2);
CREATE TABLE parcel (kind int, port int, code text CHECK (sum_digits(code) > 0), weight weight) PARTITION BY LIST (kind);
CREATE TABLE parcel_1 PARTITION OF parcel FOR VALUES IN (1);
ALTER TABLE parcel_1 ADD FOREIGN KEY (port) REFERENCES port;
INSERT INTO parcel SELECT 1, 1, n::text, (n, 'kg')::weight FROM generate_series(1, 500) n;
CREATE INDEX ON parcel (sum_digits(code), weight)`

func expectSQLState(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), "SQLSTATE "+expected) {
		t.Fatalf("error %v, expected SQLSTATE %s", err, expected)
	}
}

func TestDefinitionsHoldAfterConcurrentWritesAndARestore(t *testing.T) {
	f := startEmptyFixture(t, localcluster.Options{NodeCount: 1})
	first, second := f.connectToPostgres(f.Nodes()[0]), f.connectToPostgres(f.Nodes()[0])
	execute := func(connection *pgx.Conn, sql string) error {
		_, err := connection.Exec(f.ctx, sql)
		return err
	}
	require.NoError(t, execute(first, definitionSchema))

	// Whichever side of a partition's foreign key commits second must fail.
	require.NoError(t, execute(first, "BEGIN; INSERT INTO parcel VALUES (1, 2, '7')"))
	require.NoError(t, execute(second, "DELETE FROM port WHERE id = 2"))
	expectSQLState(t, execute(first, "COMMIT"), "40001")
	require.NoError(t, execute(second, "INSERT INTO port VALUES (2)"))
	require.NoError(t, execute(first, "BEGIN; DELETE FROM port WHERE id = 2"))
	require.NoError(t, execute(second, "INSERT INTO parcel VALUES (1, 2, '7')"))
	expectSQLState(t, execute(first, "COMMIT"), "40001")

	path := filepath.Join(t.TempDir(), "backup.db")
	f.runAdministration("backup", path)
	restored := startEmptyFixture(t, localcluster.Options{NodeCount: 1})
	restored.runAdministration("restore", path)
	first = restored.connectToPostgres(restored.Nodes()[0])
	expectSQLState(t, execute(first, "INSERT INTO parcel VALUES (1, 1, '00')"), "23514")
	expectSQLState(t, execute(first, "INSERT INTO parcel VALUES (1, 3, '1')"), "23503")
	tag, err := first.Exec(f.ctx, "DELETE FROM parcel")
	require.NoError(t, err)
	if tag.RowsAffected() != 501 {
		t.Errorf("%d rows were restored, expected 501", tag.RowsAffected())
	}
}

func TestSessionsStartWithTheDefaultsOfTheirDatabaseAndRole(t *testing.T) {
	f := startEmptyFixture(t, localcluster.Options{NodeCount: 3})
	_, err := f.connectToPostgres(f.Nodes()[0]).Exec(f.ctx, `CREATE ROLE clerk LOGIN;
		ALTER DATABASE postgres SET timezone = 'Asia/Tokyo'; ALTER DATABASE postgres SET statement_timeout = '1min';
		ALTER DATABASE postgres SET search_path = "Billing", public; ALTER DATABASE postgres SET app.tenant = 1; ALTER DATABASE postgres RESET app.tenant;
		ALTER ROLE clerk SET statement_timeout = 120000; ALTER ROLE clerk SET lock_timeout = '3s'; ALTER ROLE clerk SET search_path = hidden;
		ALTER ROLE clerk IN DATABASE postgres SET search_path = own`)
	require.NoError(t, err)
	for _, node := range f.Nodes() {
		for user, expected := range map[string]string{"quorate": `Asia/Tokyo 1min 4s "Billing", public`, "clerk": "Asia/Tokyo 2min 4s own"} {
			config, err := pgx.ParseConfig(node.PostgresURL())
			require.NoError(t, err)
			config.Database, config.User, config.RuntimeParams["lock_timeout"] = "postgres", user, "4s"
			connection, err := pgx.ConnectConfig(f.ctx, config)
			require.NoError(t, err)
			_, err = connection.Exec(f.ctx, "SET timezone = 'UTC'; RESET ALL")
			require.NoError(t, err)
			var actual string
			require.NoError(t, connection.QueryRow(f.ctx, `SELECT concat_ws(' ', current_setting('timezone'), current_setting('statement_timeout'),
				current_setting('lock_timeout'), current_setting('search_path'), current_setting('app.tenant', true))`).Scan(&actual))
			if require.NoError(t, connection.Close(f.ctx)); actual != expected {
				t.Errorf("user %s has the settings %q, expected %q", user, actual, expected)
			}
		}
	}
}
