package sqlite

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"quorate/internal/platform/memory"
	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

func TestPostgresDispatchers(t *testing.T) {
	conn, _ := openTestConn(t)
	const numbers = "(SELECT 1 AS n UNION ALL SELECT 2 UNION ALL SELECT 2 UNION ALL SELECT 3)"
	concatenate, only := fmt.Sprint(builtin.ConcatenateRows.OID), fmt.Sprint(builtin.OnlyRow.OID)
	for sql, expected := range map[string]string{
		"SELECT pg_call(177, 40, 2), pg_call(177, NULL, 2)": "42|null",
		"SELECT pg_call(177, 2147483647, 1)":                "22003",
		"SELECT pg_call(16383)":                             "42883",
		"SELECT rowid, c0, c1, c2, c3, c4, c5 FROM quorate_rows(pg_pack(-7, 1.5, 'a' || 'b', x'6364', NULL))": "1|-7|1.5|ab|cd|null|null",
		"SELECT c0 FROM quorate_wide_rows(NULL)":                                                                                               "",
		"SELECT pg_aggregate(" + only + ", n) FROM " + numbers:                                                                                 "21000",
		"SELECT pg_aggregate(" + only + ", n) FROM " + numbers + " WHERE n = 3":                                                                "3",
		"SELECT pg_aggregate(" + only + ", n) FROM " + numbers + " WHERE n = 4":                                                                "null",
		"SELECT pg_aggregate_distinct(" + concatenate + ", 'v' || n, 25 ORDER BY n DESC) FROM " + numbers:                                      "v3v2v1",
		"SELECT pg_aggregate_moving(" + concatenate + ", 'v' || n) OVER (ORDER BY n ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING) FROM " + numbers: "v2v2|v2v3|v3|null",
		"SELECT c0 FROM quorate_rows((SELECT pg_aggregate(" + concatenate + ", pg_pack(n)) FROM " + numbers + "))":                             "1|2|2|3",
		"SELECT c0 FROM quorate_set(pg_pack(16383))":                                                                                           "42883",
	} {
		var values []string
		err := conn.ForEachRow(sql, func(row []query.Value) error {
			for _, value := range row {
				values = append(values, [...]string{"null", fmt.Sprint(value.Integer()), fmt.Sprint(value.Real()), string(value.Bytes()), string(value.Bytes())}[value.Kind()])
			}
			return nil
		})
		if queryError, found := errors.AsType[*query.Error](err); found {
			values = []string{string(queryError.Code)}
		}
		if actual := strings.Join(values, "|"); actual != expected {
			t.Errorf("%s = %q with error %v, expected %q", sql, actual, err, expected)
		}
	}
	state := &conn.functions.postgres
	if len(state.aggregations.freeHandles) != len(state.aggregations.objects) || len(state.cursors.freeHandles) != len(state.cursors.objects) {
		t.Error("an aggregation or a cursor outlived its statement")
	}
}

// openConnWithBudget returns a new connection that can use extraBytes more memory.
func openConnWithBudget(t *testing.T, extraBytes int64) *Conn {
	conn, _ := openTestConn(t)
	budget := memory.NewBudget(int64(len(conn.memory.bytes)) + extraBytes)
	budget.Acquire(int64(len(conn.memory.bytes)))
	conn.memory.budget.Release(int64(len(conn.memory.bytes)))
	conn.memory.budget = budget
	return conn
}

// runWithinBudget reports whether sql reached the memory limit. In either case, conn must stay usable and hold no reservation.
func runWithinBudget(t *testing.T, conn *Conn, sql string) (exceedsBudget bool) {
	t.Helper()
	err := conn.ForEachRow(sql, func([]query.Value) error { return nil })
	if err != nil && query.GetClass(err) != query.ClassLimit {
		t.Errorf("%.100s: error %v, expected none or that of the memory limit", sql, err)
	}
	if extraBytes := conn.memory.budget.UsedBytes() - int64(len(conn.memory.bytes)); extraBytes != 0 || conn.IsBroken() {
		t.Errorf("%.100s with a budget of %d bytes leaves %d bytes reserved; connection is broken: %t", sql, conn.memory.budget.LimitBytes(), extraBytes, conn.IsBroken())
	}
	return err != nil
}

const thousandRows = " FROM (WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 1000) SELECT n FROM s)"

func formatCall(name, arguments string) string {
	return fmt.Sprintf("pg_call(%d, %s)", builtin.FindFunctions(name)[0].OID, arguments)
}

// formatConcatenations selects count aggregates, which each grow by rowBytes for a row.
func formatConcatenations(count, rowBytes int) string {
	var aggregates []string
	for number := range count {
		aggregates = append(aggregates, fmt.Sprintf("length(pg_aggregate(%d, %s))", builtin.ConcatenateRows.OID, formatCall("repeat", fmt.Sprintf("'%d', %d", number, rowBytes))))
	}
	return "SELECT " + strings.Join(aggregates, ", ") + thousandRows
}

func TestFunctionsAreChargedToTheMemoryBudget(t *testing.T) {
	array := formatCall("string_to_array", formatCall("repeat", "'x', 500000")+", NULL")
	for sql, expected := range map[string]bool{
		"SELECT length(" + formatCall("repeat", "'x', 1000000 + n") + ")" + thousandRows + " WHERE n < 50": false,
		"SELECT length(" + formatCall("repeat", "'x', 10000000") + ")":                                     true,
		formatConcatenations(1, 1000):                        false,
		formatConcatenations(10, 1000):                       true,
		"SELECT length(" + array + ")":                       false,
		"SELECT " + formatCall("array_sort", array+", 1009"): true,
	} {
		if actual := runWithinBudget(t, openConnWithBudget(t, 32<<20), sql); actual != expected {
			t.Errorf("%.100s exceeds the budget: %t, expected %t", sql, actual, expected)
		}
	}
}

// Each budget makes another allocation fail: a reservation, an argument, or the copy of a result.
func TestFailureAtAnyMemoryLimitReleasesAllReservations(t *testing.T) {
	text := formatCall("repeat", "'x', 200000")
	for _, sql := range []string{
		formatConcatenations(3, 100),
		"SELECT length(" + text + ")",
		"SELECT length(c0), length(c1) FROM quorate_rows(pg_pack(" + text + ", zeroblob(100000)))",
		fmt.Sprintf("SELECT length(pg_aggregate_moving(%d, zeroblob(50000)) OVER (ORDER BY n ROWS 2 PRECEDING))%s WHERE n < 6", builtin.ConcatenateRows.OID, thousandRows),
	} {
		extraBytes := int64(256 << 10)
		for ; !t.Failed() && runWithinBudget(t, openConnWithBudget(t, extraBytes), sql); extraBytes += 128 << 10 {
		}
		if extraBytes == 256<<10 {
			t.Errorf("%.100s did not reach the smallest budget", sql)
		}
	}
}

// The text of these short values has 131 MB. A failure must come from the budget, before the limit on the size of a value.
func TestFormatsAreChargedWhileTheyGrow(t *testing.T) {
	parse := func(text string, target *types.Type) string {
		return builtin.CastThroughText.FormatCall([]string{"'" + text + "'", fmt.Sprint(target.OID)}, []*types.Type{types.Text, types.ObjectID})
	}
	format := func(value string, source *types.Type) string {
		return builtin.CastThroughText.FormatCall([]string{value, fmt.Sprint(types.Text.OID)}, []*types.Type{source, types.ObjectID})
	}
	numbers := strings.Repeat("1e131071,", 1100) + "1"
	document := parse("["+numbers+"]", types.JSONB)
	for _, sql := range []string{format(parse("{"+numbers+"}", types.Numeric.Array), types.Numeric.Array), format(document, types.JSONB), formatCall("jsonb_pretty", document)} {
		conn := openConnWithBudget(t, 8<<20)
		if !runWithinBudget(t, conn, "SELECT "+sql) || !conn.HasExhaustedMemory() {
			t.Errorf("%.40s did not fail at the memory limit", sql)
		}
	}
}
