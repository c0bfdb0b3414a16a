package pgwire

import (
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
