package lower_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// joinNumbered formats each number below count.
func joinNumbered(format string, count int, separator string) string {
	texts := make([]string, count)
	for number := range texts {
		texts[number] = fmt.Sprintf(format, number)
	}
	return strings.Join(texts, separator)
}

// nestRepeatedly applies format to its own result.
func nestRepeatedly(format, innermost string, depth int) string {
	for range depth {
		innermost = fmt.Sprintf(format, innermost)
	}
	return innermost
}

func TestLongListsExceedNoLimitOfSQLite(t *testing.T) {
	database := createDatabase(t)
	for _, test := range []struct{ name, sql, expected string }{
		{"IN", "SELECT count(*) FROM a WHERE id IN (" + joinNumbered("%d", 40_000, ", ") + ")", "2000"},
		{"array", "SELECT cardinality(ARRAY[" + joinNumbered("%d", 5000, ", ") + "])", "5000"},
		{"VALUES", "SELECT count(t) FROM (VALUES " + joinNumbered("(%[1]d, '%[1]d'::varchar(9), now())", 5000, ", ") + ") v (n, t)", "5000"},
		{"OR", "SELECT count(*) FROM a WHERE " + joinNumbered("id = %d", 1500, " OR "), "1499"},
		{"UNION ALL", "SELECT count(*) FROM (" + joinNumbered("SELECT %d", 900, " UNION ALL ") + ") s", "900"},
	} {
		if actual, err := database.Run(test.sql); actual != test.expected || err != nil {
			t.Errorf("%s: result %q, error %v, expected %q", test.name, actual, err, test.expected)
		}
	}
}

func TestStatementsThatExpandExponentiallyAreRefused(t *testing.T) {
	database := createDatabase(t)
	doublingTables := "WITH c0 AS NOT MATERIALIZED (SELECT id FROM a)"
	for number := range 40 {
		doublingTables += fmt.Sprintf(", c%d AS NOT MATERIALIZED (SELECT id FROM c%[2]d UNION ALL SELECT id FROM c%[2]d)", number+1, number)
	}
	for _, test := range []struct {
		sql      string
		expected sqlstate.Code
	}{
		{"SELECT " + nestRepeatedly("(%s BETWEEN 0 AND 1)::integer", "k", 40) + " FROM a", sqlstate.StatementTooComplex},
		{"SELECT " + nestRepeatedly("(%s, 1) NOT IN (SELECT true, 1)", "true", 22), sqlstate.StatementTooComplex},
		{"SELECT " + nestRepeatedly("(SELECT %s FROM a ORDER BY 1 LIMIT 1)", "id", 22), sqlstate.StatementTooComplex},
		{"SELECT " + nestRepeatedly("(WITH RECURSIVE w (x) AS (SELECT 1 UNION SELECT DISTINCT ON (x) %s FROM w) TABLE w)", "1", 22), sqlstate.StatementTooComplex},
		{"SELECT " + nestRepeatedly("(date '2000-01-01' + (%s) IS DISTINCT FROM now())::integer", "k", 15) + " FROM a", sqlstate.StatementTooComplex},
		{doublingTables + " SELECT count(*) FROM b JOIN c40 ON c40.id = b.k", sqlstate.FeatureNotSupported},
	} {
		_, err := database.Run(test.sql)
		if failure, isFailure := errors.AsType[*query.Error](err); !isFailure || failure.Code != test.expected {
			t.Errorf("%.60s: error %v, expected SQLSTATE %s", test.sql, err, test.expected)
		}
	}
}
