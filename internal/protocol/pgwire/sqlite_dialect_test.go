package pgwire

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

// On a typed table without a marker, translating a query of libSQL or HTTP must not
// change what its names, joins and sort keys mean in SQLite.
func TestGeneratedScopesKeepSQLiteMeaning(t *testing.T) {
	require.LongRun(t)
	node := newTestNode(t)
	f := protocolFixture{T: t, node: node, send: startOtherProtocols(t, node)["HTTP"]}
	equalCount, refusedCount := 0, 0
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		g := scopeGenerator{&generator{Rand: rand.New(rand.NewPCG(seed, 0))}}
		f.executeUntranslated(strings.ReplaceAll(g.generateSchema(), " INTEGER);", " INTEGER DEFAULT (pg_bigint_add(0, 0)));"))
		f.expectResult("error: division by zero", "SELECT count(*) / 0 FROM p")
		for range scopedStatementsPerSeed / 5 {
			var collector query.Collector
			sql := g.generateRead()
			require.NoError(t, node.leader.Query(t.Context(), &query.Request{Statements: []query.Statement{{SQL: sql}, {SQL: sql, EnforcesTypes: true}}}, &collector))
			switch expected, actual := collector.Results[0], collector.Results[1]; {
			case expected.Error != nil:
			case actual.Error != nil && strings.Contains(sql, "WITH"): // SQLite does not check a common table that is unused.
				refusedCount++
			case actual.Error == nil && reflect.DeepEqual(actual.Rows, expected.Rows):
				equalCount++
			default:
				t.Errorf("seed %d: %s\nrows %v, error %v, expected %v", seed, sql, actual.Rows, actual.Error, expected.Rows)
			}
		}
	}
	t.Logf("%d equal, %d refused only after translation", equalCount, refusedCount)
	if refusedCount >= equalCount {
		t.Error("at least half of the valid statements were refused")
	}
}

// compareAliasQuery returns an error if the translation of sql changes its rows.
func compareAliasQuery(t *testing.T, sql string) error {
	node := newTestNode(t)
	executeUntranslated(t, node, `CREATE TABLE p (b INTEGER DEFAULT (pg_bigint_add(0, 0))); CREATE TABLE r (c INTEGER DEFAULT (pg_bigint_add(0, 0)));
		INSERT INTO p VALUES (1), (3); INSERT INTO r VALUES (1), (2)`)
	var collector query.Collector
	require.NoError(t, node.leader.Query(t.Context(), &query.Request{Statements: []query.Statement{{SQL: sql}, {SQL: sql, EnforcesTypes: true}}}, &collector))
	if expected, actual := collector.Results[0], collector.Results[1]; actual.Error != nil || !reflect.DeepEqual(actual.Rows, expected.Rows) {
		return fmt.Errorf("%s: rows %v, error %w, expected %v", sql, actual.Rows, actual.Error, expected.Rows)
	}
	return nil
}

func TestJoinConditionResolvesResultColumnsAsSQLiteDoes(t *testing.T) {
	for _, sql := range []string{
		"SELECT b FROM p WHERE 2 IN (SELECT y.c AS b FROM r JOIN r y ON r.c = b) ORDER BY b",
		"SELECT b FROM p WHERE 2 IN (SELECT y.c AS b FROM r LEFT JOIN r y ON r.c = (SELECT b)) ORDER BY b",
		"SELECT b FROM p WHERE 2 IN (SELECT y.c AS d FROM r JOIN r y ON r.c = b) ORDER BY b",
		"SELECT b FROM p WHERE 2 IN (SELECT z.c AS b FROM r z JOIN (r JOIN r y ON r.c = b) ON r.c = z.c) ORDER BY b",
		"SELECT b FROM p WHERE 2 IN (SELECT y.c AS b FROM (r JOIN r y ON r.c = b)) ORDER BY b",
		"SELECT b FROM p WHERE 2 IN (SELECT z.c AS b FROM (r JOIN r y ON r.c = b) JOIN r z ON z.c = r.c) ORDER BY b",
		"SELECT s.value AS c FROM generate_series(1, c) s, r ORDER BY 1",
		"SELECT r.c + 1 AS b FROM p JOIN r ON r.c = b ORDER BY 1",
		"SELECT r.c + 1 AS d FROM p JOIN r ON p.b = d ORDER BY 1",
	} {
		require.NoError(t, compareAliasQuery(t, sql))
	}
}

func TestKnownBugTableFunctionArgumentIgnoresResultColumns(t *testing.T) {
	require.KnownBug(t, "translation14-2", compareAliasQuery(t, "SELECT b FROM p WHERE 2 IN (SELECT r.c AS b FROM r, generate_series(2, b)) ORDER BY b"))
}
