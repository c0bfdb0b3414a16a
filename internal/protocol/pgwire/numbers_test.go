package pgwire

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/protocol/pgwire/datatype"
)

func TestNumberScriptMatchesPostgreSQL(t *testing.T) { compareScript(t, "testdata/numbers.sql") }

func TestFloat4ComparisonsUseIndexes(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	client := connectClient(t, url)
	executeSQL(t, client, "CREATE TABLE t (r FLOAT4 UNIQUE, d DOUBLE PRECISION UNIQUE, c CHAR(3) UNIQUE)")
	for _, condition := range []string{"r = '0.1'", "r > 0.1", "0.1 > r", "r BETWEEN 1 AND 2.5", "r IN (0.1, 0.2)", "d = 0.1::float4", "c = 'a '", "c IN ('a ', 'b')"} {
		if steps := runGenerated(t, client, "EXPLAIN QUERY PLAN SELECT * FROM t WHERE "+condition, nil).text; !strings.Contains(steps, "SEARCH") {
			t.Errorf("%s: plan %s, expected an index search", condition, steps)
		}
	}
}

func TestExistingRealColumnKeepsDoublePrecision(t *testing.T) {
	node := newTestNode(t)
	executeUntranslated(t, node, "CREATE TABLE t (r REAL, f FLOAT4); CREATE VIEW v AS SELECT CAST(r AS REAL) AS r, f FROM t")
	_, url := startServer(t, node, Options{})
	client := connectClient(t, url)
	const expected = 1712345678.123
	_, err := client.Exec(t.Context(), "INSERT INTO t VALUES ($1, $1)", expected)
	require.NoError(t, err)
	var actual float64
	require.NoError(t, client.QueryRow(t.Context(), "SELECT r FROM v WHERE f = CAST($1 AS REAL) AND '[1712345678.123]' ->> '$[0]' = CAST($1 AS REAL)", expected).Scan(&actual))
	if actual != expected {
		t.Errorf("value = %v, expected %v", actual, expected)
	}
}

// JDBC's setFloat declares the parameter as float4, and sends it in either format.
func TestFloat4ParameterHasSinglePrecision(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	client := connectClient(t, url)
	executeSQL(t, client, "CREATE TABLE t (r FLOAT4); INSERT INTO t VALUES (0.1)")
	for format, parameter := range [][]byte{[]byte("0.1"), {0x3d, 0xcc, 0xcc, 0xcd}} {
		result := client.PgConn().ExecParams(t.Context(), "SELECT concat(r = $1, ' ', r * $1, ' ', $1 * 1) FROM t",
			[][]byte{parameter}, []uint32{uint32(datatype.Float4)}, []int16{int16(format)}, nil).Read()
		require.NoError(t, result.Err)
		if actual, expected := string(result.Rows[0][0]), "t 0.010000001 0.10000000149011612"; actual != expected {
			t.Errorf("format %d: result %q, expected %q", format, actual, expected)
		}
	}
}

func TestFloat4DigitsMatchPostgreSQL(t *testing.T) {
	require.LongRun(t)
	_, url := startServer(t, newTestNode(t), Options{})
	random := rand.New(rand.NewPCG(1, 0))
	var rows []string
	for range 5000 {
		const infinityBits = 0x7f800000
		rows = append(rows, fmt.Sprintf("('%.9g')", math.Float32frombits(random.Uint32N(infinityBits))))
	}
	sql := "SELECT column1::float4, column1::float4::float8 FROM (VALUES " + strings.Join(rows, ", ") + ") AS v"
	actual, expected := runGenerated(t, connectClient(t, url), sql, nil), runGenerated(t, connectClient(t, createPostgreSQLSchema(t)), sql, nil)
	if actual.text != expected.text {
		t.Error(formatDifference(actual, expected))
	}
}
