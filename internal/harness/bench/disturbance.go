package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/workload/generator"
)

// Impact is the effect of one fault on the clients.
type Impact struct {
	// Stall is the longest time between two acknowledged writes.
	Stall       float64               `json:"write_stall_ms"`
	Disturbance generator.Disturbance `json:"disturbance"`
	// Timeline is set if Options.RecordsTimelines is.
	Timeline  []generator.Event `json:"timeline,omitempty"`
	startTime time.Time
	fault     *generator.Fault
}

// beginFault must directly precede a fault of targets.
func (s *session) beginFault(targets ...*localcluster.Node) Impact {
	var addresses []string
	for _, target := range targets {
		addresses = append(addresses, target.HTTPAddress(), target.PostgresAddress())
	}
	s.load.TakeLongestStall()
	return Impact{startTime: time.Now(), fault: s.load.BeginFault(addresses...)}
}

// groupImpacts returns the impacts of m by the kind of their fault.
func (m Measurement) groupImpacts() map[string][]*Impact {
	groups := map[string][]*Impact{}
	for index, replacement := range m.Replacements {
		label := replacement.StopMethod + " " + replacement.getRole()
		groups[label] = append(groups[label], &m.Replacements[index].Impact)
	}
	for index, trial := range m.Trials {
		groups[trial.Scenario] = append(groups[trial.Scenario], &m.Trials[index].Impact)
	}
	return groups
}

// completeImpacts requires that the load has stopped.
func (s *session) completeImpacts() {
	for _, impacts := range s.measurement.groupImpacts() {
		for _, impact := range impacts {
			if s.options.RecordsTimelines {
				impact.Timeline = s.buildTimeline(impact)
			}
			impact.Disturbance, impact.fault = impact.fault.GetDisturbance(), nil
		}
	}
}

func (m Measurement) writeImpacts(output io.Writer) {
	groups := m.groupImpacts()
	if len(groups) == 0 {
		return
	}
	writeTimelines(output, m.Trials)
	fmt.Fprintln(output, "  median/worst gap between writes, and ms until the node's clients and others were served normally:")
	table := newTable(output)
	fmt.Fprintln(table, "  fault (count)\tgap\tits clients\tothers\treconnected")
	for _, label := range slices.Sorted(maps.Keys(groups)) {
		var columns [4][]float64
		for _, impact := range groups[label] {
			d := impact.Disturbance
			for index, value := range []float64{impact.Stall, d.TargetClients.End, d.OtherClients.End, d.Reconnection} {
				columns[index] = append(columns[index], value)
			}
		}
		fmt.Fprintf(table, "  %s (%d)", label, len(groups[label]))
		for _, values := range columns {
			fmt.Fprintf(table, "\t%.0f/%.0f", getMedian(values), slices.Max(values))
		}
		fmt.Fprintln(table)
	}
	table.Flush()
}
