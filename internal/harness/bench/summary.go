package bench

import (
	"fmt"
	"io"
	"strings"

	"quorate/internal/harness/workload/generator"
)

// maximumSummaryBytes leaves room for the checks and the verdict within 2,000 characters, which fill one screen.
const maximumSummaryBytes = 1600

// writeSummary prints the main figures of each measurement, or one line for each if those exceed
// maximumSummaryBytes.
func (r Result) writeSummary(output io.Writer) {
	var detailed, brief strings.Builder
	for _, m := range r.Measurements {
		m.writeSummary(&detailed)
		fmt.Fprintf(&brief, "%s: %.0f/s; p99 read %.2f, write %.2f; %d failed; %.1f cores stolen\n",
			m.Case, m.Throughput, m.Reads.P99, m.Writes.P99, m.FailureCount, m.Resources.StolenCores)
	}
	fmt.Fprintf(output, "\nSummary (times in ms): %s, %s schema, %d shipments, seed %d", r.System, r.Schema, r.ShipmentCount, r.Seed)
	if r.DatabaseBytes > 0 {
		fmt.Fprintf(output, ", %.0f MB", float64(r.DatabaseBytes)/megabyte)
	}
	if detailed.Len() <= maximumSummaryBytes {
		fmt.Fprint(output, "\n", &detailed)
	} else {
		fmt.Fprint(output, "\n", &brief)
	}
}

func (m Measurement) writeSummary(output io.Writer) {
	fmt.Fprintf(output, "%s:\n  served %.0f/s; %d failed; %d elections; longest gap between writes %.0f\n",
		m.Case.describeLoad(), m.Throughput, m.FailureCount, m.Resources.TermCount, m.WriteStall)
	writePercentiles(output, "reads: ", m.Reads, m.WorstReadP99)
	writePercentiles(output, "writes:", m.Writes, m.WorstWriteP99)
	fmt.Fprintf(output, "  noise: the host stole %.1f cores", m.Resources.StolenCores)
	if m.Case.Rate > 0 {
		fmt.Fprintf(output, "; the generator was %.3f late at p99", m.SchedulingLag.P99)
	}
	fmt.Fprintln(output)
	m.writeConflicts(output)
	m.writeNodeCosts(output)
	writeReplacements(output, m.Replacements)
	m.writeImpacts(output)
	if len(m.Trials) == 0 {
		writePhases(output, m.Phases)
	}
	writeTrials(output, m.Trials)
}

func writePercentiles(output io.Writer, label string, latency generator.Distribution, worstP99 float64) {
	if latency.Count > 0 {
		fmt.Fprintf(output, "  %s median %.2f, p99 %.2f, p99.9 %.1f, p99 of the worst 10 s %.1f\n", label, latency.P50, latency.P99, latency.P999, worstP99)
	}
}

// computeConflictPercent returns the share of all attempts that ended in a conflict.
func computeConflictPercent(conflictCount, transactionCount int64) float64 {
	return 100 * float64(conflictCount) / float64(max(conflictCount+transactionCount, 1))
}

func (m Measurement) writeConflicts(output io.Writer) {
	if m.Case.isInteractive() {
		fmt.Fprintf(output, "  %d conflicts (%.2f%% of attempts), at most %d for one transaction\n",
			m.ConflictCount, computeConflictPercent(m.ConflictCount, m.AcknowledgedWriteCount), m.MaximumConflictCount)
	}
}

// writeNodeCosts divides all CPU time of a node by the writes, so in a mixed load the cost of a
// write includes that of the reads.
func (m Measurement) writeNodeCosts(output io.Writer) {
	resources := m.Resources
	if len(resources.Nodes) == 0 {
		return
	}
	fmt.Fprintf(output, "  leader/follower: %.2f/%.2f cores", resources.LeaderCores, resources.FollowerCores)
	if m.AcknowledgedWriteCount > 0 {
		microsecondsPerWrite := 1e6 * m.Seconds / float64(m.AcknowledgedWriteCount)
		fmt.Fprintf(output, ", %.0f/%.0f µs per write",
			resources.LeaderCores*microsecondsPerWrite, resources.FollowerCores*microsecondsPerWrite)
	}
	var peakRSSBytes uint64
	for _, usage := range resources.Nodes {
		peakRSSBytes = max(peakRSSBytes, usage.PeakRSSBytes)
	}
	fmt.Fprintf(output, "; peak RSS %.0f MB; local disk reads %.0f MB/s\n", float64(peakRSSBytes)/megabyte, resources.DiskReadRate)
}
