package bench

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"quorate/internal/harness/localcluster"
	"quorate/internal/platform/timeutil"
)

// The methods by which churn stops a node.
const (
	stopTerminate = "terminate" // SIGTERM.
	stopKill      = "kill"      // SIGKILL of every process of the node.
	stopSilence   = "silence"   // SIGSTOP, and SIGKILL after silenceDuration.
)

const silenceDuration = 2 * time.Second

// ListStopMethods returns the names that Options.StopMethods accepts.
func ListStopMethods() []string { return []string{stopTerminate, stopKill, stopSilence} }

// chooseStopMethod returns the method of the next replacement.
func (s *session) chooseStopMethod() string {
	methods := s.options.StopMethods
	if len(methods) == 0 {
		return stopKill
	}
	return methods[len(s.measurement.Replacements)%len(methods)]
}

// stopNode returns when the node's process has exited.
func stopNode(ctx context.Context, node *localcluster.Node, method string) error {
	switch method {
	case stopTerminate:
		return node.Terminate(ctx)
	case stopSilence:
		if err := node.Pause(); err != nil {
			return err
		}
		timeutil.Sleep(ctx, silenceDuration)
	}
	node.Kill()
	return nil
}

// writeReplacements prints the times to voter.
func writeReplacements(output io.Writer, replacements []Replacement) {
	if len(replacements) == 0 {
		return
	}
	var durations []float64
	for _, replacement := range replacements {
		durations = append(durations, replacement.SecondsToVoter)
	}
	fmt.Fprintf(output, "  %d replacements; time to voter: median %.1f s, worst %.1f s\n", len(durations), getMedian(durations), slices.Max(durations))
}
