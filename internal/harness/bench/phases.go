package bench

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"quorate/internal/harness/workload/generator"
	"quorate/internal/platform/timeutil"
)

// backlogDuration extends an interval, because a request is counted in the second in which it ends.
const backlogDuration = 250 * time.Millisecond

// Phase describes the whole seconds of a measurement in which one condition held.
type Phase struct {
	Name string `json:"name"`
	generator.Sample
	SecondCount int `json:"sampled_seconds"`
	// Intervals is empty for the baseline, which has the seconds outside all other phases.
	Intervals []Interval `json:"intervals,omitempty"`
}

// Interval is a period of a measurement.
type Interval struct {
	StartSeconds float64 `json:"start_seconds"`
	EndSeconds   float64 `json:"end_seconds"`
}

func (p Phase) containsSecond(second int) bool {
	return slices.ContainsFunc(p.Intervals, func(interval Interval) bool {
		return second >= int(interval.StartSeconds) && second <= int(interval.EndSeconds+backlogDuration.Seconds())
	})
}

// watchVoters returns, when ctx ends, the intervals in which a voter was missing. It needs only the
// members' statuses, so it also sees the faults that an operator causes on other machines.
func (s *session) watchVoters(ctx context.Context) Phase {
	phase := Phase{Name: "voter missing"}
	for wasMissing := false; s.tracker != nil && timeutil.Sleep(ctx, statusPollInterval); {
		now, isMissing := s.load.GetElapsed().Seconds(), !s.tracker.isAtFullStrength()
		if wasMissing {
			phase.Intervals[len(phase.Intervals)-1].EndSeconds = now
		} else if isMissing {
			phase.Intervals = append(phase.Intervals, Interval{now, now})
		}
		wasMissing = isMissing
	}
	return phase
}

// findFollowerPhase covers each replacement of a follower and the second after it. Unlike the phase of watchVoters, it
// has no change of leader.
func findFollowerPhase(replacements []Replacement) Phase {
	phase := Phase{Name: "follower replaced"}
	for _, replacement := range replacements {
		if !replacement.WasLeader {
			phase.Intervals = append(phase.Intervals, Interval{replacement.exitSeconds, replacement.exitSeconds + replacement.SecondsToVoter + 1})
		}
	}
	return phase
}

// summarizePhases returns the baseline and each of phases that has an interval, with their samples,
// or nil if none has one. The load must have stopped.
func (s *session) summarizePhases(phases []Phase) []Phase {
	phases = slices.DeleteFunc(phases, func(phase Phase) bool { return len(phase.Intervals) == 0 })
	if len(phases) == 0 {
		return nil
	}
	for index := range phases {
		phase := &phases[index]
		phase.Sample, phase.SecondCount = s.load.SummarizeSeconds(phase.containsSecond)
	}
	baseline := Phase{Name: "baseline"}
	baseline.Sample, baseline.SecondCount = s.load.SummarizeSeconds(func(second int) bool {
		isInPhase := slices.ContainsFunc(phases, func(phase Phase) bool { return phase.containsSecond(second) })
		return second < int(min(s.baselineEnd.Seconds(), s.measurement.Seconds)) && !isInPhase
	})
	return slices.Insert(phases, 0, baseline)
}

func writePhases(output io.Writer, phases []Phase) {
	for _, phase := range phases {
		if phase.SecondCount == 0 {
			continue
		}
		fmt.Fprintf(output, "  %s %s: %d writes/s; p99 read %s, write %s; write max %.0f; %d failed\n",
			phase.Name, phase.formatDuration(), phase.AcknowledgedWriteCount/int64(max(phase.SecondCount, 1)),
			formatWithRatio(phase.Reads.P99, phases[0].Reads.P99), formatWithRatio(phase.Writes.P99, phases[0].Writes.P99),
			phase.Writes.Maximum, phase.FailureCount)
	}
}

func (p Phase) formatDuration() string {
	var longest float64
	for _, interval := range p.Intervals {
		longest = max(longest, interval.EndSeconds-interval.StartSeconds)
	}
	switch len(p.Intervals) {
	case 0:
		return fmt.Sprintf("%d s", p.SecondCount)
	case 1:
		return fmt.Sprintf("%.1f s", longest)
	default:
		return fmt.Sprintf("%d times, up to %.1f s", len(p.Intervals), longest)
	}
}

func formatWithRatio(value, baseline float64) string {
	if baseline == 0 || value == baseline {
		return fmt.Sprintf("%.2f", value)
	}
	return fmt.Sprintf("%.2f (%.1fx)", value, value/baseline)
}
