package pgwire

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
)

// jdbcParameters are the startup parameters that JDBC sends from a JVM in Germany.
const jdbcParameters = "?DateStyle=ISO&TimeZone=Europe/Berlin"

func TestStatementThatDependsOnClientTimeZoneIsRefused(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	utcClient := connectClient(t, url+jdbcParameters+"&options=-c%20timezone%3DUTC")
	executeSQL(t, utcClient, `CREATE TABLE t (at TIMESTAMPTZ DEFAULT now(), plain TIMESTAMP, day DATE, note TEXT);
		CREATE TABLE stamped (id INTEGER, plain TIMESTAMP DEFAULT now());
		CREATE TABLE copied (at TIMESTAMPTZ);
		CREATE TRIGGER copy AFTER INSERT ON copied BEGIN INSERT INTO t (day) VALUES (NEW.at); END;
		CREATE VIEW months AS SELECT date_trunc('month', at) FROM t`)
	client := connectClient(t, url+jdbcParameters)
	for _, sql := range []string{
		"SELECT CURRENT_DATE", "SELECT at::date FROM t", "SELECT at::timestamp FROM t", "SELECT at::text FROM t",
		"SELECT date_trunc('month', at) FROM t", "SELECT extract(hour FROM at) FROM t", "SELECT at + INTERVAL '1 month' FROM t",
		"SELECT at - plain FROM t", "SELECT 1 FROM t WHERE day < now()", "SELECT 1 FROM t WHERE at < plain",
		"DELETE FROM t WHERE at < '2026-03-01'", "UPDATE t SET at = note::timestamptz", "INSERT INTO t (plain) VALUES (now())",
		"INSERT INTO stamped (id) VALUES (1)", "SELECT * FROM months", "INSERT INTO copied VALUES (now())", "INSERT INTO copied VALUES (NULL)",
	} {
		executeSQL(t, utcClient, sql)
		for _, prefix := range []string{"", "BEGIN; "} {
			if _, err := client.Exec(t.Context(), prefix+sql); err == nil || !strings.Contains(err.Error(), "Europe/Berlin") {
				t.Errorf("%s%s: error = %v, expected a refusal that names the time zone", prefix, sql, err)
			}
			executeSQL(t, client, "ROLLBACK")
		}
	}
	for _, sql := range []string{
		"INSERT INTO t (plain, day) VALUES ('2026-03-01 10:00', '2026-03-01')", "SELECT * FROM t WHERE at < '2026-03-01 00:00+01' ORDER BY at",
		"SELECT extract(epoch FROM at), now() - at, at + INTERVAL '24 hours' FROM t WHERE at < '2026-03-01T00:00Z'",
		"SELECT extract(hour FROM plain), date_trunc('day', plain), plain::date, day + INTERVAL '1 month' FROM t WHERE day < plain",
		"SET LOCAL TIME ZONE 'UTC'; SELECT CURRENT_DATE",
	} {
		executeSQL(t, client, sql)
	}
	const insertSQL = "INSERT INTO t (at) VALUES ($1)"
	executeSQL(t, client, insertSQL, pgx.QueryExecModeExec, "2026-03-01 10:00:00+00")
	requireCode(t, getStatementError(t, client, insertSQL, pgx.QueryExecModeExec, "2026-03-01 10:00:00"), "0A000")
	for _, resetSQL := range []string{"RESET timezone", "SET TIME ZONE LOCAL", "RESET ALL"} {
		executeSQL(t, client, "SET TIME ZONE 'UTC'; SELECT CURRENT_DATE; "+resetSQL)
		requireCode(t, getStatementError(t, client, "SELECT CURRENT_DATE"), "0A000")
	}
}

func TestStatementTimeoutSurvivesLaterChangeInSameRequest(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	const slowSQL = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 5000000) SELECT count(*) FROM n"
	for _, suffix := range []string{"SELECT 1", "BEGIN"} {
		sql := "SET statement_timeout = 20; " + slowSQL + "; RESET statement_timeout; " + suffix
		requireCode(t, getStatementError(t, connectClient(t, url), sql), "57014")
	}
}
