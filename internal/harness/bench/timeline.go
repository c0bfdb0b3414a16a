package bench

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"time"

	"quorate/internal/harness/workload/generator"
)

// logLinePattern matches the time, the message, the node and the other attributes of a line in a node's text log.
var logLinePattern = regexp.MustCompile(`(?m)^time=(\S+) level=\S+ msg="([^"]*)" node=(\S+)(.*)$`)

// parseLogEvents returns the lines of log that were written within generator.EventPeriod after start.
func parseLogEvents(log string, start time.Time) (events []generator.Event) {
	for _, fields := range logLinePattern.FindAllStringSubmatch(log, -1) {
		logTime, err := time.Parse(time.RFC3339, fields[1])
		if elapsed := logTime.Sub(start.Truncate(time.Millisecond)); err == nil && elapsed >= 0 && elapsed <= generator.EventPeriod {
			events = append(events, generator.Event{Time: generator.ToMilliseconds(elapsed), Source: fields[3], Description: fields[2] + fields[4]})
		}
	}
	return events
}

// buildTimeline merges the events of the clients and of the local nodes.
func (s *session) buildTimeline(impact *Impact) []generator.Event {
	events := impact.fault.ListEvents()
	for _, node := range s.cluster.Nodes() {
		events = append(events, parseLogEvents(node.ReadLogTail(math.MaxInt), impact.startTime)...)
	}
	slices.SortStableFunc(events, func(first, second generator.Event) int { return cmp.Compare(first.Time, second.Time) })
	return events
}

func writeTimelines(output io.Writer, trials []Trial) {
	for _, trial := range trials {
		if len(trial.Timeline) > 0 {
			fmt.Fprintf(output, "  timeline of %s at %.1f s, in ms:\n", trial.Scenario, trial.StartSeconds)
		}
		for _, event := range trial.Timeline {
			fmt.Fprintf(output, "    %4.0f %-7s %s\n", event.Time, event.Source, event.Description)
		}
	}
}
