// Package health measures the conditions of this node for package placement, which compares the members,
// and presents the result to operators.
package health

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"quorate/internal/consensus/placement"
	"quorate/internal/consensus/replicator"
	"quorate/internal/node/traffic"
	"quorate/internal/peer/transport"
	"quorate/internal/platform/latency"
	"quorate/internal/platform/scheduler"
	"quorate/internal/platform/timeutil"
)

const (
	samplesPerInterval = 5
	sampleInterval     = placement.Interval / samplesPerInterval
	// timerTolerance is the lateness of a timer that says nothing about requests: a polling worker runs its
	// timers only every few milliseconds.
	timerTolerance = 5 * time.Millisecond
	// clientHistoryLength is the number of intervals that the clients' percentiles cover.
	clientHistoryLength = 5
)

// Config holds the parts of a node that a Service uses.
type Config struct {
	Replicator *replicator.Replicator
	Transport  *transport.Transport
	Traffic    *traffic.Meter
	Logger     *slog.Logger
	// DiskProbePath names a temporary file on the data volume.
	DiskProbePath     string
	IsInPreferredZone bool
	// IsEnabled reports whether every member can decode health messages.
	IsEnabled func() bool
	// IsWaitingForDisk reports whether the writer of the page store waits now.
	IsWaitingForDisk func() bool
	// CanLead, HasRunningJob and IsCold supply the fields of placement.Conditions.
	CanLead, HasRunningJob, IsCold func() bool
}

// Service is the health monitor of one node. Its exported methods are safe for concurrent use.
type Service struct {
	config Config
	disk   diskSensor

	// Run owns these fields.
	queueDelays                 placement.Window
	processorTimes, elapsedTime placement.Window
	processorTime, intervalEnd  time.Duration
	clientReads, clientWrites   [clientHistoryLength]latency.Totals
	losses                      lossSensor
	intervalCount               int
	logged                      loggedVerdicts
}

// New returns a Service that measures nothing before Run.
func New(config Config) *Service { return &Service{config: config} }

// Run samples the node until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var probes sync.WaitGroup
	defer probes.Wait()
	s.processorTime, s.intervalEnd = timeutil.GetProcessCPUTime(), timeutil.ReadMonotonicClock()
	for sampleCount := 1; ; sampleCount++ {
		// A fixed delay would lock to the period of a processor quota, and always end while the process may run.
		delay := sampleInterval/2 + rand.N(sampleInterval)
		dueTime := timeutil.ReadMonotonicClock() + delay
		if !timeutil.Sleep(ctx, delay) {
			return
		}
		s.sampleQueueDelay(dueTime)
		s.disk.addSample(s.config.IsWaitingForDisk())
		if sampleCount%samplesPerInterval == 0 {
			conditions, assessment := s.endInterval(), s.config.Replicator.GetAssessment()
			if s.config.IsEnabled() {
				s.config.Replicator.SetConditions(conditions)
			}
			if s.disk.claimProbe(assessment) {
				probes.Go(func() { s.disk.runProbe(ctx, s.config.DiskProbePath, assessment.Self.IsLeader) })
			}
			s.logVerdicts(assessment)
		}
	}
}

// sampleQueueDelay times a task that stands for a request that arrived at dueTime.
func (s *Service) sampleQueueDelay(dueTime time.Duration) {
	submitTime := timeutil.ReadMonotonicClock()
	var wait time.Duration
	scheduler.Run(scheduler.PriorityClient, func() { wait = timeutil.ReadMonotonicClock() - submitTime })
	if lateness := submitTime - dueTime; lateness > timerTolerance {
		wait += lateness
	}
	latency.Queue.Record(wait)
	s.queueDelays.AddSample(wait)
}

func (s *Service) endInterval() placement.Conditions {
	processorCount := scheduler.GetProcessorCount()
	now, processorTime := timeutil.ReadMonotonicClock(), timeutil.GetProcessCPUTime()
	s.elapsedTime.AddSample(now - s.intervalEnd)
	s.processorTimes.AddSample((processorTime - s.processorTime) / time.Duration(processorCount))
	s.processorTime, s.intervalEnd = processorTime, now

	slot := s.intervalCount % clientHistoryLength
	reads, writes := s.config.Traffic.SumClientCalls()
	conditions := placement.Conditions{
		QueueDelay: s.queueDelays.ComputeRootMeanSquare(), LastingQueueDelay: s.queueDelays.ComputeLastingMean(),
		DiskWait: s.disk.waits.ComputeMean(), DiskProbeTime: s.disk.getProbeTime(),
		ClientReadP99: findP99(reads.Subtract(s.clientReads[slot])), ClientWriteP99: findP99(writes.Subtract(s.clientWrites[slot])),
		UtilizationPercent: uint64(100 * s.processorTimes.ComputeMean() / s.elapsedTime.ComputeMean()), ProcessorCount: uint64(processorCount),
		CannotLead: !s.config.CanLead(), IsInPreferredZone: s.config.IsInPreferredZone, HasRunningJob: s.config.HasRunningJob(),
		IsCold: s.config.IsCold(),
	}
	s.losses, conditions.LossRates = s.losses.measureRates(s.config.Replicator.GetAssessment().Members, s.config.Transport.CountSegments)
	s.clientReads[slot], s.clientWrites[slot] = reads, writes
	s.intervalCount++
	for _, window := range []*placement.Window{&s.queueDelays, &s.processorTimes, &s.elapsedTime, &s.disk.waits} {
		window.Advance()
	}
	return conditions
}

func findP99(totals latency.Totals) time.Duration {
	return time.Duration(totals.FindQuantile(0.99) * float64(time.Second))
}

// IsSheddingClients reports whether this node should ask its clients to use other members.
func (s *Service) IsSheddingClients() bool { return isShedding(s.config.Replicator.GetAssessment()) }

func isShedding(assessment *placement.Assessment) bool {
	return assessment.Self != nil && assessment.Self.ClientShare == 0
}
