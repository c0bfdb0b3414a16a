package differential

import (
	"flag"
	"strconv"
	"strings"
	"testing"

	"quorate/internal/harness/differential"
	"quorate/internal/harness/querygen"
	"quorate/internal/harness/require"
)

var (
	firstRelationalSeed = flag.Uint64("relational-seed", 1, "the first seed of TestGeneratedRelationalStatements")
	relationalSeedCount = flag.Uint64("relational-seeds", 3, "the number of its seeds")
)

func TestGeneratedRelationalStatements(t *testing.T) {
	const drawCount = 150
	url := startServer(t)
	for seed := *firstRelationalSeed; seed < *firstRelationalSeed+*relationalSeedCount; seed++ {
		t.Run("seed"+strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			pair, generator := differential.NewPair(t, url, differential.Simple), querygen.New(seed)
			statements := generator.DrawSchema()
			for range drawCount {
				statements = append(statements, generator.DrawStatements()...)
			}
			// With this optimization, PostgreSQL 18.6 ignores some conditions of HAVING over a ROLLUP.
			require.NoError(t, pair.Reference.Exec(t.Context(), "SET enable_self_join_elimination = off").Close())
			for _, sql := range statements {
				statement := &differential.Statement{SQL: sql, IsUnordered: true}
				if seed%2 == 0 {
					statement.SQL, statement.Parameters = querygen.ExtractParameters(sql)
				}
				expected, actual := pair.Run(t, statement)
				// PostgreSQL cannot plan a FULL JOIN whose condition it has simplified, and 18.6 applies the WITH TIES of a
				// query to the index search for its min or max.
				if strings.HasPrefix(expected.Message, "FULL JOIN is only supported") || expected.Code == "21000" && strings.Contains(sql, "WITH TIES") {
					if !strings.HasPrefix(sql, "SELECT") {
						return // Only Quorate has changed its rows.
					}
				} else if expected.Code != "" || !expected.Equals(actual) {
					t.Fatalf("%s\n%s", sql, differential.DescribeDifference(expected, actual))
				} else if strings.HasPrefix(sql, "SELECT") {
					requireEqualReport(t, pair, statement, expected)
				}
			}
		})
	}
}
