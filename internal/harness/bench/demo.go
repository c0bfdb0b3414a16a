package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"quorate/api"
)

// demoStepCount is the number of equal periods of the demo: one before each fault and one after the last.
const demoStepCount = 4

// RunDemo runs the first case while it wipes a follower, restores an old image and wipes the
// leader, each at the same address. It narrates on options.Progress and returns an error unless the
// verdict is a pass.
func RunDemo(ctx context.Context, options Options) error {
	result, err := runBenchmark(ctx, options, func(ctx context.Context, s *session) error {
		s.options.printProgress("\nMembers before:")
		if err := s.printMembers(ctx); err != nil {
			return err
		}
		s.options.printProgress("\nTraffic: %s. Every answer is checked.", s.measurement.Case.describeLoad())
		if err := s.injectDemoFaults(ctx); err != nil {
			return err
		}
		s.options.printProgress("\nMembers after:")
		defer s.options.printProgress("")
		return s.printMembers(ctx)
	})
	if err != nil {
		return err
	}
	for _, measurement := range result.Measurements {
		options.printProgress("\nMeasured from each request's scheduled time, faults included:")
		measurement.writeLatencies(options.Progress)
	}
	options.printProgress("\nChecks:")
	result.writeChecks(options.Progress)
	return result.Check()
}

func (s *session) injectDemoFaults(ctx context.Context) error {
	stopHistory, err := s.cluster.FollowHistory(ctx, func(event api.MembershipEvent) {
		s.printEvent("  membership: %s", DescribeEvent(event))
	})
	if err != nil {
		return err
	}
	defer stopHistory()
	_, followers, err := s.findVoters(ctx)
	if err != nil {
		return err
	}
	wiped, restored := followers[0], followers[1]
	image, err := restored.TakeImage()
	if err != nil {
		return err
	}
	s.printEvent("took a disk image of %s", restored.ID)
	steps := []nodeImage{{node: wiped}, {node: restored, image: image}, {}}
	for index, step := range steps {
		start := s.options.Duration * time.Duration(index+1) / demoStepCount
		if err := s.runDemoStep(ctx, start, step); err != nil {
			return err
		}
	}
	return errors.Join(s.waitFor(ctx, time.Second), s.load.WaitUntil(ctx, s.options.Duration))
}

// runDemoStep replaces step.node, or the leader if it is nil.
func (s *session) runDemoStep(ctx context.Context, start time.Duration, step nodeImage) error {
	if err := s.load.WaitUntil(ctx, start); err != nil {
		return err
	}
	leader, _, err := s.findVoters(ctx)
	if err == nil {
		target := cmp.Or(step.node, leader)
		_, err = s.replaceNode(ctx, target, target == leader, step.image, false)
	}
	return err
}

func (s *session) printMembers(ctx context.Context) error {
	view, err := s.client.GetMembers(ctx)
	if err != nil {
		return err
	}
	table := newTable(s.options.Progress)
	fmt.Fprintln(table, "  NODE\tADDRESS\tINCARNATION\tROLE")
	for _, member := range view.Members {
		if member.NodeID == view.Leader {
			member.Role += ", leader"
		}
		fmt.Fprintf(table, "  %s\t%s\t%.8s\t%s\n", member.NodeID, member.PeerAddress, member.Incarnation, member.Role)
	}
	return table.Flush()
}

// DescribeEvent returns a membership event as one line.
func DescribeEvent(event api.MembershipEvent) string {
	switch {
	case event.PreviousIncarnation != "":
		return fmt.Sprintf("%s %s (incarnation %.8s -> %.8s): %s",
			event.NodeID, event.Action, event.PreviousIncarnation, event.Incarnation, event.Reason)
	case event.NodeID != "":
		return fmt.Sprintf("%s %s: %s", event.NodeID, event.Action, event.Reason)
	default:
		return fmt.Sprintf("cluster %s: %s", event.Action, event.Reason)
	}
}
