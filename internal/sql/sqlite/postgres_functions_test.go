package sqlite

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"quorate/internal/platform/memory"
	"quorate/internal/postgres/builtin"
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

func TestFunctionsAreChargedToTheMemoryBudget(t *testing.T) {
	conn, _ := openTestConn(t)
	budget := memory.NewBudget(int64(len(conn.memory.bytes)) + 32<<20)
	budget.Acquire(int64(len(conn.memory.bytes)))
	conn.memory.budget.Release(int64(len(conn.memory.bytes)))
	conn.memory.budget = budget
	repeat, split := builtin.FindFunctions("repeat")[0].OID, builtin.FindFunctions("string_to_array")[0].OID
	sortArray := builtin.FindFunctions("array_sort")[0].OID
	const rows = " FROM (WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 1000) SELECT n FROM s)"
	aggregate := func(number int) string {
		return fmt.Sprintf("length(pg_aggregate(%d, pg_call(%d, '%d', 1000)))", builtin.ConcatenateRows.OID, repeat, number)
	}
	var aggregates []string
	for number := range 10 {
		aggregates = append(aggregates, aggregate(number))
	}
	for sql, exceedsBudget := range map[string]bool{
		fmt.Sprintf("SELECT length(pg_call(%d, 'x', 1000000 + n))", repeat) + rows + " WHERE n < 50":                   false,
		fmt.Sprintf("SELECT length(pg_call(%d, 'x', 10000000))", repeat):                                               true,
		"SELECT " + aggregate(1) + rows:                                                                                false,
		"SELECT " + strings.Join(aggregates, ", ") + rows:                                                              true,
		fmt.Sprintf("SELECT length(pg_call(%d, pg_call(%d, 'x', 500000), NULL))", split, repeat):                       false,
		fmt.Sprintf("SELECT pg_call(%d, pg_call(%d, pg_call(%d, 'x', 500000), NULL), 1009)", sortArray, split, repeat): true,
	} {
		conn.SetLimits(NoLimits)
		err := conn.ForEachRow(sql, func([]query.Value) error { return nil })
		if exceedsBudget != (err != nil) || exceedsBudget && query.GetClass(err) != query.ClassLimit {
			t.Errorf("%.100s: error %v, expected that of the memory limit: %t", sql, err, exceedsBudget)
		}
		if extraBytes := budget.UsedBytes() - int64(len(conn.memory.bytes)); extraBytes != 0 {
			t.Errorf("%.100s leaves %d bytes reserved", sql, extraBytes)
		}
	}
}
