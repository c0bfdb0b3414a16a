package sqltest

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/query"
)

var (
	generatedSeedCount = flag.Uint64("generated-seeds", 2, "number of generated databases that are compared with plain SQLite")
	firstGeneratedSeed = flag.Uint64("first-generated-seed", 0, "seed of the first of those databases")
)

const generatedStepCount = 20

// executionMode is one way of running the generated transactions.
type executionMode struct {
	usesJobs, isInteractive bool
	// isCold replaces every connection before each transaction, so that SQLite has no cached page or schema.
	isCold bool
}

func TestGeneratedWorkloadsEqualPlainSQLite(t *testing.T) {
	require.LongRun(t)
	for seed := *firstGeneratedSeed; seed < *firstGeneratedSeed+*generatedSeedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			source := generator{rand.New(rand.NewPCG(seed, 0))}
			file, steps := source.drawFile(t), make([]generatedStep, generatedStepCount)
			for index := range steps {
				steps[index] = source.drawStep()
			}
			for bits := range 8 {
				mode := executionMode{usesJobs: bits&1 != 0, isInteractive: bits&2 != 0, isCold: bits&4 != 0}
				t.Run(fmt.Sprintf("jobs=%t,interactive=%t,cold=%t", mode.usesJobs, mode.isInteractive, mode.isCold), func(t *testing.T) {
					t.Parallel() // A batched statement mostly sleeps, because each of its larger batches counts as long.
					run := startComparison(t, mode, file)
					for _, step := range steps {
						run.compareStep(step)
					}
					run.compareFinalState()
					t.Log(run.node.phaseCounts)
				})
			}
		})
	}
}

// comparison applies the same transactions to a node and to plain SQLite.
type comparison struct {
	executionMode
	t         *testing.T
	node      *jobNode
	reference *plainDatabase
}

func startComparison(t *testing.T, mode executionMode, file []byte) *comparison {
	c := &comparison{executionMode: mode, t: t, node: newUnopenedJobNode(), reference: openPlainFile(t, file)}
	require.NoError(t, c.reference.Exec("PRAGMA synchronous = OFF; PRAGMA journal_mode = MEMORY; PRAGMA cache_size = -32768; PRAGMA foreign_keys = ON; PRAGMA trusted_schema = ON"))
	c.node.testNode = openTestNodeWithCache(t, 16<<20, c.getOptions())
	require.NoError(t, c.node.restoreFrom(file, false))
	return c
}

func (c *comparison) getOptions() Options {
	options := c.node.getOptions()
	options.Writer.ShortPollCount = 1
	if !c.usesJobs {
		options.Writer.LongWriteThreshold = query.NoTimeout
	}
	return options
}

func (c *comparison) compareStep(step generatedStep) {
	if c.isCold {
		c.node.Close()
		c.node.Leader = OpenLeader(c.t, c.node.Store, c.getOptions())
	}
	var concurrentResults []string
	for _, phase := range step.concurrentPhases {
		c.node.runAtPhase(phase, func(api.Job) {
			c.node.removeHooks()
			concurrentResults = c.executeBesidePausedJob(phase, step.concurrentStatements)
		})
	}
	isInteractive := c.isInteractive && step.statements[0] != "VACUUM"
	var results []string
	var hasConflict bool
	if isInteractive {
		results, hasConflict = c.executeInteractively(step.statements)
	} else {
		request := newRequest(true, step.statements...)
		request.Batched = step.isBatchable && c.usesJobs
		results = c.executeRequest(c.t.Context(), request)
	}
	c.node.removeHooks()
	if concurrentResults != nil {
		c.compareTransaction(step.concurrentStatements, concurrentResults, false)
	}
	if !hasConflict {
		c.compareTransaction(step.statements, results, isInteractive)
	} else if concurrentResults == nil || slices.Equal(results, c.previewResults(step.statements)) {
		c.t.Fatalf("%q had a conflict, although the concurrent write %q changed none of its results", step.statements, concurrentResults)
	}
	c.compareQuery(c.node.testNode, step.query)
}

// executeBesidePausedJob returns nil if statements had no effect because they would wait for the paused job,
// which keeps its row locks and the staging space.
func (c *comparison) executeBesidePausedJob(phase string, statements []string) []string {
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	if phase == "staging" {
		c.node.runAtPhase("waiting for another job", func(api.Job) { cancel() })
		defer c.node.removeHooks()
	}
	request := newRequest(true, statements...)
	if c.isInteractive {
		request.Statements[0].LockTimeout = 100 * time.Millisecond
	}
	results := c.executeRequest(ctx, request)
	if ctx.Err() != nil || c.isInteractive && strings.Contains(results[0], lockFailure) {
		return nil
	}
	return results
}

func (c *comparison) executeRequest(ctx context.Context, request *query.Request) (results []string) {
	command := newCommand(request)
	executed, err := c.node.Jobs.Execute(ctx, &command)
	if err != nil {
		return []string{"refused: " + err.Error()}
	}
	var collector query.Collector
	require.NoError(c.t, query.Replay(executed.Records, &collector))
	for index, result := range collector.Results {
		results = append(results, formatRows(request.Statements[index].SQL, result))
	}
	return results
}

// previewResults returns what statements would give on the reference in an interactive transaction.
func (c *comparison) previewResults(statements []string) (results []string) {
	require.NoError(c.t, c.reference.Exec("BEGIN"))
	for _, sql := range statements {
		results = append(results, c.reference.runSQL(sql))
	}
	require.NoError(c.t, c.reference.Exec("ROLLBACK"))
	return results
}

func (c *comparison) executeInteractively(statements []string) (results []string, hasConflict bool) {
	transaction := c.node.beginTransaction()
	for _, sql := range statements {
		var collector query.Collector
		require.NoError(c.t, transaction.Run(c.t.Context(), &query.Statement{SQL: sql}, &collector))
		results = append(results, formatRows(sql, collector.Results[0]))
	}
	if err := transaction.commitToNode(); err != nil {
		c.t.Logf("commit of %q: %v", statements, err)
		requireEqual(c.t, query.GetClass(err), query.ClassConflict)
		return results, true
	}
	return results, false
}

// compareTransaction runs statements on the reference. Only an interactive transaction survives a failed statement.
func (c *comparison) compareTransaction(statements, actual []string, isInteractive bool) {
	var expected []string
	endSQL := "COMMIT"
	if statements[0] == "VACUUM" {
		endSQL = ""
	} else {
		require.NoError(c.t, c.reference.Exec("BEGIN"))
	}
	for _, sql := range statements {
		result := c.reference.runSQL(sql)
		c.t.Logf("%s; -- %s", sql, result)
		expected = append(expected, result)
		if strings.HasPrefix(result, "error: ") && !isInteractive {
			endSQL = "ROLLBACK"
			break
		}
	}
	c.t.Log(endSQL)
	require.NoError(c.t, c.reference.Exec(endSQL))
	if !slices.Equal(actual, expected) {
		c.t.Fatalf("results %q, expected %q", actual, expected)
	}
}

func (c *comparison) compareQuery(node *testNode, sql string) {
	var collector query.Collector
	require.NoError(c.t, node.Query(c.t.Context(), newRequest(false, sql), &collector))
	actual, expected := strings.Split(formatRows(sql, collector.Results[0]), "; "), strings.Split(c.reference.runSQL(sql), "; ")
	for index := range min(len(actual), len(expected)) {
		if actual[index] != expected[index] {
			c.t.Fatalf("%s: row %d is %.300q, expected %.300q", sql, index, actual[index], expected[index])
		}
	}
	if len(actual) != len(expected) {
		c.t.Fatalf("%s: %d rows, expected %d", sql, len(actual), len(expected))
	}
}

// compareFinalState omits shadow tables, whose content depends on the times at which their buffers were flushed,
// and the retired keys in sqlite_sequence, which SQLite does not keep.
func (c *comparison) compareFinalState() {
	const listQueriesSQL = `SELECT format('SELECT %s* FROM %s ORDER BY %s', iif(type = 'virtual', 'rowid, ', ''), name,
			iif(EXISTS (SELECT 1 FROM pragma_table_info(list.name) WHERE name = 'k'), 'k', 1))
		FROM pragma_table_list AS list WHERE type IN ('table', 'virtual') AND name NOT GLOB 'sqlite_*'
		UNION ALL SELECT format('SELECT seq FROM sqlite_sequence WHERE name = %Q', name) FROM sqlite_schema WHERE sql LIKE '%AUTOINCREMENT%'`
	backup, restored := c.node.readBackup(), newSerialNode(c.t) // A cleanup job may still be running.
	requireEqual(c.t, openPlainFile(c.t, backup).runSQL("PRAGMA integrity_check"), "ok")
	require.NoError(c.t, restored.restoreFrom(backup, false))
	for _, node := range []*testNode{c.node.testNode, restored} {
		node.requireIntegrity()
		c.compareQuery(node, "SELECT type, name, tbl_name, sql FROM sqlite_schema WHERE name NOT GLOB 'sqlite_*' ORDER BY name")
		for sql := range strings.SplitSeq(c.reference.runSQL(listQueriesSQL), "; ") {
			c.compareQuery(node, sql)
		}
	}
}
