package differential

import (
	"flag"
	"fmt"
	"strings"
	"sync"
	"testing"

	"quorate/internal/harness/differential"
	"quorate/internal/harness/require"
)

var (
	firstSeed  = flag.Uint64("seed", 1, "the first seed of the generated statements")
	seedCount  = flag.Uint64("seeds", 20, "the number of seeds")
	showsSkips = flag.Bool("skips", false, "log each statement that is refused, or whose error depends on the order of evaluation")
)

const statementsPerSeed = 150

// tally counts the statements by their verdict.
type tally struct {
	mutex  sync.Mutex
	counts map[string]int
}

func (t *tally) add(verdict string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.counts[verdict]++
}

const verdictEqualReport = "equal in the report executor too"

const verdictEqual, verdictEqualError, verdictRefused, verdictOrder, verdictDifferent = "equal", "equal error", "refused", "order of evaluation", "different"

// judge tolerates a data exception on one side, because SQL does not define which subexpressions are evaluated for which rows.
func judge(expected, actual differential.Outcome) string {
	switch {
	case expected.Equals(actual) && expected.Code != "":
		return verdictEqualError
	case expected.Equals(actual):
		return verdictEqual
	case actual.Code == "0A000":
		return verdictRefused
	}
	for _, pair := range [...][2]string{{expected.Code, actual.Code}, {actual.Code, expected.Code}} {
		if strings.HasPrefix(pair[0], "22") && (pair[1] == "" || strings.HasPrefix(pair[1], "2")) {
			return verdictOrder
		}
	}
	return verdictDifferent
}

func TestGeneratedStatements(t *testing.T) {
	url, total := startServer(t), &tally{counts: map[string]int{}}
	t.Run("seed", func(t *testing.T) {
		for seed := *firstSeed; seed < *firstSeed+require.ScaleSeedCount(*seedCount); seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				protocol := []differential.Protocol{differential.Simple, differential.Extended}[seed%2]
				runSeed(t, differential.NewPair(t, url, protocol), differential.NewGenerator(seed), total)
			})
		}
	})
	t.Logf("verdicts: %v", total.counts)
	// These limits keep the tolerated verdicts from hiding a fault, and the generator from testing only errors.
	for verdict, maxPercent := range map[string]int{verdictRefused: 3, verdictOrder: 1, verdictEqualError: 10} {
		if total.counts[verdict]*100 > maxPercent*total.counts[verdictEqual] {
			t.Errorf("%d statements have the verdict %q, which exceeds %d%% of the equal ones", total.counts[verdict], verdict, maxPercent)
		}
	}
}

func runSeed(t *testing.T, pair *differential.Pair, generator *differential.Generator, total *tally) {
	// With this optimization, PostgreSQL 18.6 ignores some conditions of HAVING over a ROLLUP.
	require.NoError(t, pair.Reference.Exec(t.Context(), "SET enable_self_join_elimination = off").Close())
	setup := strings.Join(generator.GenerateSetup(), ";\n") + ";\n"
	if pair.RunScript(t, "setup", setup); t.Failed() {
		return
	}
	history := setup
	defer func() {
		if t.Failed() {
			t.Logf("the setup and the writes:\n%s", history)
		}
	}()
	for index := range statementsPerSeed {
		statement, changedTable := generator.GenerateStatement()
		isInTransaction := changedTable != "" && index%2 == 0
		if isInTransaction {
			pair.RunScript(t, "begin", "BEGIN")
		}
		expected, actual := pair.Run(t, statement)
		verdict := judge(expected, actual)
		total.add(verdict)
		if report := fmt.Sprintf("statement %d: %s: %s\n%s", index, verdict, statement.SQL, differential.DescribeDifference(expected, actual)); verdict == verdictDifferent {
			t.Error(report)
		} else if *showsSkips && verdict != verdictEqual {
			t.Log(report)
		}
		if changedTable == "" && verdict == verdictEqual && requireEqualReport(t, pair, statement, expected) {
			total.add(verdictEqualReport)
		}
		if isInTransaction {
			pair.RunScript(t, "end", map[bool]string{true: "COMMIT", false: "ROLLBACK"}[verdict == verdictEqual])
		}
		if changedTable == "" || expected.Code != "" && actual.Code != "" {
			continue
		}
		if verdict != verdictEqual && !isInTransaction {
			return // The tables may differ now.
		}
		if verdict == verdictEqual {
			history += statement.SQL + ";\n"
		}
		if expected, actual := pair.Run(t, &differential.Statement{SQL: "TABLE " + changedTable}); !expected.Equals(actual) {
			t.Fatalf("statement %d leaves other rows: %s\n%s", index, statement.SQL, differential.DescribeDifference(expected, actual))
		}
	}
}
