package sqltest

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

var (
	mergeSeedCount = flag.Uint64("merge-seeds", 4, "number of generated databases on which long writes run beside short ones")
	firstMergeSeed = flag.Uint64("first-merge-seed", 0, "seed of the first of those databases")
)

// These templates have the notation of generator_test.go, and results that depend on no order of the rows.
var (
	mergeDependentTemplates = []string{
		"CREATE INDEX $t_a ON $t ({n|body|g DESC, n|n + k}){| WHERE n > 20}",
		"CREATE UNIQUE INDEX $t_b ON $t ({k * 2|body, k|g COLLATE NOCASE, k DESC})",
		"CREATE TRIGGER $t_remove AFTER DELETE ON $t BEGIN INSERT INTO $t_log VALUES (old.k, old.n); END",
		"CREATE TRIGGER $t_count AFTER UPDATE OF n ON $t BEGIN INSERT INTO $t_total VALUES (new.k % 7, 1) ON CONFLICT DO UPDATE SET n = n + 1; END",
		"ALTER TABLE $t ADD COLUMN added {REAL DEFAULT 2|TEXT DEFAULT 'x'|INT}",
	}
	mergeChildTemplate = "CREATE TABLE $t_log (k INT, n INT)\nCREATE TABLE $t_total (k INT PRIMARY KEY, n INT)\n" +
		"CREATE TABLE $t_child (k INT PRIMARY KEY, n INT {|REFERENCES $t (k) ON UPDATE CASCADE ON DELETE CASCADE|REFERENCES $t (k) ON UPDATE SET NULL ON DELETE SET NULL}) " +
		"{|WITHOUT ROWID}\nCREATE INDEX $t_child_n ON $t_child (n)\nINSERT INTO $t_child SELECT k, k FROM $t WHERE k % 5 = 0"
	mergeShortTemplates = slices.Concat(slices.Repeat(shortTemplates[:4], 2), []string{
		"INSERT INTO $t (k, g, n, body) SELECT k, $g, #100, $body FROM (SELECT 4000 + #9000 AS k) WHERE true ON CONFLICT DO NOTHING",
		"UPDATE $t SET body = replace(body, '{.|-}', '{.|-}') WHERE k = #50 * 37",
		"UPDATE $t SET n = #100 WHERE k = #2000",
		"DELETE FROM $t WHERE k - #20 * 100 BETWEEN 0 AND 60 AND k BETWEEN 0 AND 2100",
		"REPLACE INTO $t_child SELECT #2000, k FROM $t WHERE k = #2000",
		"DELETE FROM $t_child WHERE k = #400 * 5",
		"REPLACE INTO other VALUES (#50, zeroblob(#20000))", "DELETE FROM other WHERE k = #50",
	})
	mergeLongTemplates = slices.Concat(batchableTemplates, batchableTemplates, []string{
		fillTemplate, fillTemplate,
		"UPDATE $t SET body = replace(body, '{.|-}', '{.|-}')",
		"UPDATE $t SET g = $g WHERE k % 2 = #2",
		"DELETE FROM $t WHERE k IN (SELECT k FROM $t WHERE k > #1000 ORDER BY k LIMIT 300)",
		"INSERT INTO $t_log SELECT k, n FROM $t WHERE k < #1500\nDELETE FROM $t WHERE k < 500",
		"REPLACE INTO $t_child SELECT k, k FROM $t WHERE k % 3 = #3 AND k < 1500",
		"UPDATE $t SET n = (SELECT count(*) FROM $s_child WHERE $s_child.n = $t.k) WHERE k < 1000",
	})
)

func (g generator) drawMergeSchema() (statements []string) {
	for _, table := range generatedTables {
		drawn := g.drawTable(table)
		create := drawn[slices.IndexFunc(drawn, func(sql string) bool { return strings.HasPrefix(sql, "CREATE TABLE") })]
		statements = slices.Concat(statements, []string{create}, g.expandTemplate(table, fillTemplate+"\n"+mergeChildTemplate))
		for _, template := range mergeDependentTemplates {
			if g.IntN(3) == 0 {
				statements = append(statements, g.expandTemplate(table, template)...)
			}
		}
	}
	return append(statements, "CREATE TABLE other (k INTEGER PRIMARY KEY, body)")
}

type mergedWrite struct {
	statements, results []string
	index               uint64
}

func TestLongWritesBesideWritesToTheirTablesEqualPlainSQLite(t *testing.T) {
	require.LongRun(t)
	for seed := *firstMergeSeed; seed < *firstMergeSeed+*mergeSeedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			setup := strings.Join(generator{rand.New(rand.NewPCG(seed, 0))}.drawMergeSchema(), ";\n")
			run := startComparison(t, executionMode{usesJobs: true}, openPlainDatabase(t, 0, setup).readFile())
			t.Log(setup)
			run.node.Jobs.MaxDirectPageCount = [...]int{1, 24, 1 << 20}[seed%3]
			run.node.Jobs.MinCachedTreePageCount = int(1 - seed/2%2)
			for _, write := range runMergedWrites(run.node, seed) {
				run.compareTransaction(write.statements, write.results, false)
			}
			run.node.requireIntegrity()
			requireEqual(t, run.node.querySQL("PRAGMA foreign_key_check"), "")
			for _, table := range generatedTables {
				for _, sql := range []string{"* FROM $t ORDER BY k", "* FROM $t_child ORDER BY k", "* FROM $t_log ORDER BY k, n", "* FROM $t_total ORDER BY k"} {
					run.compareQuery(run.node.testNode, "SELECT "+strings.ReplaceAll(sql, "$t", table))
				}
			}
			t.Log(run.node.phaseCounts)
		})
	}
}

// runMergedWrites returns the writes that have taken effect, in that order. Odd seeds also restart the writer.
func runMergedWrites(node *jobNode, seed uint64) (history []mergedWrite) {
	const longClientCount, longWriteCount = 2, 8
	var mutex sync.Mutex
	execute := func(source generator, templates []string) {
		request := newRequest(true, source.drawStatements(drawElement(source, generatedTables...), templates)...)
		executed, err := node.Jobs.Execute(node.t.Context(), new(newCommand(request)))
		if seed%2 == 1 && query.GetClass(err) == query.ClassUnavailable {
			return
		}
		write, collector := mergedWrite{index: executed.Index}, query.Collector{}
		if err = cmp.Or(err, query.Replay(executed.Records, &collector)); err != nil {
			node.t.Errorf("%s: %v", request.Statements[0].SQL, err)
		}
		for index, result := range collector.Results {
			sql := request.Statements[index].SQL
			write.statements, write.results = append(write.statements, sql), append(write.results, formatRows(sql, result))
		}
		mutex.Lock()
		defer mutex.Unlock()
		if len(write.statements) > 0 {
			history = append(history, write)
		}
	}
	var longClients, shortClient sync.WaitGroup
	var isFinished atomic.Bool
	for client := range uint64(longClientCount) {
		longClients.Go(func() {
			for source, count := (generator{rand.New(rand.NewPCG(seed, 1+client))}), 0; count < longWriteCount; count++ {
				execute(source, mergeLongTemplates)
			}
		})
	}
	shortClient.Go(func() {
		for source := (generator{rand.New(rand.NewPCG(seed, 1+longClientCount))}); !isFinished.Load(); {
			if execute(source, mergeShortTemplates); seed%2 == 1 && source.IntN(100) == 0 {
				node.restartWriter()
			}
			time.Sleep(time.Duration(source.IntN(500)) * time.Microsecond)
		}
	})
	longClients.Wait()
	isFinished.Store(true)
	shortClient.Wait()
	slices.SortFunc(history, func(left, right mergedWrite) int { return cmp.Compare(left.index, right.index) })
	return history
}
