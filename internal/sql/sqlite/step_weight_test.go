package sqlite

import (
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/sql/query"
)

func prepareStatement(t *testing.T, sql string) *Statement {
	conn, _ := openTestConn(t)
	statement, err := conn.Prepare(sql)
	require.NoError(t, err)
	return statement
}

// measureWork binds text to every parameter of statement and returns the work of one execution.
func measureWork(t *testing.T, statement *Statement, text string) int64 {
	statement.conn.SetLimits(NoLimits)
	value := query.NewTextBytes([]byte(text))
	for index := range statement.GetParameterNames() {
		require.NoError(t, statement.Bind(index, &value))
	}
	require.NoError(t, statement.Execute())
	return statement.conn.Work()
}

func TestStepsCostMoreWhileAValueIsLarge(t *testing.T) {
	const valueBytes, minStepCount = 1 << 18, 3 * 1000
	for _, test := range []struct {
		expression, character string
		bytesPerWork          int64
	}{
		{"value + ?1", "0", numericBytesPerWork},
		{"CAST(iif(value, ?1, '') AS REAL)", " ", numericBytesPerWork},
		{"value + (SELECT hex(zeroblob(length(?1) / 2)))", "x", numericBytesPerWork},
		{"iif(value, ?1, '') = ?2", "x", heldBytesPerWork},
	} {
		measureRows := func(rowCount string) int64 {
			statement := prepareStatement(t, "SELECT count("+test.expression+") FROM generate_series(1, "+rowCount+")")
			return measureWork(t, statement, strings.Repeat(test.character, valueBytes))
		}
		if actual, expected := measureRows("1001")-measureRows("1"), minStepCount*valueBytes/test.bytesPerWork; actual < expected {
			t.Errorf("%s: work of 1000 rows = %d, expected at least %d", test.expression, actual, expected)
		}
	}
}

func TestIteratedDocumentAddsNoStepWeight(t *testing.T) {
	const elementCount = 500_000
	document := `{"items":[` + strings.Repeat("123,", elementCount-1) + "123]}"
	statement := prepareStatement(t, "SELECT sum(value) FROM json_each(?1 -> 'items')")
	if work := measureWork(t, statement, document); work > 10*elementCount {
		t.Fatalf("work = %d, expected at most 10 for each of %d elements", work, elementCount)
	}
}

func TestStepWeightIsIndependentOfEarlierExecutions(t *testing.T) {
	// Only a large parameter reaches the register of the subquery.
	statement := prepareStatement(t, `SELECT count(CASE WHEN octet_length(?1) > value THEN (SELECT ?1) END),
		count(iif(value % 7, '', printf('%.*c', 8000 + value, '0'))) FROM generate_series(1, 301)`)
	measureWork(t, statement, "") // The first execution also reads the database header.
	expected := measureWork(t, statement, "")
	for range 5 {
		measureWork(t, statement, strings.Repeat("x", 1<<20))
		if actual := measureWork(t, statement, ""); actual != expected {
			t.Fatalf("work = %d, expected %d", actual, expected)
		}
	}
}

func TestInternalStructuresAddNoStepWeight(t *testing.T) {
	const maxWork = 100_000 + 4_000_000/allocatedBytesPerWork // The second term allocates the filter.
	conn, _ := openTestConn(t)
	require.NoError(t, conn.Execute(`CREATE TABLE fact (k); CREATE TABLE dimension (id INTEGER PRIMARY KEY, a);
		INSERT INTO fact SELECT value FROM generate_series(1, 2000); INSERT INTO dimension SELECT k, k FROM fact; ANALYZE;
		UPDATE sqlite_stat1 SET stat = iif(tbl = 'fact', '90000000', '4000000'); ANALYZE sqlite_schema;
		CREATE TABLE pair (a, b); CREATE INDEX by_a ON pair (a); CREATE INDEX by_b ON pair (b); INSERT INTO pair SELECT 1, 2 FROM fact;
		CREATE TABLE large AS SELECT zeroblob(4000000) AS body`))
	for name, sql := range map[string]string{
		"Bloom filter": "SELECT count(*) FROM fact CROSS JOIN dimension ON id = k WHERE a > 5",
		"row set":      "SELECT count(*) FROM pair WHERE a = 1 OR b = 2",
		"unread blob":  "SELECT sum(length(body)) FROM large CROSS JOIN fact",
	} {
		statement, err := conn.Prepare(sql)
		require.NoError(t, err)
		// SQLite leaves the length of a new register uninitialized.
		for register, end := statement.locateRegisters(); register < end; register += registerBytes {
			copy(conn.memory.slice(register+lengthOffset, 4), "\xff\xff\xff\x7f")
		}
		if work := measureWork(t, statement, ""); work > maxWork {
			t.Errorf("%s: work = %d, expected at most %d", name, work, maxWork)
		}
	}
}
