package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/harness/workload"
)

const tpcbTellersPerBranch, tpcbAccountsPerBranch, maximumTPCBScale = 10, 100_000, 20_000

// tpcbDefinitions are the tables that pgbench's tpcb-like script expects. `pgbench --initialize`
// cannot create them on Quorate, because it uses PostgreSQL's dialect.
var tpcbDefinitions = []string{
	"CREATE TABLE pgbench_branches (bid INTEGER PRIMARY KEY, bbalance INTEGER, filler CHAR(88))",
	"CREATE TABLE pgbench_tellers (tid INTEGER PRIMARY KEY, bid INTEGER, tbalance INTEGER, filler CHAR(84))",
	"CREATE TABLE pgbench_accounts (aid INTEGER PRIMARY KEY, bid INTEGER, abalance INTEGER, filler CHAR(84))",
	"CREATE TABLE pgbench_history (tid INTEGER, bid INTEGER, aid INTEGER, delta INTEGER, mtime TIMESTAMP, filler CHAR(22))",
}

var (
	pgbenchThroughputPattern = regexp.MustCompile(`tps = ([0-9.]+)`)
	pgbenchProcessedPattern  = regexp.MustCompile(`transactions actually processed: ([0-9]+)`)
	pgbenchRetriesPattern    = regexp.MustCompile(`total number of retries: ([0-9]+)`)
)

// TPCBOptions are the parameters of MeasureTPCB.
type TPCBOptions struct {
	// Scale is the number of branches.
	Scale            int64
	ConnectionCounts []int
}

// TPCBRun is one run of pgbench.
type TPCBRun struct {
	// System includes PostgreSQL's isolation level.
	System           string  `json:"system"`
	ConnectionCount  int     `json:"connections"`
	Throughput       float64 `json:"throughput"`
	TransactionCount int64   `json:"transactions"`
	ConflictCount    int64   `json:"conflicts"`
}

// TPCBResult is the outcome of MeasureTPCB.
type TPCBResult struct {
	Runs   []TPCBRun `json:"runs"`
	Errors []string  `json:"errors,omitempty"`
}

// MeasureTPCB runs pgbench's tpcb-like script on PostgreSQL, at two isolation levels, and on Quorate.
func MeasureTPCB(ctx context.Context, options Options, tpcb TPCBOptions) (result TPCBResult, err error) {
	if tpcb.Scale < 1 || tpcb.Scale > maximumTPCBScale || len(tpcb.ConnectionCounts) == 0 || slices.Min(tpcb.ConnectionCounts) < 1 {
		return result, fmt.Errorf("scale %d must be from 1 to %d, and connection counts %v must be positive",
			tpcb.Scale, maximumTPCBScale, tpcb.ConnectionCounts)
	}
	options.Postgres.connectionCount = slices.Max(tpcb.ConnectionCounts)
	for _, name := range []string{systemPostgres, systemQuorate} {
		err := useSystem(ctx, options.selectLocalSystem(name, strings.ToLower(name)), func(s *system) error {
			runs, err := s.measureTPCB(ctx, options, tpcb)
			result.Runs = append(result.Runs, runs...)
			return err
		})
		if err != nil {
			result.Errors = append(result.Errors, fmt.Sprintf("%s: %v", name, err))
		}
	}
	return result, options.saveJSON("tpcb.json", result)
}

func (s *system) measureTPCB(ctx context.Context, options Options, tpcb TPCBOptions) (runs []TPCBRun, err error) {
	options.printProgress("Loading pgbench's tables at scale %d", tpcb.Scale)
	if err := s.loadTPCB(ctx, tpcb.Scale); err != nil {
		return nil, err
	}
	isolationLevels := []string{""}
	if s.name == systemPostgres {
		isolationLevels = []string{"read committed", "serializable"}
	}
	var transactionCount int64
	for _, isolationLevel := range isolationLevels {
		if isolationLevel != "" {
			if err := s.database.Execute(ctx, "ALTER ROLE postgres SET default_transaction_isolation = '"+isolationLevel+"'"); err != nil {
				return runs, err
			}
		}
		for _, connectionCount := range tpcb.ConnectionCounts {
			output, err := s.executePgbench(ctx, options.Postgres.Prefix, options.ThreadCount, connectionCount, "--builtin=tpcb-like",
				"--max-tries=0", fmt.Sprint("--time=", max(int(options.Duration.Seconds()), 1)))
			if err != nil {
				return runs, err
			}
			run := TPCBRun{
				System: strings.TrimSpace(s.name + " " + isolationLevel), ConnectionCount: connectionCount,
				Throughput:       findNumber(pgbenchThroughputPattern, output),
				TransactionCount: int64(findNumber(pgbenchProcessedPattern, output)),
				ConflictCount:    int64(findNumber(pgbenchRetriesPattern, output)),
			}
			options.printProgress("  %s, %d connections: %.0f transactions/s", run.System, connectionCount, run.Throughput)
			runs = append(runs, run)
			transactionCount += run.TransactionCount
		}
	}
	return runs, s.auditTPCB(ctx, transactionCount)
}

// findNumber returns the number that pattern captures in text, or 0.
func findNumber(pattern *regexp.Regexp, text string) float64 {
	match := pattern.FindStringSubmatch(text)
	if match == nil {
		return 0
	}
	number, _ := strconv.ParseFloat(match[1], 64)
	return number
}

func (s *system) loadTPCB(ctx context.Context, scale int64) error {
	if err := workload.ExecuteAll(ctx, s.database, tpcbDefinitions); err != nil {
		return err
	}
	for _, table := range []struct {
		name, columns string
		rowsPerBranch int64
	}{
		{"pgbench_branches", "0, NULL", 1},
		{"pgbench_tellers", fmt.Sprintf("(i - 1) / %d + 1, 0, NULL", tpcbTellersPerBranch), tpcbTellersPerBranch},
		{"pgbench_accounts", fmt.Sprintf("(i - 1) / %d + 1, 0, '%084d'", tpcbAccountsPerBranch, 0), tpcbAccountsPerBranch}, // Quorate stores no padding.
	} {
		formatInsert := func(first, last int64) string {
			return fmt.Sprintf("INSERT INTO %s WITH RECURSIVE %s SELECT i, %s FROM series",
				table.name, workload.FormatSeries(first, last), table.columns)
		}
		if err := workload.InsertBatches(ctx, s.database, scale*table.rowsPerBranch, formatInsert, func(int64) {}); err != nil {
			return fmt.Errorf("load %s: %w", table.name, err)
		}
	}
	if s.name == systemPostgres {
		if err := s.database.Execute(ctx, "VACUUM (FREEZE, ANALYZE)"); err != nil {
			return err
		}
	}
	return s.waitForReplicas(ctx)
}

// auditTPCB checks that each transaction that pgbench counted took effect once, in all four tables.
func (s *system) auditTPCB(ctx context.Context, transactionCount int64) error {
	var historyCount, distinctTotalCount int64
	if err := workload.QueryIntegers(ctx, s.database, `SELECT (SELECT count(*) FROM pgbench_history), count(*) FROM (`+
		`SELECT sum(abalance) FROM pgbench_accounts UNION SELECT sum(tbalance) FROM pgbench_tellers UNION `+
		`SELECT sum(bbalance) FROM pgbench_branches UNION SELECT sum(delta) FROM pgbench_history) AS totals`,
		&historyCount, &distinctTotalCount); err != nil {
		return err
	}
	if historyCount != transactionCount || distinctTotalCount != 1 {
		return fmt.Errorf("pgbench_history has %d rows and the tables have %d distinct totals, expected %d and 1",
			historyCount, distinctTotalCount, transactionCount)
	}
	var result Result
	s.verifyReplicas(ctx, &result)
	return result.Check()
}

// Check returns an error unless every run completed and both audits passed.
func (r TPCBResult) Check() error {
	if len(r.Errors) == 0 {
		return nil
	}
	return errors.New(strings.Join(r.Errors, "\n"))
}

// WriteText prints the best run of each system and isolation level, fastest first.
func (r TPCBResult) WriteText(output io.Writer) {
	runs := slices.SortedFunc(slices.Values(r.Runs), func(a, b TPCBRun) int { return cmp.Compare(b.Throughput, a.Throughput) })
	findBest := func(system string) int {
		return slices.IndexFunc(runs, func(run TPCBRun) bool { return run.System == system })
	}
	table := newTable(output)
	fmt.Fprintln(table, "\ntpcb-like\ttransactions/s\tconnections\tconflicts\tQuorate's ratio")
	for index, run := range runs {
		if index != findBest(run.System) {
			continue
		}
		ratio := "-"
		if best := findBest(systemQuorate); best >= 0 && best != index {
			ratio = fmt.Sprintf("%.2f", runs[best].Throughput/run.Throughput)
		}
		fmt.Fprintf(table, "%s\t%.0f\t%d\t%.2f%%\t%s\n",
			run.System, run.Throughput, run.ConnectionCount, computeConflictPercent(run.ConflictCount, run.TransactionCount), ratio)
	}
	table.Flush()
	writeVerdict(output, r.Check())
}
