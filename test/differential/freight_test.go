package differential

import (
	"flag"
	"strconv"
	"testing"

	"quorate/internal/harness/differential"
	"quorate/internal/harness/querygen"
)

var (
	firstFreightSeed = flag.Uint64("freight-seed", 1, "the first seed of the tests with querygen.FreightGenerator")
	freightSeedCount = flag.Uint64("freight-seeds", 2, "the number of their seeds")
)

// forEachFreightSeed calls test in parallel, with the tables of each seed on both servers.
func forEachFreightSeed(t *testing.T, test func(*testing.T, *differential.Pair, *querygen.FreightGenerator)) {
	url := startServer(t)
	for seed := *firstFreightSeed; seed < *firstFreightSeed+*freightSeedCount; seed++ {
		t.Run("seed"+strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			pair, generator := differential.NewPair(t, url, differential.Simple), querygen.NewFreightGenerator(seed)
			for _, sql := range generator.DrawSchema() {
				requireEqualSuccess(t, pair, &differential.Statement{SQL: sql})
			}
			test(t, pair, generator)
		})
	}
}

func requireEqualSuccess(t *testing.T, pair *differential.Pair, statement *differential.Statement) {
	t.Helper()
	if expected, actual := pair.Run(t, statement); expected.Code != "" || !expected.Equals(actual) {
		t.Fatalf("%s\n%s", statement.SQL, differential.DescribeDifference(expected, actual))
	}
}

// The values of these statements select among the candidates of package joinplan.
func TestGeneratedLookups(t *testing.T) {
	forEachFreightSeed(t, func(t *testing.T, pair *differential.Pair, generator *querygen.FreightGenerator) {
		for range 150 {
			sql, isWrite := generator.DrawLookup()
			statements := []string{sql}
			if isWrite {
				statements = []string{"BEGIN", sql, "ROLLBACK"}
			}
			for _, sql := range statements {
				requireEqualSuccess(t, pair, &differential.Statement{SQL: sql, IsUnordered: isWrite})
			}
		}
	})
}
