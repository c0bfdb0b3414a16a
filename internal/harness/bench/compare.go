package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"quorate/internal/harness/bench/plot"
	"quorate/internal/harness/workload"
)

// comparedCase is a mix and the protocol by which Quorate receives it.
type comparedCase struct {
	name, mix, protocol string
	// isSerializable applies to PostgreSQL. Quorate has one isolation level, so one run serves both cases.
	isSerializable bool
}

// comparedCases run in this order, so that the reads see the same rows on both systems.
var comparedCases = []comparedCase{
	{"reads", "reads", ProtocolPostgres, false},
	{"mixed", "mixed", ProtocolPostgres, false},
	{"mixed-http", "mixed", ProtocolHTTP, false},
	{"writes", "writes", ProtocolPostgres, false},
	{"uniform-writes", "uniform-writes", ProtocolPostgres, false},
	{"interactive", "interactive-writes", ProtocolPostgres, false},
	{"interactive-serializable", "interactive-writes", ProtocolPostgres, true},
	{"interactive-uniform", "interactive-uniform-writes", ProtocolPostgres, false},
	{"read-modify-write", "read-modify-write", ProtocolPostgres, false},
	{"read-modify-write-serializable", "read-modify-write", ProtocolPostgres, true},
}

// buildCase returns the load that the named system receives.
func (c comparedCase) buildCase(systemName string, connectionCount int) Case {
	if systemName == systemPostgres {
		return Case{Protocol: ProtocolPostgres, Mix: c.mix, ConnectionCount: connectionCount, IsSerializable: c.isSerializable}
	}
	return Case{Protocol: c.protocol, Mix: c.mix, ConnectionCount: connectionCount}
}

// ListComparedCases returns the names that CompareOptions.CaseNames accepts.
func ListComparedCases() (atomicNames, interactiveNames []string) {
	for _, compared := range comparedCases {
		if (Case{Mix: compared.mix}).isInteractive() {
			interactiveNames = append(interactiveNames, compared.name)
		} else {
			atomicNames = append(atomicNames, compared.name)
		}
	}
	return atomicNames, interactiveNames
}

// CompareOptions are the parameters of Compare.
type CompareOptions struct {
	CaseNames        []string
	ConnectionCounts []int
	RoundCount       int
	// UsePgbench repeats the first round's atomic PostgreSQL-protocol cases on the freight schema with pgbench.
	UsePgbench bool
}

// Round is one run of each system on the same data and keys.
type Round struct {
	Postgres Result `json:"postgres"`
	Quorate  Result `json:"quorate"`
}

// Comparison is the outcome of Compare.
type Comparison struct {
	Rounds []Round `json:"rounds"`
}

// Compare starts PostgreSQL and Quorate alternately, each on new data, and measures their
// closed-loop throughput at each connection count. It ignores options.Cases.
func Compare(ctx context.Context, options Options, compare CompareOptions) (comparison Comparison, err error) {
	if err := checkNames("case", compare.CaseNames, slices.Concat(ListComparedCases())); err != nil {
		return comparison, err
	}
	if compare.RoundCount < 1 {
		return comparison, fmt.Errorf("round count %d is not positive", compare.RoundCount)
	}
	compare.UsePgbench = compare.UsePgbench && options.Schema == workload.SchemaFreight &&
		slices.ContainsFunc(compare.listCases(systemPostgres), Case.hasPgbenchScript)
	if compare.UsePgbench && options.KeepsData {
		return comparison, errors.New("pgbench writes rows that fail the checks of later runs on kept data; add --pgbench=false")
	}
	for number := 1; number <= compare.RoundCount; number++ {
		var round Round
		if round.Postgres, err = compare.measureSystem(ctx, options, systemPostgres, number); err != nil {
			return comparison, err
		}
		if round.Quorate, err = compare.measureSystem(ctx, options, systemQuorate, number); err != nil {
			return comparison, err
		}
		comparison.Rounds = append(comparison.Rounds, round)
		options.Seed++
	}
	return comparison, errors.Join(options.saveJSON("compare.json", comparison),
		options.saveFile("compare.svg", comparison.plotMixedLoad().RenderSVG()))
}

func (c CompareOptions) listCases(systemName string) (cases []Case) {
	for _, compared := range comparedCases {
		for _, connectionCount := range c.ConnectionCounts {
			loadCase := compared.buildCase(systemName, connectionCount)
			if slices.Contains(c.CaseNames, compared.name) && !slices.Contains(cases, loadCase) {
				cases = append(cases, loadCase)
			}
		}
	}
	return cases
}

func (c CompareOptions) measureSystem(ctx context.Context, options Options, systemName string, roundNumber int) (result Result, err error) {
	postgresPrefix := options.Postgres.Prefix
	options.SystemOptions = options.selectLocalSystem(systemName, fmt.Sprintf("round%d-%s", roundNumber, strings.ToLower(systemName)))
	options.Cases = c.listCases(systemName)
	options.printProgress("Round %d of %d: %s", roundNumber, c.RoundCount, systemName)
	err = useLoadedSystem(ctx, options, func(s *system) error {
		result = s.measureCases(ctx, options, runSteadyLoad)
		for index := range result.Measurements {
			m := &result.Measurements[index]
			if c.UsePgbench && roundNumber == 1 && m.Case.hasPgbenchScript() {
				m.PgbenchThroughput, err = s.runPgbench(ctx, postgresPrefix, options, m.Case)
				result.addError("cross-check "+m.Case.String(), err)
				options.printProgress("  %-30s %7.0f requests/s with pgbench", m.Case, m.PgbenchThroughput)
			}
		}
		return ctx.Err()
	})
	return result, err
}

func getGeneratorThroughput(m *Measurement) float64 { return m.Throughput }

func getPgbenchThroughput(m *Measurement) float64 { return m.PgbenchThroughput }

// findBest returns the measurement with the highest throughput among the connection counts, or nil.
func (r Result) findBest(compared comparedCase, systemName string, getThroughput func(*Measurement) float64) (best *Measurement) {
	for index := range r.Measurements {
		m := &r.Measurements[index]
		if m.Case == compared.buildCase(systemName, m.Case.ConnectionCount) && (best == nil || getThroughput(m) > getThroughput(best)) {
			best = m
		}
	}
	return best
}

func (r Round) findBestPair(compared comparedCase, getThroughput func(*Measurement) float64) (postgres, quorate *Measurement) {
	return r.Postgres.findBest(compared, systemPostgres, getThroughput),
		r.Quorate.findBest(compared, systemQuorate, getThroughput)
}

// Check returns an error unless each run passed its checks.
func (c Comparison) Check() (err error) {
	for index, round := range c.Rounds {
		for _, result := range []Result{round.Postgres, round.Quorate} {
			if failure := result.Check(); failure != nil {
				err = errors.Join(err, fmt.Errorf("%s in round %d: %w", result.System, index+1, failure))
			}
		}
	}
	return err
}

// WriteText prints each system's best throughput in each round, and the ratios.
func (c Comparison) WriteText(output io.Writer) {
	rounds, ratios := newTable(output), new(strings.Builder)
	fmt.Fprintln(rounds, "\ncase\tround\tPostgreSQL/s\tconnections\tQuorate/s\tconnections\tratio\tbusiest generator thread")
	for _, compared := range comparedCases {
		var caseRatios []float64
		var postgresBest, quorateBest []*Measurement
		writeRow := func(label any, postgres, quorate *Measurement, getThroughput func(*Measurement) float64, utilization string) {
			fmt.Fprintf(rounds, "%s\t%v\t%.0f\t%d\t%.0f\t%d\t%.2f\t%s\n",
				compared.name, label, getThroughput(postgres), postgres.Case.ConnectionCount,
				getThroughput(quorate), quorate.Case.ConnectionCount, getThroughput(quorate)/getThroughput(postgres), utilization)
		}
		for index, round := range c.Rounds {
			postgres, quorate := round.findBestPair(compared, getPgbenchThroughput)
			if postgres == nil || quorate == nil {
				continue
			}
			if quorate.PgbenchThroughput > 0 {
				writeRow("pgbench", postgres, quorate, getPgbenchThroughput, "-")
				fmt.Fprintf(ratios, "%s by pgbench: PostgreSQL %.0f/s; Quorate %.0f/s; ratio %.2f\n", compared.name,
					postgres.PgbenchThroughput, quorate.PgbenchThroughput, quorate.PgbenchThroughput/postgres.PgbenchThroughput)
			}
			postgres, quorate = round.findBestPair(compared, getGeneratorThroughput)
			writeRow(index+1, postgres, quorate, getGeneratorThroughput,
				fmt.Sprintf("%.0f%%, %.0f%%", 100*postgres.BusiestThread, 100*quorate.BusiestThread))
			postgresBest, quorateBest = append(postgresBest, postgres), append(quorateBest, quorate)
			caseRatios = append(caseRatios, quorate.Throughput/postgres.Throughput)
		}
		if len(caseRatios) > 0 {
			fmt.Fprintf(ratios, "%s: PostgreSQL %s; Quorate %s; median ratio %.2f, worst round %.2f\n",
				compared.name, summarizeRounds(postgresBest), summarizeRounds(quorateBest), getMedian(caseRatios), slices.Min(caseRatios))
		}
	}
	rounds.Flush()
	fmt.Fprint(output, "\n", ratios)
	writeVerdict(output, c.Check())
}

// summarizeRounds describes one system's best measurement of each round.
func summarizeRounds(measurements []*Measurement) string {
	var throughputs []float64
	var conflictCount, writeCount, failureCount int64
	var slowestWrite float64
	for _, m := range measurements {
		throughputs = append(throughputs, m.Throughput)
		conflictCount += m.ConflictCount
		writeCount += m.AcknowledgedWriteCount
		failureCount += m.FailureCount
		slowestWrite = max(slowestWrite, m.Writes.Maximum)
	}
	text := fmt.Sprintf("%.0f/s", getMedian(throughputs))
	if measurements[0].Case.isInteractive() {
		text += fmt.Sprintf(", %.2f%% conflicts, max %.0f ms", computeConflictPercent(conflictCount, writeCount), slowestWrite)
	}
	if failureCount > 0 {
		text += fmt.Sprintf(", %d failed", failureCount)
	}
	return text
}

// plotMixedLoad has one point for each connection count: the medians over the rounds.
func (c Comparison) plotMixedLoad() plot.Chart {
	var postgres, quorate []Measurement
	for _, round := range c.Rounds {
		postgres, quorate = append(postgres, round.Postgres.Measurements...), append(quorate, round.Quorate.Measurements...)
	}
	return plot.Chart{
		Title:  "Mixed load at increasing connection counts (median of the rounds)",
		XLabel: "throughput (requests/s)", YLabel: "p99 latency (ms)", ShowPoints: true,
		Series: slices.Concat(
			buildSweepSeries(systemPostgres, ProtocolPostgres, postgres),
			buildSweepSeries(systemQuorate, ProtocolPostgres, quorate),
			buildSweepSeries("over HTTP:", ProtocolHTTP, quorate)),
	}
}

func buildSweepSeries(name, protocol string, measurements []Measurement) []plot.Series {
	throughputs, writeLatencies, readLatencies := map[int][]float64{}, map[int][]float64{}, map[int][]float64{}
	for _, m := range measurements {
		if count := m.Case.ConnectionCount; m.Case.Mix == "mixed" && m.Case.Protocol == protocol {
			throughputs[count] = append(throughputs[count], m.Throughput)
			writeLatencies[count], readLatencies[count] = append(writeLatencies[count], m.Writes.P99),
				append(readLatencies[count], m.Reads.P99)
		}
	}
	writes, reads := plot.Series{Name: name + " writes"}, plot.Series{Name: name + " reads"}
	for _, count := range slices.Sorted(maps.Keys(throughputs)) {
		writes.Points = append(writes.Points, plot.Point{X: getMedian(throughputs[count]), Y: getMedian(writeLatencies[count])})
		reads.Points = append(reads.Points, plot.Point{X: getMedian(throughputs[count]), Y: getMedian(readLatencies[count])})
	}
	return []plot.Series{writes, reads}
}
