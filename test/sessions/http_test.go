package sessions

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestHTTPRequestsInAPostgresDatabase(t *testing.T) {
	t.Parallel()
	_, _, followers := startPostgresDatabase(t)
	for _, test := range []struct{ parameters, body, expected string }{
		{"&timezone=Asia/Tokyo", `[["SELECT $1::numeric(5, 2), '2026-03-01 00:00Z'::timestamptz, 0.1::real, 'NaN'::float8, true, 't'::regclass", "2.5"]]`,
			`"values":[["2.50","2026-03-01 09:00:00+09",0.1,"NaN",true,"t"]]`},
		{"", `["INSERT INTO t VALUES (1); SELECT sum(n) FROM t"]`, `{"results":[{"columns":["sum"],"types":["bigint"],"values":[[1]]}]}`},
		{"", `["INSERT INTO t VALUES (2); SELECT 1 / 0; SELECT 1"]`, `division by zero`},
		{"&split", `["SELECT sum(n) FROM t; SELECT 7 AS n"]`, `"values":[[1]]},{"columns":["n"]`},
		{"", `["SET search_path = other"]`, `needs a session`},
		{"", `["SELECT set_config('search_path', 'other', false)", "DELETE FROM t"]`, `needs a session`},
		{"", `["DELETE FROM t; SELECT 1", "SELECT 2"]`, `must be the only one`},
		{"&timezone=Mars", `["SELECT 1"]`, `time zone is not recognized`},
		{"_missing", `["SELECT 1"]`, `does not exist`},
	} {
		response, err := http.Post(followers[0].URL()+"/db/request?database="+postgresDatabase+test.parameters, "application/json", strings.NewReader(test.body))
		require.NoError(t, err)
		actual, err := io.ReadAll(response.Body)
		if response.Body.Close(); err != nil || !strings.Contains(string(actual), test.expected) {
			t.Errorf("%s: response %s, expected it to contain %s", test.body, actual, test.expected)
		}
	}

	shell := connectShell(t, followers[0], postgresDatabase)
	value, err := shell.run(clustertest.NewContext(t), "/* a /* nested; */ comment */ SELECT length($x$a;'b$x$) + (ARRAY[1])[1] + sum(n) FROM t")
	if actual := fmt.Sprint(value, err); actual != "6<nil>" {
		t.Errorf("the shell printed %s, expected 6", actual)
	}
}
