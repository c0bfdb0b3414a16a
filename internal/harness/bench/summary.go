package bench

import (
	"fmt"
	"io"
	"strings"

	"quorate/internal/harness/workload/generator"
)

// maximumSummaryBytes leaves room for the checks and the verdict within 1,500 characters.
const maximumSummaryBytes = 1040

// writeSummary prints the main figures of each measurement, or one line for each if those exceed
// maximumSummaryBytes.
func (r Result) writeSummary(output io.Writer) {
	var detailed, brief strings.Builder
	for _, m := range r.Measurements {
		m.writeSummary(&detailed)
		fmt.Fprintf(&brief, "%s: %.0f/s; p99 read %.2f, write %.2f; %d failed; %.1f cores stolen\n",
			m.Case, m.Throughput, m.Reads.P99, m.Writes.P99, m.FailureCount, m.Resources.StolenCores)
	}
	fmt.Fprintf(output, "\nSummary (latencies in ms): %s, %s schema, %d shipments, seed %d", r.System, r.Schema, r.ShipmentCount, r.Seed)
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
	fmt.Fprintf(output, "%s: %.0f/s; %d failed; stall %.0f; %d elections; %.1f cores stolen\n",
		m.Case, m.Throughput, m.FailureCount, m.WriteStall, m.Resources.TermCount, m.Resources.StolenCores)
	fmt.Fprintf(output, "  p50/p99/p99.9/worst 10 s p99:%s%s\n",
		formatPercentiles("read", m.Reads, m.WorstReadP99), formatPercentiles("write", m.Writes, m.WorstWriteP99))
	if m.Case.Rate > 0 {
		fmt.Fprintf(output, "  generator lag p99 %.3f\n", m.SchedulingLag.P99)
	}
	m.writeConflicts(output)
	m.writeNodeCosts(output)
	writeReplacements(output, m.Replacements)
	m.writeImpacts(output)
	if len(m.Trials) == 0 {
		writePhases(output, m.Phases)
	}
	writeTrials(output, m.Trials)
}

func formatPercentiles(name string, latency generator.Distribution, worstP99 float64) string {
	if latency.Count == 0 {
		return ""
	}
	return fmt.Sprintf(" %s %.2f/%.2f/%.1f/%.1f", name, latency.P50, latency.P99, latency.P999, worstP99)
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
