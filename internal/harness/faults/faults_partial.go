package faults

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"quorate/api"
	"quorate/client"
	"quorate/internal/harness/localcluster"
	"quorate/internal/peer/transport"
)

const (
	slowSyncDelay = 300 * time.Millisecond
	hungSyncDelay = 30 * time.Minute
	// progressCheckDuration exceeds the time that two stalled leaders in a row take to resign.
	progressCheckDuration = 3 * time.Second
	progressWriteTimeout  = 2 * time.Second
)

func (i *injector) slowDisk(_ context.Context, target *localcluster.Node) error {
	return i.delaySyncs(target, slowSyncDelay)
}

func (i *injector) hangDisk(_ context.Context, target *localcluster.Node) error {
	i.hungNodes = append(i.hungNodes, target)
	return i.delaySyncs(target, hungSyncDelay)
}

// delaySyncs delays each system call of target that waits for the disk.
func (i *injector) delaySyncs(target *localcluster.Node, delay time.Duration) error {
	tracer, err := target.DelaySystemCalls("fsync,fdatasync,sync_file_range", delay)
	if err == nil {
		i.tracers = append(i.tracers, tracer)
	}
	return err
}

// stopTracers lets the delayed system calls continue.
func (i *injector) stopTracers(ctx context.Context) (err error) {
	for _, tracer := range i.tracers {
		hadExited := tracer.HasExited()
		if exitErr := tracer.Stop(ctx, syscall.SIGKILL); hadExited {
			err = fmt.Errorf("strace, which needs permission to attach to a node, exited early; its output is in the node's log: %w", exitErr)
		}
	}
	i.tracers, i.hungNodes = nil, nil
	return err
}

func (i *injector) blockAppends(_ context.Context, target *localcluster.Node) error {
	for _, other := range i.voters {
		i.network.blockConnection(connection{link{target.Host(), other.Host()}, transport.StreamBulk})
	}
	return nil
}

// blockRandomConnections blocks one or several of the consensus connections from and to target.
func (i *injector) blockRandomConnections(_ context.Context, target *localcluster.Node) error {
	others := i.listOtherVoters(target)
	for range chooseElement(i.random, []int{1, 4, 8}) {
		other := chooseElement(i.random, others)
		blocked := connection{
			chooseElement(i.random, []link{{target.Host(), other.Host()}, {other.Host(), target.Host()}}),
			chooseElement(i.random, []transport.StreamKind{transport.StreamControl, transport.StreamBulk}),
		}
		i.events.Info("block connection", "connection", blocked)
		i.network.blockConnection(blocked)
	}
	return nil
}

// checkProgress writes through a node that plan does not affect, and then requires each node with a
// hung disk to be neither ready nor the leader.
func (i *injector) checkProgress(ctx context.Context, plan []plannedFault, leader *localcluster.Node) error {
	healthyNodes := slices.DeleteFunc(slices.Clone(i.voters), func(node *localcluster.Node) bool {
		return slices.ContainsFunc(plan, func(planned plannedFault) bool { return planned.target == node })
	})
	stall, err := i.measureWriteStall(ctx, chooseElement(i.random, healthyNodes), cmp.Or(i.options.MaxStall, i.options.RecoveryTimeout))
	if err != nil {
		return err
	}
	i.options.Logger.Info("writes continued", "seed", i.seed, "fault", plan[0].name, "fault_count", len(plan), "longest_stall", stall)
	i.counters.addCount("checks/progress", 1)
	if !slices.Contains(healthyNodes, leader) {
		i.counters.addCount("checks/progress-with-faulty-leader", 1)
	}
	ctx, cancel := context.WithTimeout(ctx, i.options.RecoveryTimeout)
	defer cancel()
	for _, node := range i.hungNodes {
		if _, err := node.WaitForStatus(ctx, func(status api.Status) bool { return !status.Ready && status.Leader != node.ID }); err != nil {
			return fmt.Errorf("node %s is ready or leads with a hung disk: %w", node.ID, err)
		}
	}
	return nil
}

// measureWriteStall returns the longest time between two acknowledged writes through node, or an error
// once that time exceeds maxStall.
func (t *trial) measureWriteStall(ctx context.Context, node *localcluster.Node, maxStall time.Duration) (longest time.Duration, err error) {
	target, err := newSession(node, t.getApplicationOptions())
	if err != nil {
		return 0, err
	}
	defer target.closeConnections()
	write := []client.Statement{client.NewStatement("UPDATE padding SET value = randomblob(1024) WHERE id = 0")}
	for startedAt, acknowledgedAt := time.Now(), time.Now(); acknowledgedAt.Sub(startedAt) < progressCheckDuration; {
		time.Sleep(10 * time.Millisecond)
		writeContext, cancel := context.WithTimeout(ctx, progressWriteTimeout)
		_, err := runHTTPTransaction(writeContext, target.http, "", write)
		cancel()
		longest = max(longest, time.Since(acknowledgedAt))
		if longest > maxStall || ctx.Err() != nil {
			return 0, cmp.Or(ctx.Err(), fmt.Errorf("no write through node %s was acknowledged for %s; the limit is %s", node.ID, longest, maxStall))
		}
		if err == nil {
			acknowledgedAt = time.Now()
		}
	}
	return longest, nil
}
