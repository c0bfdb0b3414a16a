// Package faults injects faults into clusters of real processes under load, records every client
// call, and checks the record against the database's promises. docs/internals/fault-testing.md is its manual.
package faults

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/harness/faults/history"
)

// ReplacementCounter counts the voters that returned under a new incarnation after a fault to their disk
// or host. A reboot alone is not a replacement.
const ReplacementCounter = "replacements"

// Options are the parameters of Run.
type Options struct {
	BinaryPath     string
	ServeArguments []string
	// IsProduction adds TLS, users, an encrypted archive and a memory limit, and their checks.
	IsProduction bool
	// OutputDirectory receives one directory per cluster. That of a failed cluster is kept.
	OutputDirectory string
	// Cluster number i uses Seed + i, which fixes its choice of faults but not their timing.
	Seed                    uint64
	ClusterCount, NodeCount int
	// ClientCount and CallsPerSecond are per cluster.
	ClientCount, CallsPerSecond int
	// The run ends at the first of these limits that is positive. RoundCount is per cluster.
	Duration                     time.Duration
	ReplacementCount, RoundCount int
	// Faults restricts the run to these names from ListFaults. Empty means all.
	Faults []string
	// RecoveryTimeout limits the time from the end of a fault to full strength.
	RecoveryTimeout time.Duration
	// MaxStall limits the time without an acknowledged write during a partial fault. Default: RecoveryTimeout.
	MaxStall time.Duration
	Logger   *slog.Logger
}

func (o Options) validate() error {
	for _, name := range o.Faults {
		if !slices.Contains(ListFaults(), name) {
			return fmt.Errorf("fault %q is not one of %v", name, ListFaults())
		}
	}
	switch {
	case o.NodeCount < minVoterCount || o.NodeCount > maxVoterCount:
		return fmt.Errorf("node count %d is outside the range %d to %d", o.NodeCount, minVoterCount, maxVoterCount)
	case min(o.ClusterCount, o.ClientCount, o.CallsPerSecond) < 1:
		return fmt.Errorf("cluster count %d, client count %d and rate %d must be positive", o.ClusterCount, o.ClientCount, o.CallsPerSecond)
	case o.Duration <= 0 && o.ReplacementCount <= 0 && o.RoundCount <= 0:
		return errors.New("a duration, a replacement count or a round count is required")
	}
	return nil
}

// counters are shared by all clusters of a run.
type counters struct {
	mutex  sync.Mutex
	values map[string]int
}

// addCount returns the new value.
func (c *counters) addCount(name string, increment int) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.values[name] += increment
	return c.values[name]
}

func formatCallCounter(route protocol, outcome history.Outcome) string {
	return "calls/" + string(route) + "/" + string(outcome)
}

// Run returns counts of what it did. Its error wraps history.ErrViolation if a safety promise was broken;
// a cluster that does not recover, or a process that exits without cause, is an error too.
func Run(ctx context.Context, options Options) (map[string]int, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	totals := &counters{values: map[string]int{}}
	group, ctx := errgroup.WithContext(ctx)
	for number := range uint64(options.ClusterCount) {
		group.Go(func() error { return runTrial(ctx, options, options.Seed+number, totals) })
	}
	err := group.Wait()
	for _, route := range protocols {
		if err == nil && totals.values[formatCallCounter(route, history.Acknowledged)] == 0 {
			err = fmt.Errorf("no call through %s was acknowledged, so the run proves nothing about it", route)
		}
	}
	for _, workload := range listWorkloads {
		if err == nil && totals.values[workload.getCounterName()] == 0 {
			err = fmt.Errorf("no transaction of the workload %s was acknowledged, so the run proves nothing about it", workload.name)
		}
	}
	if err == nil && totals.values[followerReadCounter] == 0 {
		err = errors.New("no follower executed a read, so the run proves nothing about such reads")
	}
	return maps.Clone(totals.values), err
}
