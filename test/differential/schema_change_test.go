package differential

import (
	"flag"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"quorate/internal/harness/differential"
	"quorate/internal/harness/require"
)

var schemaSeedCount = flag.Uint64("schema-seeds", 6, "the number of seeds of generated schema changes")

// TestGeneratedSchemaChanges requires that a statement succeeds on both servers or on neither, and leaves the same rows and
// definitions. It does not compare SQLSTATEs, because a random statement often has several faults.
func TestGeneratedSchemaChanges(t *testing.T) {
	url, seedCount := startServer(t), require.ScaleSeedCount(*schemaSeedCount)
	var validCount atomic.Uint64
	t.Cleanup(func() {
		if count := validCount.Load(); count < seedCount*statementsPerSeed/10 {
			t.Errorf("only %d statements of %d seeds were valid", count, seedCount)
		}
	})
	for seed := *firstSeed; seed < *firstSeed+seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			pair, history := differential.NewPair(t, url, differential.Simple), ""
			for _, sql := range differential.GenerateSchemaChanges(seed, statementsPerSeed) {
				statement := &differential.Statement{SQL: sql}
				actual, err := statement.Run(t.Context(), pair.Quorate, pair.Protocol)
				if require.NoError(t, err); actual.Code == "0A000" {
					continue
				}
				expected, err := statement.Run(t.Context(), pair.Reference, pair.Protocol)
				if require.NoError(t, err); expected.Code != "" && actual.Code != "" && !strings.HasPrefix(actual.Code, "XX") {
					continue
				}
				history += sql + ";\n"
				for index := 0; expected.Equals(actual) && index < len(differential.SchemaQueries); index++ {
					expected, actual = pair.Run(t, &differential.Statement{SQL: differential.SchemaQueries[index]})
				}
				if !expected.Equals(actual) {
					t.Fatalf("after %s\n%s\nthe statements:\n%s", sql, differential.DescribeDifference(expected, actual), history)
				}
			}
			validCount.Add(uint64(strings.Count(history, "\n")))
		})
	}
}
