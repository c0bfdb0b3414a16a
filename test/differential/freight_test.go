package differential

import (
	"flag"
	"strconv"
	"strings"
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
				requireEqualSuccess(t, pair, &differential.Statement{SQL: sql}, false)
			}
			pair.SetExecutor(t, "never")
			test(t, pair, generator)
		})
	}
}

// requireEqualSuccess also runs statement in the report executor if isQuery is set.
func requireEqualSuccess(t *testing.T, pair *differential.Pair, statement *differential.Statement, isQuery bool) {
	t.Helper()
	if expected, actual := pair.Run(t, statement); expected.Code != "" || !expected.Equals(actual) {
		t.Fatalf("%s\n%s", statement.SQL, differential.DescribeDifference(expected, actual))
	} else if isQuery {
		requireEqualReport(t, pair, statement, expected)
	}
}

// requireEqualReport returns false if the report executor leaves statement to SQLite.
func requireEqualReport(t *testing.T, pair *differential.Pair, statement *differential.Statement, expected differential.Outcome) bool {
	t.Helper()
	actual, isSupported := pair.RunReport(t, statement)
	if isSupported && !expected.Equals(actual) {
		t.Fatalf("in the report executor: %s\n%s", statement.SQL, differential.DescribeDifference(expected, actual))
	} else if !isSupported && *showsSkips {
		t.Logf("left to SQLite: %s: %s", actual.Message, statement.SQL)
	}
	return isSupported
}

// The values of these statements select among the candidates of package joinplan.
func TestGeneratedLookups(t *testing.T) {
	forEachFreightSeed(t, func(t *testing.T, pair *differential.Pair, generator *querygen.FreightGenerator) {
		for range 100 {
			sql, isWrite := generator.DrawLookup()
			statements := []string{sql}
			if isWrite {
				statements = []string{"BEGIN", sql, "ROLLBACK"}
			}
			for _, sql := range statements {
				requireEqualSuccess(t, pair, &differential.Statement{SQL: sql, IsUnordered: isWrite}, !isWrite)
			}
		}
	})
}

func TestGeneratedReports(t *testing.T) {
	const drawCount = 100
	forEachFreightSeed(t, func(t *testing.T, pair *differential.Pair, generator *querygen.FreightGenerator) {
		reportCount := 0
		for range drawCount {
			statement := &differential.Statement{SQL: generator.DrawReport(), IsUnordered: true, IgnoresModifiers: true}
			expected, actual := pair.Run(t, statement)
			// Each expression that can fail is evaluated for all rows. Only which of two failures comes first is undefined.
			isFailure := strings.HasPrefix(expected.Code, "22") && strings.HasPrefix(actual.Code, "22")
			if !isFailure && (expected.Code != "" || !expected.Equals(actual)) {
				t.Fatalf("%s\n%s", statement.SQL, differential.DescribeDifference(expected, actual))
			}
			if requireEqualReport(t, pair, statement, expected) {
				reportCount++
			}
		}
		if reportCount < drawCount/2 {
			t.Errorf("the report executor has finished %d of %d queries, expected half", reportCount, drawCount)
		}
	})
}
