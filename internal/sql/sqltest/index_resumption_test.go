package sqltest

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"quorate/api"
	"quorate/internal/harness/require"
)

var bulkSeedCount = flag.Int("bulk-seeds", 12, "number of generated tables for index builds and loads")

// fallbackPhase counts the schema changes that have run as a long write.
const fallbackPhase = "fallback"

// newResumingNode returns a jobNode whose index builds outlive an epoch, and store a run for every few pages.
func newResumingNode(t testing.TB, lease time.Duration, setup ...string) *jobNode {
	n := newUnopenedJobNode()
	options := n.getOptions()
	options.ResumesBuilds, options.StagedLease, options.MaxSortBytes = true, lease, 16<<10
	options.OnJobPhase = func(job api.Job) {
		if n.enterPhase(job); job.Kind == api.JobSchemaChange && job.Phase == "executing" {
			n.enterPhase(api.Job{Phase: fallbackPhase})
		}
	}
	n.testNode = openTestNodeWithCache(t, 16<<20, options)
	n.checkFollowerAtEnd()
	for _, sql := range setup {
		n.mustExecute(sql)
	}
	n.waitForCleanup()
	clear(n.phaseCounts)
	return n
}

const countHiddenSQL = "SELECT count(*) FROM sqlite_schema WHERE name GLOB 'sqlite_staged_*'"

// executeThroughRestarts repeats sql as a router does. Meanwhile it calls write, and restarts the writer after every
// batchCount batches.
func (n *jobNode) executeThroughRestarts(sql string, batchCount uint64, write func()) (result string, restartCount int) {
	results := make(chan string, 1)
	go func() {
		for {
			if result := n.executeWithKey("build", sql); !strings.Contains(result, "refused: not executed") {
				results <- result
				return
			}
			time.Sleep(time.Millisecond)
		}
	}()
	for sequence := n.Store.Sequence(); ; {
		write()
		select {
		case result := <-results:
			return result, restartCount
		case <-time.After(time.Millisecond):
		}
		if n.Store.Sequence() >= sequence+batchCount {
			n.restartWriter()
			sequence, restartCount = n.Store.Sequence(), restartCount+1
		}
	}
}

func TestGeneratedIndexIsExactAfterConcurrentWritesAndLeaderChanges(t *testing.T) {
	for seed := range uint64(*bulkSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			g := &tableGenerator{Rand: rand.New(rand.NewPCG(seed, 1))}
			columns, hasGeneratedColumns := []string{"a", "b", "c", "id", "added"}, g.IntN(3) == 0
			if hasGeneratedColumns {
				columns = append(columns, "g", "g")
			}
			setup := []string{g.drawTable(hasGeneratedColumns), g.drawInsert(2500), "ALTER TABLE t ADD COLUMN added REAL DEFAULT '2'", g.drawInsert(500)}
			createSQL := g.drawIndex("i", columns...)
			t.Log(setup[0], createSQL)
			node, serial := newResumingNode(t, time.Hour, setup...), newSerialNode(t, setup...)
			result, _ := node.executeThroughRestarts(createSQL, 60, func() {
				statements := g.drawWrite()
				requireEqual(t, strings.Contains(node.executeAtomic(statements...), "error"), strings.Contains(serial.executeAtomic(statements...), "error"))
			})
			requireEqual(t, result, serial.executeAtomic(createSQL))
			requireEqual(t, node.countPhase(fallbackPhase), 0)
			require.WaitUntil(t, time.Minute, "the hidden tables are removed", func() bool { return node.queryInteger(countHiddenSQL) == 0 })
			node.requireIntegrity()
			requireSameContent(t, node.testNode, serial)
		})
	}
}

func TestIndexBuildFinishesAlthoughNoLeaderLastsLongEnough(t *testing.T) {
	node := newResumingNode(t, time.Hour, "CREATE TABLE t AS SELECT value * 7919 % 100003 AS a FROM generate_series(1, 100000)")
	const stepsPerEpoch = 10 // The build stores over 50 runs.
	result, restartCount := node.executeThroughRestarts("CREATE UNIQUE INDEX i ON t (a)", stepsPerEpoch, func() {})
	requireEqual(t, result, "changed 0, id 0")
	if restartCount == 0 || node.countPhase("executing") > 0 {
		t.Errorf("the build saw %d leader changes and the phases %v, expected changes and no long write", restartCount, node.phaseCounts)
	}
	node.requireIntegrity()
}

func TestResumedIndexBuildFindsADuplicateThatWasWrittenWithoutIt(t *testing.T) {
	const createSQL = "CREATE UNIQUE INDEX i ON t (a)"
	node := newResumingNode(t, time.Hour, "CREATE TABLE t AS SELECT value AS a FROM generate_series(1, 9000)")
	_, finish := node.pauseAtPhase("catching up", newRequest(true, createSQL))
	node.restartWriter()
	requireContains(t, finish(), "not executed")
	node.mustExecute("UPDATE t SET a = 5 WHERE a = 8000")
	node.restartWriter()
	requireContains(t, node.executeAtomic(createSQL), "UNIQUE constraint failed: t.a")
	requireEqual(t, node.countPhase("building"), 1)
	requireEqual(t, node.queryInteger(countHiddenSQL), 0)
	node.requireIntegrity()
}

func TestIndexBuildOfAFailedNodeIsContinuedUnderTheSameLeader(t *testing.T) {
	const createSQL = "CREATE INDEX i ON t (a)"
	node := newResumingNode(t, time.Hour, "CREATE TABLE t AS SELECT value AS a FROM generate_series(1, 9000)")
	ctx, cancel := context.WithCancel(t.Context())
	wait, resume := node.pauseCleanup("catching up")
	getFirstResult := node.submitCommand(ctx, newCommand(newRequest(true, createSQL)))
	wait()
	getSecondResult := node.submitCommand(t.Context(), newCommand(newRequest(true, createSQL))) // The leader has not noticed the failure yet.
	node.mustExecute("UPDATE t SET a = -a WHERE a = 8000")
	cancel()
	resume()
	requireContains(t, getFirstResult(), "canceled")
	requireContains(t, getSecondResult(), "changed 0")
	requireEqual(t, node.countPhase("building"), 1)
	requireEqual(t, node.queryInteger(countHiddenSQL), 0)
	node.requireIntegrity()
}

func TestIndexBuildFollowsALongLogOfRepeatedChanges(t *testing.T) {
	const createSQL = "CREATE UNIQUE INDEX i ON t (a COLLATE NOCASE)"
	node := newResumingNode(t, time.Hour, "CREATE TABLE t AS SELECT 'k' || value AS a, value AS n FROM generate_series(1, 6000)")
	_, finish := node.pauseAtPhase("catching up", newRequest(true, createSQL))
	for _, sql := range []string{
		"a = upper(a) WHERE n % 2 = 0", "a = 'x' || n WHERE n % 3 = 0", "a = 'k' || (6003 - n) WHERE n % 6 = 3", "a = lower(a) WHERE n % 4 = 0", "a = a || '.'", "a = rtrim(a, '.') WHERE n > 999",
	} {
		node.mustExecute("UPDATE t SET " + sql)
	}
	requireContains(t, finish(), "changed 0")
	requireEqual(t, node.countPhase("building")+node.countPhase(fallbackPhase), 1)
	requireEqual(t, node.querySQL("SELECT count(*) FROM (SELECT a COLLATE BINARY FROM t INDEXED BY i WHERE a COLLATE NOCASE > '' EXCEPT SELECT a FROM t NOT INDEXED)"), "0")
	node.requireIntegrity()
}

func TestInterruptedIndexBuildIsNotContinuedOnAnotherTable(t *testing.T) {
	const fillSQL, createSQL = "CREATE TABLE t AS SELECT value AS a FROM generate_series(1, 9000)", "CREATE INDEX i ON t (a)"
	for _, change := range []string{"DROP TABLE t; " + strings.Replace(fillSQL, "value", "-value", 1), "REINDEX", "DELETE FROM t; VACUUM", "ANALYZE"} {
		node := newResumingNode(t, time.Hour, fillSQL)
		_, finish := node.pauseAtPhase("catching up", newRequest(true, createSQL))
		node.restartWriter()
		requireContains(t, finish(), "not executed")
		for sql := range strings.SplitSeq(change, "; ") {
			node.mustExecute(sql)
		}
		node.mustExecute(createSQL)
		node.requireIntegrity()
	}
}

func TestAbandonedIndexBuildExpiresAndIsErased(t *testing.T) {
	node := newResumingNode(t, 20*time.Millisecond, "CREATE TABLE t AS SELECT 'terces' || value AS body FROM generate_series(1, 5000)")
	_, finish := node.pauseAtPhase("catching up", newRequest(true, "CREATE INDEX i ON t (replace(body, 'terces', 'sec' || 'ret'))"))
	requireContains(t, node.executeAtomic("DELETE FROM "+node.querySQL("SELECT name FROM sqlite_schema WHERE name GLOB '*_runs'")), "not available")
	node.restartWriter()
	requireContains(t, finish(), "not executed")
	require.WaitUntil(t, time.Minute, "the hidden tables expire", func() bool { return node.queryInteger(countHiddenSQL) == 0 })
	node.requireIntegrity()
	requireEqual(t, node.countPagesWithSecret(), 0)
}

func TestIndexBuildRefusesWhatSQLiteRefuses(t *testing.T) {
	const setup = "CREATE TABLE t AS SELECT iif(value = 8000, 'now', '2026-01-01') AS a, iif(value = 8000, '{', value) AS b, value % 8999 AS c FROM generate_series(1, 9000)"
	for _, key := range []string{"date(a)", "date(c, 'localtime')", "json(b)", "c", "c + 0"} {
		node, serial, sql := newResumingNode(t, time.Hour, setup), newSerialNode(t, setup), "CREATE UNIQUE INDEX i ON t ("+key+")"
		if strings.HasPrefix(key, "date") {
			sql = strings.Replace(sql, "UNIQUE", "", 1)
		}
		expected := serial.executeAtomic(sql)
		requireContains(t, expected, "error")
		requireEqual(t, node.executeAtomic(sql), expected)
		requireEqual(t, node.queryInteger(countHiddenSQL), 0)
	}
}
