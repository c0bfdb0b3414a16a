package pgwire

import (
	"strings"
	"testing"
)

func TestStoredTimestampConversionDependsOnClientTimeZone(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	utcClient := connectClient(t, url)
	executeSQL(t, utcClient, `CREATE TABLE t (at TIMESTAMPTZ, plain TIMESTAMP);
		CREATE VIEW local_times AS SELECT at::timestamp FROM t;
		CREATE VIEW instants AS SELECT plain::timestamptz FROM t;
		CREATE VIEW overdue AS SELECT plain FROM t WHERE plain < now();
		CREATE VIEW recent AS SELECT at FROM t WHERE at >= '2026-03-01';
		CREATE VIEW nested AS SELECT count(*) FROM overdue;
		CREATE VIEW independent AS SELECT at::timestamptz, plain::timestamp FROM t WHERE at < now() AND at >= '2026-03-01 00:00+01';
		CREATE TABLE checked (at TIMESTAMPTZ, plain TIMESTAMP CHECK (at::timestamp > '2026-03-01'));
		CREATE TABLE stamped (id INTEGER);
		CREATE TRIGGER stamp AFTER INSERT ON stamped BEGIN INSERT INTO t (plain) VALUES (now()); END;
		CREATE TABLE logged (at TIMESTAMPTZ CHECK (at >= '2026-03-01 00:00+01'));
		CREATE TRIGGER log AFTER INSERT ON logged BEGIN INSERT INTO t (at) VALUES (now()), (NEW.at), (now() + INTERVAL '1 hour'); END`)
	client := connectClient(t, url+jdbcParameters)
	for _, sql := range []string{
		"SELECT * FROM local_times", "SELECT * FROM instants", "SELECT * FROM overdue", "SELECT * FROM nested",
		"INSERT INTO checked VALUES (NULL, NULL)", "INSERT INTO stamped VALUES (1)",
	} {
		executeSQL(t, utcClient, sql)
		if _, err := client.Exec(t.Context(), sql); err == nil || !strings.Contains(err.Error(), "Europe/Berlin") {
			t.Errorf("%s: error = %v, expected a refusal that names the time zone", sql, err)
		}
	}
	// As in PostgreSQL, a literal has the time zone of the session that created the definition.
	for _, sql := range []string{"SELECT * FROM recent", "SELECT * FROM independent", "INSERT INTO logged VALUES (NULL)"} {
		if _, err := client.Exec(t.Context(), sql); err != nil {
			t.Errorf("%s: error = %v, expected success", sql, err)
		}
	}
}

func TestLikeIgnoresCaseWithNocaseCollation(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	client := connectClient(t, url)
	executeSQL(t, client, `CREATE TABLE t (email TEXT COLLATE NOCASE, name TEXT);
		CREATE VIEW v AS SELECT * FROM t;
		INSERT INTO t VALUES ('A_b', 'A_b'), ('a_b', 'a_b'), ('axb', 'axb')`)
	for source, expectedCount := range map[string]int{
		`t WHERE email LIKE 'a\_%'`:                          2,
		`v WHERE email LIKE 'a%'`:                            3,
		`(SELECT * FROM t) s WHERE email NOT LIKE 'a%'`:      0,
		`t WHERE name COLLATE NOCASE LIKE 'a!_%' ESCAPE '!'`: 2,
		`t WHERE name LIKE 'a%' COLLATE NOCASE`:              3,
		`t WHERE email COLLATE BINARY LIKE 'a%'`:             2,
		`t WHERE name LIKE 'a%'`:                             2,
	} {
		var rowCount int
		if err := client.QueryRow(t.Context(), "SELECT count(*) FROM "+source).Scan(&rowCount); err != nil || rowCount != expectedCount {
			t.Errorf("%s: row count = %d, error = %v, expected %d", source, rowCount, err, expectedCount)
		}
	}
}

func TestDefinitionOfRelease030DependsOnClientTimeZone(t *testing.T) {
	const now = "rtrim(rtrim(strftime('%Y-%m-%d %H:%M:%f', 'now'), '0'), '.')"
	node := newTestNode(t)
	_, url := startServer(t, node, Options{})
	client := connectClient(t, url+jdbcParameters)
	formatView := func(columnType, result string) string {
		return "CREATE VIEW v AS /* quorate column types 1: canonical " + columnType + " */ SELECT " + result + " AS `a` FROM t"
	}
	formatTrigger := func(assignment string) string {
		return "CREATE TRIGGER g AFTER INSERT ON t BEGIN UPDATE t SET " + assignment + "; END"
	}
	for definition, dependsOnZone := range map[string]bool{
		formatView("timestamp", "pg_to_timestamptz(at)"):                                     true,
		formatView("timestamp", now):                                                         true,
		formatView("timestamp", "pg_timestamp_add(at, '01:00:00')"):                          true,
		formatView("date", "pg_to_date("+now+")"):                                            true,
		formatView("date", "pg_to_date(pg_timestamp_add(at, '01:00:00'))"):                   true,
		formatView("boolean", "plain < "+now):                                                true,
		formatView("boolean", "at < pg_date_add(d, 30)"):                                     true,
		formatView("boolean", "pg_to_timestamptz(at) > '2026-03-01 00:00:00'"):               true,
		formatView("timestamptz", "pg_to_timestamptz(s)"):                                    true,
		formatView("timestamptz", "pg_timestamp_trunc('day', "+now+")"):                      true,
		formatTrigger("plain = " + now):                                                      true,
		formatTrigger("at = pg_to_timestamptz(new.plain)"):                                   true,
		"ALTER TABLE t ADD e TIMESTAMPTZ DEFAULT (pg_timestamp_add(" + now + ", '30 days'))": true,
		formatView("boolean", "at < pg_timestamp_add("+now+", '01:00:00')"):                  false,
		formatView("text", "strftime('%Y', pg_to_timestamptz(at))"):                          false,
		formatView("date", "pg_to_date(pg_to_timestamptz(plain))"):                           false,
		formatView("timestamp", "pg_timestamp_trunc('day', plain)"):                          false,
		formatTrigger("at = " + now):                                                         false,
		formatTrigger("at = pg_store(pg_to_timestamptz(new.at), 'timestamptz(3)')"):          false,
		"ALTER TABLE t ADD e TIMESTAMPTZ DEFAULT (" + now + ")":                              false,
	} {
		executeUntranslated(t, node, "DROP VIEW IF EXISTS v; DROP TABLE IF EXISTS t; CREATE TABLE t (at TIMESTAMPTZ, plain TIMESTAMP, d DATE, s TEXT); "+definition)
		sql := "INSERT INTO t (s) VALUES (NULL)"
		if strings.HasPrefix(definition, "CREATE VIEW") {
			sql = "SELECT * FROM v"
		}
		if actual := runGenerated(t, client, sql, nil); (actual.failure != nil) != dependsOnZone || dependsOnZone && !strings.Contains(actual.text, "Europe/Berlin") {
			t.Errorf("%s: result %q, expected a refusal that names the time zone: %t", definition, actual.text, dependsOnZone)
		}
	}
}

func TestColumnsOfSQLiteDoNotShadowOuterColumnsInJSONEach(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	const sql = "SELECT id FROM (SELECT 70 id) s WHERE EXISTS (SELECT 1 FROM json_each($1) WHERE key = id::text)"
	if actual := runGenerated(t, connectClient(t, url), sql, [][]byte{[]byte(`{"70": 1}`)}); !strings.HasPrefix(actual.text, "SELECT 1") {
		t.Errorf("result %q, expected one row", actual.text)
	}
}
