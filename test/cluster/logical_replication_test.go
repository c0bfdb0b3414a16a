package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"quorate/internal/harness/differential"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

// The table events has no key, so a change that arrives twice or never stays visible.
const publishedSchema = `CREATE TYPE state AS ENUM ('open', 'paid');
	CREATE TABLE invoices (id bigint PRIMARY KEY, net numeric(12,2), code text UNIQUE, states state[], sent timestamptz, scan bytea, details jsonb,
		ratio float8, is_due boolean, period interval, gross numeric GENERATED ALWAYS AS (net * 2) STORED);
	CREATE TABLE events (invoice_id int, amount int);
	ALTER TABLE events REPLICA IDENTITY FULL;
	CREATE SCHEMA "Other";
	CREATE TABLE "Other".lines (code text, number int, note varchar(20), PRIMARY KEY (number, code))`

const publishedDigest = `SELECT (SELECT count(*) || md5(string_agg(i::text, '' ORDER BY id)) FROM invoices i),
	(SELECT count(*) || md5(string_agg(e::text, '' ORDER BY invoice_id, amount)) FROM events e),
	(SELECT count(*) || md5(string_agg(l::text, '' ORDER BY number, code)) FROM "Other".lines l)`

// getConnectionString names every node.
func (f fixture) getConnectionString() string {
	var hosts []string
	for _, node := range f.Nodes() {
		hosts = append(hosts, node.PostgresAddress())
	}
	return "postgres://quorate@" + strings.Join(hosts, ",") + "/postgres?sslmode=disable&connect_timeout=5"
}

func queryText(ctx context.Context, connection *pgconn.PgConn, sql string) (string, error) {
	results, err := connection.Exec(ctx, sql).ReadAll()
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%s", results[len(results)-1].Rows), nil
}

func (f fixture) queryAnyNode(ctx context.Context, sql string) (string, error) {
	connection, err := pgconn.Connect(ctx, f.getConnectionString())
	if err != nil {
		return "", err
	}
	defer connection.Close(ctx)
	return queryText(ctx, connection, sql)
}

func (f fixture) startPublishedWrites() (stop func()) {
	ctx, cancel := context.WithCancel(f.ctx)
	var writers sync.WaitGroup
	for range 2 {
		writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				// The subscriber is compared with the tables, whatever has committed.
				_, _ = f.queryAnyNode(ctx, fmt.Sprintf(`UPDATE invoices SET net = net + 0.25, sent = now(), code = md5(random()::text), ratio = random() WHERE id %% 500 = %[1]d;
					INSERT INTO events VALUES (%[1]d, 1), (%[1]d, 1); DELETE FROM events WHERE invoice_id = %[2]d; UPDATE events SET amount = amount + 1 WHERE invoice_id = %[2]d + 1;
					INSERT INTO "Other".lines VALUES ('é', %[1]d, NULL) ON CONFLICT (number, code) DO UPDATE SET code = md5(random()::text), note = 'moved'`, rand.IntN(500), rand.IntN(500)))
			}
		})
	}
	return func() { cancel(); writers.Wait() }
}

func TestPostgresSubscriberStaysEqualThroughLeaderWipes(t *testing.T) {
	subscriber := differential.ConnectToNewDatabase(t, differential.GetReferenceURL(t))
	f := startEmptyFixture(t, localcluster.Options{NodeCount: 3, ServeArguments: []string{"--insecure"}})
	runOnSubscriber := func(sql string) string {
		t.Helper()
		text, err := queryText(context.Background(), subscriber, sql)
		require.NoError(t, err)
		return text
	}
	runOnPublisher := func(sql string) string {
		t.Helper()
		text, err := f.queryAnyNode(f.ctx, sql)
		require.NoError(t, err)
		return text
	}
	waitForEquality := func() {
		t.Helper()
		require.WaitUntil(t, clustertest.Timeout, "the subscriber equals the publisher", func() bool {
			return runOnSubscriber(publishedDigest) == runOnPublisher(publishedDigest) &&
				runOnSubscriber("SELECT count(*) FROM pg_subscription_rel WHERE srsubstate <> 'r'") == "[[0]]"
		})
	}
	runOnSubscriber(publishedSchema)
	runOnPublisher(publishedSchema + `; INSERT INTO invoices SELECT n, n / 3.0, 'c' || n, '{open,NULL}', now(), decode(repeat('00ff', n % 3 * 2000), 'hex'),
		'{"a": [1.50]}', 0.1, n % 2 = 0, '1 month 2 seconds' FROM generate_series(1, 1000) n; CREATE PUBLICATION everything FOR ALL TABLES`)
	stopWrites := f.startPublishedWrites()
	defer stopWrites()
	runOnSubscriber("CREATE SUBSCRIPTION warehouse CONNECTION '" + f.getConnectionString() + "' PUBLICATION everything")
	t.Cleanup(func() {
		for _, sql := range []string{"ALTER SUBSCRIPTION warehouse DISABLE", "ALTER SUBSCRIPTION warehouse SET (slot_name = NONE)", "DROP SUBSCRIPTION warehouse"} {
			_, _ = queryText(context.Background(), subscriber, sql) // The test drops the subscription unless it fails.
		}
	})
	require.WaitUntil(t, clustertest.Timeout, "the tables are copied during writes", func() bool {
		return runOnSubscriber("SELECT count(*) FROM pg_subscription_rel WHERE srsubstate = 'r'") == "[[3]]"
	})
	for range 2 {
		leader, err := f.FindLeader(f.ctx)
		require.NoError(t, err)
		f.wipeNode(leader)
	}
	f.wipeNode(f.Nodes()[0])
	stopWrites()
	waitForEquality()

	runOnSubscriber("ALTER SUBSCRIPTION warehouse SET (binary = true)")
	runOnSubscriber("ALTER TABLE invoices ADD added date")
	runOnPublisher(`ALTER TABLE invoices ADD added date; UPDATE invoices SET added = current_date, code = 'swapped' WHERE id = 1;
		UPDATE invoices SET code = 'old' || id WHERE id IN (2, 3); TRUNCATE events; INSERT INTO events VALUES (NULL, 2)`)
	runOnPublisher(`UPDATE invoices SET code = NULL WHERE id = 2; UPDATE invoices SET code = 'old2' WHERE id = 3; UPDATE invoices SET code = 'old3' WHERE id = 2`)
	waitForEquality()
	if errorCount := runOnSubscriber("SELECT confl_update_missing + confl_delete_missing + confl_insert_exists + confl_update_exists FROM pg_stat_subscription_stats WHERE subname = 'warehouse'"); errorCount != "[[0]]" {
		t.Errorf("conflicts = %s", errorCount)
	}
	if slots := runOnPublisher("SELECT slot_name, plugin, confirmed_flush_lsn <= pg_current_wal_lsn() FROM pg_replication_slots"); slots != "[[warehouse pgoutput t]]" {
		t.Errorf("slots = %s", slots)
	}
	runOnSubscriber("DROP SUBSCRIPTION warehouse")
	if count := runOnPublisher("SELECT count(*) FROM pg_replication_slots"); count != "[[0]]" {
		t.Errorf("slots after DROP SUBSCRIPTION = %s", count)
	}
}

func TestPgRecvlogicalReceivesOnlyPublishedChangesOnce(t *testing.T) {
	prefix := os.Getenv("QUORATE_POSTGRES_PREFIX")
	if prefix == "" {
		clustertest.SkipOrFail(t, "set QUORATE_POSTGRES_PREFIX")
	}
	f := startEmptyFixture(t, localcluster.Options{NodeCount: 1})
	runTool := func(name string, arguments ...string) (string, error) {
		output, err := exec.CommandContext(f.ctx, filepath.Join(prefix, "bin", name), append([]string{"--dbname", f.getConnectionString()}, arguments...)...).CombinedOutput()
		return string(output), err
	}
	receiveAfter := func(sql string) string {
		t.Helper()
		_, writeError := f.runPostgres("postgres", sql)
		end, readError := f.runPostgres("postgres", "SELECT pg_current_wal_lsn()")
		output, err := runTool("pg_recvlogical", "--slot=tool", "--start", "--no-loop", "--file=-", "--endpos="+strings.Trim(end, "[]"), "-o", "proto_version=1", "-o", "publication_names=inserts")
		require.NoError(t, errors.Join(writeError, readError, err))
		return output
	}
	f.expectPostgresResults("postgres", [][2]string{
		{"CREATE TABLE notes (id int PRIMARY KEY, body text); CREATE TABLE secrets (body text); CREATE PUBLICATION inserts FOR TABLE notes WITH (publish = 'insert')", "[]"},
		{"CREATE PUBLICATION inserts", "42710"},
		{"CREATE PUBLICATION filtered FOR TABLE notes WHERE (id > 0)", "0A000"},
		{"SELECT * FROM pg_publication_tables", "[[inserts public notes {id,body} ]]"},
	})
	if output, err := runTool("pg_recvlogical", "--slot=tool", "--create-slot", "--plugin=wal2json"); err == nil || !strings.Contains(output, "pgoutput") {
		t.Fatalf("output for another plugin = %s", output)
	}
	if output, err := runTool("pg_recvlogical", "--slot=tool", "--create-slot", "--plugin=pgoutput"); err != nil {
		t.Fatal(output)
	}
	output := receiveAfter("INSERT INTO notes VALUES (1, 'first note'); INSERT INTO secrets VALUES ('unpublished')")
	if !strings.Contains(output, "first note") || strings.Contains(output, "unpublished") {
		t.Errorf("first output = %q", output)
	}
	output = receiveAfter("UPDATE notes SET body = 'updated note'; INSERT INTO notes VALUES (2, 'second note')")
	if !strings.Contains(output, "second note") || strings.Contains(output, "first note") || strings.Contains(output, "updated note") {
		t.Errorf("second output = %q", output)
	}
	if output, _ = runTool("pg_dump", "--schema-only"); !strings.Contains(output, "ALTER PUBLICATION inserts ADD TABLE ONLY public.notes") {
		t.Errorf("dump = %s", output)
	}
	if output, err := runTool("pg_recvlogical", "--slot=tool", "--drop-slot"); err != nil {
		t.Fatal(output)
	}
}
