package sqltest

import (
	"fmt"
	"testing"
	"time"

	"quorate/internal/harness/require"
)

func TestRetentionOfAPostgresTableFollowsItsColumn(t *testing.T) {
	const timeSQL = "'2025-03-09 12:00'::timestamp - n * interval '1 day'"
	for columnType, test := range map[string]struct{ value, options string }{
		"timestamptz": {timeSQL, ""},
		"timestamp":   {timeSQL, ""},
		"date":        {timeSQL, ""},
		"bigint":      {"extract(epoch FROM " + timeSQL + ") * 1000", ", retention_unit = milliseconds"},
		"int":         {"extract(epoch FROM " + timeSQL + ")", ", retention_unit = seconds"},
	} {
		node := newExpiringNode(t)
		d := node.CreateDatabase("shop", "CREATE ROLE keeper", "CREATE SCHEMA logs AUTHORIZATION keeper",
			`CREATE TABLE logs."Event" (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), "Time" `+columnType+`)`, `CREATE INDEX ON logs."Event" ("Time")`,
			`ALTER TABLE logs."Event" OWNER TO keeper`,
			`INSERT INTO logs."Event" ("Time") SELECT `+test.value+` FROM generate_series(1, 300) n UNION ALL SELECT NULL`,
			`ALTER TABLE logs."Event" SET (retention_column = "Time", retention_period = '100 days'`+test.options+`)`)
		waitForCount := func(expected string) {
			require.WaitUntil(t, time.Minute, columnType+": "+expected+" rows", func() bool { return d.MustRun(`SELECT count(*) FROM logs."Event"`) == expected })
		}
		waitForCount("101")
		d.MustRun(`ALTER TABLE logs."Event" RENAME "Time" TO created_at`)
		requireContains(t, d.MustRun(`SELECT reloptions FROM pg_class WHERE relname = 'Event'`), "retention_column=created_at")
		node.offset.Store(int64(50 * 24 * time.Hour))
		waitForCount("51")
		d.MustRun(`ALTER TABLE logs."Event" DROP created_at`)
		requireEqual(t, d.MustRun(`SELECT reloptions FROM pg_class WHERE relname = 'Event'`), "")
	}
}

func TestInvalidRetentionOfAPostgresTableIsRefused(t *testing.T) {
	d := newTestNode(t).CreateDatabase("shop", "CREATE TABLE kept (a timestamptz) WITH (retention_column = a, retention_period = '1 year')")
	const createSQL = "CREATE TABLE t (a timestamptz, n bigint, s text) WITH "
	for sql, expected := range map[string]string{
		createSQL + "(retention_column = a)":                                                       "needs both",
		createSQL + "(retention_period = '1 day')":                                                 "needs both",
		createSQL + "(retention_column = b, retention_period = '1 day')":                           "does not exist",
		createSQL + "(retention_column = a, retention_period = 90)":                                "needs a unit",
		createSQL + "(retention_column = a, retention_period = '-1 day')":                          "not negative",
		createSQL + "(retention_column = a, retention_period = 'soon')":                            "invalid input syntax",
		createSQL + "(retention_column = n, retention_period = '1 day')":                           "needs retention_unit",
		createSQL + "(retention_column = s, retention_period = '1 day')":                           "must be a timestamp",
		createSQL + "(retention_column = a, retention_period = '1 day', retention_unit = seconds)": "only to an integer",
		"CREATE INDEX ON kept (a) WITH (retention_column = a, retention_period = '1 day')":         "not a permanent table",
		"ALTER TABLE kept ALTER a TYPE text":                                                       "must be a timestamp",
		"ALTER TABLE kept RESET (retention_column)":                                                "needs both",
	} {
		_, err := d.Run(sql)
		requireContains(t, fmt.Sprint(err), expected)
	}
}
