package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"quorate/internal/harness/workload/generator"
)

func newTable(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}

func (c Case) describeLoad() string {
	rate := "closed loop"
	if c.Rate > 0 {
		rate = fmt.Sprintf("%d requests/s", c.Rate)
	}
	description := fmt.Sprintf("%s, %s, %d %s connections", c.Mix, rate, c.ConnectionCount, c.Protocol)
	if c.IsSerializable {
		description += ", serializable"
	}
	return description
}

// WriteText prints the measurements and the final checks.
func (r Result) WriteText(output io.Writer) {
	for _, measurement := range r.Measurements {
		fmt.Fprintf(output, "\n%s: %s, %.0f s\n", r.System, measurement.Case.describeLoad(), measurement.Seconds)
		measurement.writeLatencies(output)
		measurement.writeImpacts(output)
		measurement.writeResources(output)
		measurement.writeStages(output)
		for _, example := range measurement.AttemptErrors.Examples {
			fmt.Fprintf(output, "  retried or failed after: %.150s\n", example)
		}
		writePhases(output, measurement.Phases)
		writeTrials(output, measurement.Trials)
	}
	r.writeSummary(output)
	r.writeChecks(output)
}

func (m Measurement) writeLatencies(output io.Writer) {
	table := newTable(output)
	fmt.Fprintln(table, "  latency (ms)\trequests\tp50\tp99\tp99.9\tmax\tworst 10 s p99")
	writeRow := func(name string, latency generator.Distribution, worstP99 float64) {
		if latency.Count > 0 {
			fmt.Fprintf(table, "  %s\t%d\t%.2f\t%.2f\t%.2f\t%.1f\t%.2f\n",
				name, latency.Count, latency.P50, latency.P99, latency.P999, latency.Maximum, worstP99)
		}
	}
	writeRow("reads", m.Reads, m.WorstReadP99)
	writeRow("writes", m.Writes, m.WorstWriteP99)
	table.Flush()
	fmt.Fprintf(output, "  throughput %.0f requests/s; %d failed (%.4f%%); %d retries; longest write stall %.0f ms; %d elections\n",
		m.Throughput, m.FailureCount, 100*float64(m.FailureCount)/float64(max(m.Reads.Count+m.Writes.Count, 1)), m.RetryCount, m.WriteStall, m.ElectionCount)
	m.writeConflicts(output)
	writeReplacements(output, m.Replacements)
}

func (m Measurement) writeResources(output io.Writer) {
	resources := m.Resources
	fmt.Fprintf(output, "  generator: %.2f cores on %d threads that %s, busiest %.0f%%", m.CPUCores, m.ThreadCount, m.Pacing, 100*m.BusiestThread)
	if m.Case.Rate > 0 {
		fmt.Fprintf(output, "; scheduling lag p50 %.3f, p99 %.3f, max %.1f ms",
			m.SchedulingLag.P50, m.SchedulingLag.P99, m.SchedulingLag.Maximum)
	}
	fmt.Fprintf(output, "\n  machine: %.1f cores, %.1f stolen; disk writes %.0f MB/s, reads %.0f MB/s, %.0f%% utilized\n",
		resources.MachineCores, resources.StolenCores, resources.DiskWriteRate, resources.DiskReadRate, 100*resources.DiskUtilization)
	var nodes []string
	for _, nodeID := range slices.Sorted(maps.Keys(resources.Nodes)) {
		usage := resources.Nodes[nodeID]
		nodes = append(nodes, fmt.Sprintf("%s %.2f/%.0f", nodeID, usage.CPUSeconds/m.Seconds, float64(usage.PeakRSSBytes)/megabyte))
	}
	m.writeNodeCosts(output)
	if len(nodes) > 0 {
		fmt.Fprintf(output, "  leader: %.1f µs per request, %d elections\n  cores/peak RSS in MB: %s\n",
			1e6*resources.LeaderCores/m.Throughput, resources.TermCount, strings.Join(nodes, ", "))
	}
}

func (r Result) writeChecks(output io.Writer) {
	var answerCount, wrongCount, failureCount int64
	for _, measurement := range r.Measurements {
		answerCount += measurement.SuccessCount()
		failureCount += measurement.FailureCount
		wrongCount += measurement.WrongAnswers.Count
	}
	fmt.Fprintf(output, "  answers:  %d checked, %d wrong or stale\n", answerCount, wrongCount)
	fmt.Fprintf(output, "  writes:   %d acknowledged, %d of unknown outcome, %d lost, duplicated or altered\n",
		r.Audit.AcknowledgedWriteCount, r.Audit.UnknownWriteCount, r.Audit.Violations.Count)
	fmt.Fprintf(output, "  ledger:   %d cents invoiced, %d cents added to balances\n", r.Audit.InvoicedCents, r.Audit.BilledCents)
	if r.Verification != nil && r.Verification.Consistent {
		fmt.Fprintf(output, "  replicas: all %d identical at log index %d\n", len(r.Verification.Replicas), r.Verification.Index)
	}
	if failureCount > 0 {
		fmt.Fprintf(output, "  %d requests timed out or failed; the verdict covers correctness only\n", failureCount)
	}
	writeVerdict(output, r.Check())
}

func writeVerdict(output io.Writer, failure error) {
	if failure == nil {
		fmt.Fprintln(output, "Verdict: PASS")
	} else {
		fmt.Fprintln(output, "Verdict: FAIL")
	}
}

// getMedian requires at least one value.
func getMedian(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}
