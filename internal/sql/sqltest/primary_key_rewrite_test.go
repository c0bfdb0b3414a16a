package sqltest

import (
	"testing"
	"time"

	"quorate/api"
	"quorate/internal/query"
)

func TestAddedPrimaryKeyIsBuiltOnlineUnlessTheRowsForbidIt(t *testing.T) {
	const alterSQL, digestSQL = "ALTER TABLE t ADD PRIMARY KEY (id)", "SELECT md5(string_agg(t::text, ';' ORDER BY id, note)) FROM t"
	for _, test := range []struct {
		before, during, expectedCode string
		isOnline, restarts           bool
	}{
		{isOnline: true},
		{isOnline: true, restarts: true},
		{during: "UPDATE t SET note = 'changed' WHERE id = 7919"},
		{before: "INSERT INTO t VALUES ('duplicate', 7919)", expectedCode: "23505"},
		{before: "INSERT INTO t VALUES ('null', NULL)", expectedCode: "23502"},
	} {
		node := newResumingNode(t, time.Hour)
		database := node.CreateDatabase("d", "CREATE TABLE t (note text, gone int, id bigint)",
			"INSERT INTO t SELECT repeat('x', CASE n % 500 WHEN 0 THEN n ELSE 9 END), 1, n * 7919 % 10007 FROM generate_series(1, 5000) AS n", "ALTER TABLE t DROP gone, ADD added int DEFAULT 5")
		if test.before != "" {
			database.MustRun(test.before)
		}
		expected := database.MustRun(digestSQL)
		node.runAtPhase("catching up", func(api.Job) {
			if test.during != "" {
				database.MustRun(test.during)
				expected = database.MustRun(digestSQL)
			} else if test.restarts {
				node.restartWriter()
			}
		})
		_, err := database.Run(alterSQL)
		if test.restarts {
			_, err = database.Run(alterSQL)
		}
		if failure := query.ConvertError(err); (failure == nil) != (test.expectedCode == "") || failure != nil && string(failure.Code) != test.expectedCode {
			t.Errorf("%+v: error %v", test, err)
		}
		if isOnline := node.countPhase(fallbackPhase) == 0; isOnline != test.isOnline || test.restarts && node.countPhase("building") != 1 {
			t.Errorf("%+v: the phases are %v", test, node.phaseCounts)
		}
		requireEqual(t, database.MustRun(digestSQL), expected)
		requireEqual(t, node.queryInteger(countHiddenSQL), 0)
		node.requireIntegrity()
	}
}
