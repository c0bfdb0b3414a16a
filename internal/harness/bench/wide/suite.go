// Package wide times many kinds of SQL work through ordinary drivers, and checks the answers.
package wide

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/harness/workload/generator"
)

// The range of Suite.TicketCount. Titles are unique within it.
const (
	MinimumTicketCount = 10_000
	MaximumTicketCount = 100_000_000
)

const dialConcurrency = 32

// Suite is the state of the cases on one database.
type Suite struct {
	// TicketCount is the size of the largest table. The cases of fixed size scale with it.
	TicketCount int64
	// Duration is the length of each case that has no fixed size.
	Duration time.Duration
	Seed     uint64

	// The counters are the numbers of rows that the cases have inserted so far.
	commentCount, attachmentCount, importCount atomic.Int64
	conflictCount                              atomic.Int64
}

// Case is one kind of work.
type Case struct {
	Name            string
	ConnectionCount int
	// unit names what Outcome.PerSecond counts.
	unit              string
	needsTransactions bool
	// countOperations, if set, gives the case a fixed size.
	countOperations func(ticketCount int64) int64
	// prepare and check may be nil, and are not timed.
	prepare, check func(*worker, context.Context) error
	// operate returns the number of units that it completed.
	operate func(*worker, context.Context) (int64, error)
}

// Outcome is the result of one case on one endpoint.
type Outcome struct {
	Case      string                 `json:"case"`
	Endpoint  string                 `json:"endpoint"`
	Unit      string                 `json:"unit"`
	PerSecond float64                `json:"per_second"`
	Latency   generator.Distribution `json:"latency"`
	// ConflictCount is the number of transactions that were rolled back and retried.
	ConflictCount int64  `json:"conflicts,omitempty"`
	Error         string `json:"error,omitempty"`
}

// worker is one connection of a case.
type worker struct {
	*Suite
	connection
	number    int
	random    *rand.Rand
	latencies []time.Duration
	unitCount int64
}

// IsSupportedBy reports whether the endpoint's interface can express the case.
func (c Case) IsSupportedBy(endpoint Endpoint) bool {
	return endpoint.hasTransactions || !c.needsTransactions
}

// MeasureCase runs one case. Calls must not overlap.
func (s *Suite) MeasureCase(ctx context.Context, c Case, endpoint Endpoint) Outcome {
	outcome := Outcome{Case: c.Name, Endpoint: endpoint.Name, Unit: c.unit}
	workers := make([]*worker, c.ConnectionCount)
	err := s.connectWorkers(ctx, endpoint, workers)
	if err == nil && c.prepare != nil {
		err = c.prepare(workers[0], ctx)
	}
	if err == nil {
		err = s.timeOperations(ctx, c, workers, &outcome)
	}
	if err == nil && c.check != nil {
		err = c.check(workers[0], ctx)
	}
	if err != nil {
		outcome.Error = err.Error()
	}
	for _, worker := range workers {
		if worker != nil {
			worker.close()
		}
	}
	return outcome
}

func (s *Suite) connectWorkers(ctx context.Context, endpoint Endpoint, workers []*worker) error {
	s.Seed++
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(dialConcurrency)
	for number := range workers {
		group.Go(func() error {
			connection, err := endpoint.connect(ctx)
			if err == nil {
				workers[number] = &worker{
					Suite: s, connection: connection, number: number, random: rand.New(rand.NewPCG(s.Seed, uint64(number))),
				}
			}
			return err
		})
	}
	return group.Wait()
}

func (s *Suite) timeOperations(ctx context.Context, c Case, workers []*worker, outcome *Outcome) error {
	var startedCount atomic.Int64
	var group errgroup.Group
	start := time.Now()
	hasWork := func() bool {
		if c.countOperations != nil {
			return startedCount.Add(1) <= c.countOperations(s.TicketCount)
		}
		return time.Since(start) < s.Duration
	}
	// An operation that completes no unit is background work, which may outlast the measurement.
	endTimes := make([]time.Duration, len(workers))
	for _, worker := range workers {
		group.Go(func() error {
			for hasWork() {
				operationStart := time.Since(start)
				unitCount, err := c.operate(worker, ctx)
				if err != nil {
					return err
				}
				if unitCount > 0 {
					endTimes[worker.number] = time.Since(start)
					worker.latencies = append(worker.latencies, endTimes[worker.number]-operationStart)
					worker.unitCount += unitCount
				}
			}
			return nil
		})
	}
	err := group.Wait()
	var latencies generator.Histogram
	elapsed := max(slices.Max(endTimes), 1)
	for _, worker := range workers {
		outcome.PerSecond += float64(worker.unitCount) / elapsed.Seconds()
		for _, latency := range worker.latencies {
			latencies.AddDuration(latency)
		}
	}
	outcome.Latency, outcome.ConflictCount = latencies.GetDistribution(), s.conflictCount.Swap(0)
	return err
}

// checkInteger runs a query that returns one integer.
func (w *worker) checkInteger(ctx context.Context, sql string, expected int64) error {
	var actual int64
	if err := queryRow(ctx, w, sql, nil, &actual); err != nil {
		return err
	}
	return checkEqual(sql, actual, expected)
}
