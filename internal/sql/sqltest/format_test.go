package sqltest

import (
	"fmt"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

func requireEqual[T comparable](t testing.TB, actual, expected T) {
	if actual != expected {
		t.Helper()
		t.Fatalf("actual:   %.600v\nexpected: %.600v", fmt.Sprint(actual), fmt.Sprint(expected))
	}
}

func requireContains(t testing.TB, actual any, expected string) {
	if text := fmt.Sprint(actual); !strings.Contains(text, expected) {
		t.Helper()
		t.Fatalf("%.600q does not contain %q", text, expected)
	}
}

func newRequest(atomic bool, statements ...string) *query.Request {
	request := &query.Request{Atomic: atomic}
	for _, sql := range statements {
		request.Statements = append(request.Statements, query.Statement{SQL: sql})
	}
	return request
}

// formatResult separates statements by " | ", rows by "; " and values by ",".
func formatResult(t testing.TB, records []byte, err error) string {
	if err != nil {
		return "refused: " + err.Error()
	}
	var collector query.Collector
	require.NoError(t, query.Replay(records, &collector))
	return formatResults(collector.Results)
}

func formatResults(results []query.Result) string {
	var statements []string
	for _, result := range results {
		var rows []string
		for _, row := range result.Rows {
			var values []string
			for _, value := range row {
				values = append(values, formatValue(value))
			}
			rows = append(rows, strings.Join(values, ","))
		}
		if result.Error != nil {
			rows = append(rows, "error: "+result.Error.Message)
		} else if result.Columns == nil {
			rows = append(rows, fmt.Sprintf("changed %d, id %d", result.RowsAffected, result.LastInsertID))
		}
		statements = append(statements, strings.Join(rows, "; "))
	}
	return strings.Join(statements, " | ")
}

func formatValue(value query.Value) string {
	switch value.Kind() {
	case query.KindInteger:
		return fmt.Sprint(value.Integer())
	case query.KindReal:
		return fmt.Sprint(value.Real())
	case query.KindText:
		return string(value.Bytes())
	case query.KindBlob:
		return fmt.Sprintf("x'%x'", value.Bytes())
	default:
		return "NULL"
	}
}

// withEndlessSeries prefixes sql with the table series(n), which has no last row.
func withEndlessSeries(sql string) string {
	return "WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series) " + sql
}
