package scan

import (
	"strings"
	"testing"
)

func TestNormalizedStatementHoldsNoData(t *testing.T) {
	for sql, expected := range map[string]string{
		`SELECT  "t"."a"::text, f(x) FROM t /* secret */ WHERE b=$1 -- secret`:    `SELECT "t"."a"::text, f(x) FROM t WHERE b = ?`,
		`SELECT $tag$ secret $tag$, E'it\'s secret', U&'secret', a['secret'], 42`: `SELECT ?, ?, ?, a[?], ?`,
		`INSERT INTO t VALUES (1, 'secret', 3), (4, $$secret$$, 6)`:               `INSERT INTO t VALUES (?, ...)`,
		"SELECT '" + strings.Repeat("secret ", 2000) + "'":                        `SELECT ?...`,
	} {
		if actual := string(AppendNormalized(nil, sql)); actual != expected {
			t.Errorf("AppendNormalized(%.80q) = %q, expected %q", sql, actual, expected)
		}
	}
}
