package sqltest

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quorate/internal/bulkload"
	"quorate/internal/harness/require"
	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/storage/diskspace"
)

// retryingDatabase is the part of a router that a load needs. beforeStep may be nil.
type retryingDatabase struct {
	service.Database
	node       *testNode
	beforeStep func(action query.LoadAction)
}

func (d retryingDatabase) Query(ctx context.Context, request *query.Request, results query.ResultWriter) error {
	return d.node.Query(ctx, request, results)
}

func (d retryingDatabase) Execute(ctx context.Context, request *query.Request, results query.ResultWriter) (uint64, error) {
	if d.beforeStep != nil {
		d.beforeStep(request.Statements[0].Load.Action)
	}
	for ; ; time.Sleep(time.Millisecond) {
		result, err := d.node.Jobs.Execute(ctx, new(newCommand(request)))
		if err == nil {
			return result.Index, query.Replay(result.Records, results)
		} else if query.GetClass(err) != query.ClassUnavailable || ctx.Err() != nil {
			return 0, err
		}
	}
}

// importRows returns the number of inserted rows, or the error with the number of its row.
func (d retryingDatabase) importRows(table string, columns []string, rows [][]query.Value) string {
	var input []byte
	for _, row := range rows {
		input = append(base64.StdEncoding.AppendEncode(input, query.AppendValues(nil, row)), '\n')
	}
	job := bulkload.Import{Database: d, Table: table, Columns: columns, NewDecoder: func() bulkload.RowDecoder {
		return func(line []byte) ([]query.Value, error) {
			decoded, err := base64.StdEncoding.AppendDecode(nil, bytes.TrimSpace(line))
			reader := codec.NewReader(decoded)
			return query.ReadValues(&reader, nil), err
		}
	}}
	outcome, err := job.Run(context.Background(), io.MultiReader(bytes.NewReader(input)))
	if failure, found := errors.AsType[*query.Error](err); found {
		return fmt.Sprintf("row %d: %v", failure.Position, err)
	}
	return fmt.Sprint(outcome.RowsAffected, err)
}

// insertRows is the reference for importRows.
func (n *testNode) insertRows(table string, columns []string, rows [][]query.Value) string {
	request := &query.Request{Atomic: true}
	sql := fmt.Sprintf("INSERT INTO %s (%s) VALUES (?%s)", table, strings.Join(columns, ", "), strings.Repeat(", ?", len(columns)-1))
	for _, row := range rows {
		request.Statements = append(request.Statements, query.Statement{SQL: sql, Parameters: row, EnforcesTypes: true})
	}
	var collector query.Collector
	_, err := retryingDatabase{node: n}.Execute(context.Background(), request, &collector)
	require.NoError(n.t, err)
	rowCount := int64(0)
	for index, result := range collector.Results {
		if rowCount += result.RowsAffected; result.Error != nil {
			return fmt.Sprintf("row %d: %v", index+1, result.Error)
		}
	}
	return fmt.Sprint(rowCount, nil)
}

// largeRowCount rows of newPadding exceed bulkload.MaxDirectBytes by a few chunks.
const largeRowCount = 3000

func newPadding(id int) query.Value {
	return query.NewText(strings.Repeat("p", 100+id*37%3400))
}

func (n *testNode) queryRoot(name string) int {
	return n.queryInteger("SELECT rootpage FROM sqlite_schema WHERE name = '" + name + "'")
}

func TestGeneratedLoadEqualsInsertsThroughLeaderChanges(t *testing.T) {
	attachedCount := 0
	for seed := range uint64(*bulkSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			g := &tableGenerator{Rand: rand.New(rand.NewPCG(seed, 2))}
			setup := []string{g.drawTable(g.IntN(8) == 0), "ALTER TABLE t ADD COLUMN padding CHECK (padding NOT NULL OR u < 9)"}
			for index := range g.IntN(3) {
				setup = append(setup, g.drawIndex(fmt.Sprint("i", index), "a", "b", "c", "id", "padding"))
			}
			t.Log(setup)
			if g.IntN(5) == 0 {
				setup = append(setup, g.drawInsert(5))
			}
			// A real in a TEXT column and a text that is a number are left to SQLite, so they appear only from firstHardRow on.
			firstHardRow, rows := g.IntN(3*largeRowCount), make([][]query.Value, largeRowCount)
			for index := range rows {
				id := query.NewInteger(int64(100 + index))
				for rows[index] = []query.Value{id, id, newPadding(index)}; len(rows[index]) < 6; {
					value := g.drawValue()
					if index >= firstHardRow || value.Kind() != query.KindReal && (value.Kind() != query.KindInteger || value.Integer()>>40 == 0) &&
						!bytes.ContainsAny(value.Bytes(), "17") {
						rows[index] = append(rows[index], value)
					}
				}
			}
			switch damaged := rows[g.IntN(len(rows))]; g.IntN(12) {
			case 0:
				damaged[0] = query.NewInteger(50) // The rowids stop ascending.
			case 1:
				damaged[0], damaged[1] = rows[0][0], rows[0][1]
			case 2:
				damaged[2] = query.Value{}
			}
			node, serial := newResumingNode(t, time.Hour, setup...), newSerialNode(t, setup...)
			var restarts sync.WaitGroup
			var mutex sync.Mutex
			database := retryingDatabase{node: node.testNode, beforeStep: func(action query.LoadAction) {
				if action == query.LoadInsert || action == query.LoadDiscard { // Only a keyed statement can be repeated.
					restarts.Wait()
				} else if mutex.TryLock() {
					restarts.Go(func() {
						defer mutex.Unlock()
						time.Sleep(rand.N(5 * time.Millisecond))
						node.restartWriter()
					})
				}
			}}
			columns, formerRoot := []string{"id", "u", "padding", "a", "b", "c"}, node.queryRoot("t")
			requireEqual(t, database.importRows("t", columns, rows), serial.insertRows("t", columns, rows))
			if node.queryRoot("t") != formerRoot {
				attachedCount++
			}
			// SQLite must also be able to free and reuse space in the built pages.
			const laterSQL = "DELETE FROM t WHERE u % 3 = 1; INSERT OR IGNORE INTO t (u, padding) VALUES (-5, 1); SELECT id, typeof(a), typeof(b), typeof(c) FROM t ORDER BY id, u"
			requireEqual(t, node.executeAtomic(laterSQL), serial.executeAtomic(laterSQL))
			node.requireIntegrity()
			requireSameContent(t, node.testNode, serial)
		})
	}
	if attachedCount == 0 {
		t.Error("no load has attached its pages, expected at least one")
	}
}

func newPaddedRows() (rows [][]query.Value) {
	for id := 1; id <= largeRowCount; id++ {
		rows = append(rows, []query.Value{query.NewInteger(int64(id)), query.NewInteger(int64(id%7 + 1)), newPadding(id)})
	}
	return rows
}

func TestLoadAppliesTheRulesOfItsTable(t *testing.T) {
	const parents = "CREATE TABLE p (id INTEGER PRIMARY KEY, b); INSERT INTO p SELECT value, 1 FROM generate_series(1, %d); "
	for setup, isAttached := range map[string]bool{
		fmt.Sprintf(parents, 7) + "CREATE TABLE t (id INTEGER PRIMARY KEY, a REFERENCES p, padding)":                                                 true,
		fmt.Sprintf(parents, 6) + "CREATE TABLE t (id INTEGER PRIMARY KEY, a REFERENCES p, padding)":                                                 false,
		"CREATE TABLE t (key INTEGER PRIMARY KEY AUTOINCREMENT, id, a, padding)":                                                                     true,
		"CREATE TABLE t (key INTEGER PRIMARY KEY AUTOINCREMENT, id, a, padding); INSERT INTO t (key) VALUES (9); DELETE FROM t":                      false,
		"CREATE TABLE t (id INT, a TEXT, padding ANY) STRICT":                                                                                        true,
		"CREATE TABLE t (id INT, a BLOB, padding ANY) STRICT":                                                                                        false,
		"CREATE TABLE t (id, a UNIQUE ON CONFLICT IGNORE, padding)":                                                                                  false,
		"CREATE TABLE t (id, a, padding, other DEFAULT 4)":                                                                                           false,
		"CREATE TABLE t (/* quorate_typed */ id INTEGER PRIMARY KEY, a NUMERIC(5, 2), padding TEXT)":                                                 false,
		"CREATE TABLE t (id, a, padding); CREATE TABLE log (x, y); CREATE TRIGGER r AFTER INSERT ON t BEGIN INSERT INTO log VALUES (new.id, 1); END": false,
	} {
		node, serial := newResumingNode(t, time.Hour, setup), newSerialNode(t, setup)
		columns, rows, formerRoot := []string{"id", "a", "padding"}, newPaddedRows(), node.queryRoot("t")
		requireEqual(t, retryingDatabase{node: node.testNode}.importRows("t", columns, rows), serial.insertRows("t", columns, rows))
		if actual := node.queryRoot("t") != formerRoot; actual != isAttached {
			t.Errorf("%s: attached = %t, expected %t", setup, actual, isAttached)
		}
		node.requireIntegrity()
		requireSameContent(t, node.testNode, serial)
	}
}

func TestLoadFollowsWhatHappensToItsTableMeanwhile(t *testing.T) {
	const setup = "CREATE TABLE filler AS SELECT zeroblob(900000) AS a, 1 AS b; CREATE TABLE t (id INTEGER PRIMARY KEY, a, padding); CREATE INDEX i ON t (a)"
	for _, action := range []query.LoadAction{query.LoadFinish, query.LoadInsert} {
		for change, expected := range map[string]string{
			"INSERT INTO t VALUES (-1, 1, 1)":  "3000 <nil>",
			"INSERT INTO t VALUES (500, 1, 1)": "row 500: UNIQUE constraint failed: t.id",
			"CREATE INDEX j ON t (padding)":    "3000 <nil>",
			"DROP TABLE filler; VACUUM":        "3000 <nil>",
			"REINDEX":                          "3000 <nil>",
			"ALTER TABLE t ADD COLUMN b":       "the definition of the table changed",
		} {
			node := newResumingNode(t, time.Hour, setup)
			database := retryingDatabase{node: node.testNode, beforeStep: func(next query.LoadAction) {
				for sql := range strings.SplitSeq(change, "; ") {
					if next == action {
						node.mustExecute(sql)
					}
				}
			}}
			requireContains(t, database.importRows("t", []string{"id", "a", "padding"}, newPaddedRows()), expected)
			requireEqual(t, node.queryInteger(countHiddenSQL), 0)
			node.requireIntegrity()
		}
	}
}

func TestLoadRestartsAnIndexBuildOnItsTable(t *testing.T) {
	node := newResumingNode(t, time.Hour, "CREATE TABLE t (id INTEGER PRIMARY KEY, a, padding); INSERT INTO t SELECT value, 1, 1 FROM generate_series(1, 9000)")
	_, finish := node.pauseAtPhase("catching up", newRequest(true, "CREATE INDEX i ON t (a)"))
	node.mustExecute("DELETE FROM t")
	requireEqual(t, retryingDatabase{node: node.testNode}.importRows("t", []string{"id", "a", "padding"}, newPaddedRows()), "3000 <nil>")
	requireEqual(t, finish(), "changed 0, id 0")
	node.requireIntegrity()
}

func TestCanceledLoadAndLoadOnAFullDiskStoreNothing(t *testing.T) {
	for _, expected := range []string{"cancel", "disk"} {
		n, budget := newUnopenedJobNode(), new(diskspace.GrowthBudget)
		options := n.getOptions()
		options.Writer.GrowthBudget = budget
		budget.Reset("n1", 1<<40, 1<<20, 0)
		n.testNode = openTestNodeWithCache(t, 16<<20, options)
		n.mustExecute("CREATE TABLE t (id INTEGER PRIMARY KEY, a, padding); CREATE INDEX i ON t (padding)")
		var hasFailed atomic.Bool
		database := retryingDatabase{node: n.testNode, beforeStep: func(action query.LoadAction) {
			if action != query.LoadFinish || hasFailed.Swap(true) {
				return
			} else if expected == "disk" {
				budget.Reset("n1", 0, 1<<20, 0)
			} else {
				require.NoError(t, n.Jobs.CancelJob(t.Context(), n.listJobs()[0].ID))
			}
		}}
		requireContains(t, database.importRows("t", []string{"id", "a", "padding"}, newPaddedRows()), expected)
		requireEqual(t, n.queryInteger("SELECT count(*) FROM t")+n.queryInteger(countHiddenSQL), 0)
		n.requireIntegrity()
	}
}

func TestLoadAfterTheLastRowRunsNoLongWrite(t *testing.T) {
	const fillSQL = "; INSERT INTO t (id, a, padding) SELECT -value, 1, zeroblob(900) FROM generate_series(1, %d)"
	for setup, isAppended := range map[string]bool{
		"CREATE TABLE t (id INTEGER PRIMARY KEY, a CHECK (a < 9), padding)" + fmt.Sprintf(fillSQL, 1):      true,
		"CREATE TABLE t (id, a, padding)" + fmt.Sprintf(fillSQL, 4000):                                     true,
		"CREATE TABLE t (key INTEGER PRIMARY KEY AUTOINCREMENT, id, a, padding)" + fmt.Sprintf(fillSQL, 9): true,
		"CREATE TABLE t (id INTEGER PRIMARY KEY, a CHECK (a < 7), padding)" + fmt.Sprintf(fillSQL, 1):      false,
		"CREATE TABLE t (id INTEGER PRIMARY KEY, a, padding); INSERT INTO t VALUES (5000, 1, 1)":           false,
		"CREATE TABLE t (id, a, padding); CREATE INDEX i ON t (a)" + fmt.Sprintf(fillSQL, 9):               false,
		"CREATE TABLE t (id INTEGER PRIMARY KEY, a REFERENCES t, padding); INSERT INTO t VALUES (0, 0, 0)": false,
	} {
		node, serial := newResumingNode(t, time.Hour, setup), newSerialNode(t, setup)
		columns, rows := []string{"id", "a", "padding"}, newPaddedRows()
		actual := retryingDatabase{node: node.testNode}.importRows("t", columns, rows)
		if strings.Contains(setup, "REFERENCES") { // Row 1 refers to row 2.
			requireEqual(t, actual, "3000 <nil>")
			continue
		}
		requireEqual(t, actual, serial.insertRows("t", columns, rows))
		if hasRunLong := node.countPhase("executing") > 0; isAppended && hasRunLong {
			t.Errorf("%s: the load ran as a long write, expected an append", setup)
		}
		node.requireIntegrity()
		requireSameContent(t, node.testNode, serial)
	}
}
