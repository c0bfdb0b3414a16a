package pgwire

import (
	"strings"
	"testing"

	"quorate/internal/harness/require"
)

func TestDeepNestingIsRefusedWithItsCause(t *testing.T) {
	nestQuery := func(prefix, suffix string, depth int) string {
		return "SELECT " + strings.Repeat(prefix, depth) + `"id"` + strings.Repeat(suffix, depth)
	}
	require.NoError(t, runSteps(t, `
		pg: CREATE TABLE t (id INTEGER PRIMARY KEY)
		raw: CREATE TABLE u (id); INSERT INTO u VALUES (5); INSERT INTO t VALUES (5)
		libsql: `+nestQuery("(", ")", 2000)+` FROM u => 5
		libsql: `+nestQuery("(", ")", 4000)+` FROM u => error: Recursion limit
		libsql: `+nestQuery("(", ")", 5000)+` FROM u; DELETE FROM u => error: Recursion limit
		pg: `+nestQuery("(", ")", 5000)+` FROM u; DELETE FROM u => error: 54001
		libsql: SELECT count(*) FROM u => 1
		libsql: `+nestQuery("greatest(", ",1)", 10)+` FROM t => 5
		libsql: `+nestQuery("greatest(", ",1)", 40)+` FROM t => error: nested too deeply
		pg: `+nestQuery("least(", ",1)", 40)+` FROM t => error: nested too deeply`))
}
