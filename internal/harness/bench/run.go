package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"quorate/internal/harness/workload"
	"quorate/internal/harness/workload/generator"
	"quorate/internal/platform/timeutil"
)

// Case is one load to measure.
type Case struct {
	Protocol string `json:"protocol"`
	// Mix is a key of workload.Mixes.
	Mix string `json:"mix"`
	// Rate is in requests per second, or 0 for a closed loop.
	Rate            int `json:"rate"`
	ConnectionCount int `json:"connections"`
	// IsSerializable is workload.Variant.IsSerializable.
	IsSerializable bool `json:"serializable,omitempty"`
}

func (c Case) isInteractive() bool { return workload.Mixes[c.Mix].Style != workload.StyleAtomic }

// String returns a name that is also valid in file names.
func (c Case) String() string {
	name := fmt.Sprintf("%s-%s-c%d", c.Protocol, c.Mix, c.ConnectionCount)
	if c.Rate > 0 {
		name += fmt.Sprintf("-r%d", c.Rate)
	}
	if c.IsSerializable {
		name += "-serializable"
	}
	return name
}

// Options are the parameters of a freight benchmark.
type Options struct {
	SystemOptions
	Schema        workload.Schema
	ShipmentCount int64
	// KeepsData leaves the local servers' data in a subdirectory of Cluster.Directory, and reuses it.
	KeepsData bool
	// EvictsKernelCache makes each miss in a local node's own cache a read from the device.
	EvictsKernelCache bool
	// ExtraReadRate adds reads per second, with the keys of the mix, to each case.
	ExtraReadRate int
	// Seed selects the data, the hot keys, the requests and the targets.
	Seed uint64
	// Partition makes this process one of several clients, which divide the keys, the rate and the connections.
	Partition workload.Partition
	// StartTime, unless it is zero, is when the first case begins to connect.
	StartTime time.Time
	// Cases run in order on the same data.
	Cases            []Case
	Duration, Warmup time.Duration
	// RequestTimeout is generator.Options.Timeout.
	RequestTimeout time.Duration
	// DriverTimeout, ThreadCount and Pacing are those of generator.Options.
	DriverTimeout time.Duration
	ThreadCount   int
	Pacing        string
	// ChurnInterval, if positive, is the time between replacements.
	ChurnInterval time.Duration
	// StopMethods stop the replaced nodes, in rotation. If it is empty, all get SIGKILL.
	StopMethods []string
	// ReportSeconds, if positive, is the period of progress lines.
	ReportSeconds int
	// CaptureProfiles writes CPU profiles of the leader and of this process to OutputDirectory.
	CaptureProfiles bool
	// RecordsTimelines lists the steps of the nodes and the clients after each fault of MeasureFailover.
	RecordsTimelines bool
}

func (o Options) validate() error {
	switch {
	case len(o.Cases) == 0:
		return errors.New("no case is selected")
	case o.Duration < 0 || o.ChurnInterval < 0:
		return fmt.Errorf("duration %s and churn interval %s must not be negative", o.Duration, o.ChurnInterval)
	case o.ChurnInterval > 0 && (!o.isLocalQuorate() || o.Cluster.NodeCount < 3):
		return errors.New("churn needs a local Quorate cluster of at least 3 nodes")
	case o.Routing == RoutingFollowers && o.isLocalQuorate() && o.Cluster.NodeCount == 1:
		return errors.New("a single node has no followers to connect through")
	case o.EvictsKernelCache && !o.isLocalQuorate():
		return errors.New("eviction of the kernel's cache needs a local Quorate cluster")
	case (o.CoresPerNode != 0 || o.KeepsData) && (o.PostgresURL != "" || len(o.Client.URLs) > 0):
		return errors.New("a processor limit and kept data need local servers")
	case o.KeepsData && o.Cluster.Directory == "":
		return errors.New("kept data needs a data directory")
	case o.Partition.Count() > 1 && (o.StartTime.IsZero() || o.PostgresURL == "" && len(o.Client.URLs) == 0):
		return errors.New("several clients need a running database and a common start time")
	case o.CaptureProfiles && o.OutputDirectory == "":
		return errors.New("CPU profiles need an output directory")
	}
	for _, loadCase := range o.Cases {
		if _, found := workload.Mixes[loadCase.Mix]; !found {
			return fmt.Errorf("mix %q is not one of %q", loadCase.Mix, slices.Sorted(maps.Keys(workload.Mixes)))
		}
		if loadCase.Protocol != ProtocolPostgres && (loadCase.Protocol != ProtocolHTTP || o.isPostgres() || o.usesPostgresDatabase()) {
			return fmt.Errorf("protocol %q is neither %q nor, for the database quorate, %q", loadCase.Protocol, ProtocolPostgres, ProtocolHTTP)
		}
		if loadCase.isInteractive() && (loadCase.Protocol != ProtocolPostgres || o.Schema != workload.SchemaFreight) {
			return fmt.Errorf("mix %q needs protocol %q and schema %q", loadCase.Mix, ProtocolPostgres, workload.SchemaFreight)
		}
		if o.ExtraReadRate < 0 || o.ExtraReadRate > 0 && loadCase.Rate <= 0 {
			return fmt.Errorf("extra read rate %d and rate %d must both be positive", o.ExtraReadRate, loadCase.Rate)
		}
		if err := o.buildGeneratorOptions(loadCase).Validate(); err != nil {
			return err
		}
	}
	return errors.Join(checkNames("stop method", o.StopMethods, ListStopMethods()),
		checkNames("routing", []string{cmp.Or(o.Routing, RoutingLeader)}, ListRoutings()))
}

func (o Options) buildGeneratorOptions(loadCase Case) generator.Options {
	mix, rate := workload.Mixes[loadCase.Mix], float64(loadCase.Rate+o.ExtraReadRate)
	if o.ExtraReadRate > 0 {
		mix.WriteFraction *= float64(loadCase.Rate) / rate
	}
	clientCount := o.Partition.Count()
	return generator.Options{
		Mix: mix, Seed: o.Seed, Rate: rate / float64(clientCount), ConnectionCount: loadCase.ConnectionCount / clientCount,
		ThreadCount: o.ThreadCount, Pacing: o.Pacing, Timeout: o.RequestTimeout, DriverTimeout: o.DriverTimeout, Warmup: o.Warmup,
	}
}

// session is one case in progress.
type session struct {
	*system
	options     Options
	load        *generator.Run
	measurement Measurement
	// baselineEnd is the time from which no second belongs to the baseline phase.
	baselineEnd time.Duration
}

// script runs beside the load, which ends when script returns.
type script func(context.Context, *session) error

// Run measures each case, with churn if requested, and then audits the database.
func Run(ctx context.Context, options Options) (Result, error) {
	return runBenchmark(ctx, options, runSteadyLoad)
}

// Load loads the data unless it is present, and measures nothing.
func Load(ctx context.Context, options Options) error {
	if !options.KeepsData && options.PostgresURL == "" && len(options.Client.URLs) == 0 {
		return errors.New("loading alone needs a running database or kept data")
	}
	return useLoadedSystem(ctx, options, func(*system) error { return nil })
}

func runSteadyLoad(ctx context.Context, s *session) error {
	if s.options.ChurnInterval > 0 {
		if err := runChurn(ctx, s, func(elapsed time.Duration) bool { return elapsed >= s.options.Duration }); err != nil {
			return err
		}
	}
	return s.load.WaitUntil(ctx, s.options.Duration)
}

func runBenchmark(ctx context.Context, options Options, runScript script) (result Result, err error) {
	err = useLoadedSystem(ctx, options, func(s *system) error {
		result = s.measureCases(ctx, options, runScript)
		return ctx.Err()
	})
	if err == nil {
		err = options.saveResult(result)
	}
	return result, err
}

func useLoadedSystem(ctx context.Context, options Options, use func(*system) error) error {
	dataset, err := workload.NewDataset(options.Schema, options.ShipmentCount, options.Seed)
	if err = errors.Join(err, options.validate()); err != nil {
		return err
	}
	for _, loadCase := range options.Cases {
		options.Postgres.connectionCount = max(options.Postgres.connectionCount, loadCase.ConnectionCount)
	}
	if options.KeepsData {
		program := filepath.Base(options.Cluster.BinaryPath)
		if options.isPostgres() {
			program = "postgres"
		}
		options.Cluster.Directory = filepath.Join(options.Cluster.Directory,
			fmt.Sprintf("%s-%s-%d-n%d", program, options.Schema, options.ShipmentCount, options.Cluster.NodeCount))
		options.Cluster.Persistent = true
	}
	return useSystem(ctx, options.SystemOptions, func(s *system) error {
		if err := s.loadFreight(ctx, dataset, options.Partition); err != nil {
			return err
		}
		if delay := time.Until(options.StartTime); !options.StartTime.IsZero() && (delay < 0 || !timeutil.Sleep(ctx, delay)) {
			return cmp.Or(ctx.Err(), fmt.Errorf("the start time passed %s before this client was ready", -delay.Round(time.Millisecond)))
		}
		return use(s)
	})
}

// measureCases records a failure in the result instead of returning it, so that the measurements
// before it and the audit are still reported.
func (s *system) measureCases(ctx context.Context, options Options, runScript script) Result {
	result := Result{System: s.name, Schema: options.Schema, Seed: options.Seed, ShipmentCount: s.ledger.Dataset().ShipmentCount}
	for _, loadCase := range options.Cases {
		session := &session{system: s, options: options, measurement: Measurement{Case: loadCase}, baselineEnd: math.MaxInt64}
		err := session.measureLoad(ctx, runScript)
		if session.load != nil {
			result.Measurements = append(result.Measurements, session.measurement)
		}
		if err != nil {
			result.addError(loadCase.String(), err)
			break
		}
		if m := &session.measurement; len(options.Cases) > 1 {
			options.printProgress("  %-30s %7.0f requests/s, read p99 %.2f ms, write p99 %.2f ms",
				m.Case, m.Throughput, m.Reads.P99, m.Writes.P99)
		}
	}
	if ctx.Err() == nil {
		s.auditSystem(ctx, &result, options.Partition)
	}
	return result
}

func (s *session) startLoad(ctx context.Context) (err error) {
	loadCase := s.measurement.Case
	options, routers := s.options.buildGeneratorOptions(loadCase), s.routers[loadCase.Protocol]
	options.Router, options.Ledger = &routers.selected, s.ledger
	if s.options.Routing == RoutingSpreadReads && s.tracker != nil {
		options.WriteRouter = &routers.leader
	}
	if loadCase.Protocol == ProtocolHTTP {
		options.Protocol = generator.NewHTTP(s.wireConfig.TLSConfig, s.wireConfig.User, s.wireConfig.Password, s.options.Schema)
	} else {
		options.Protocol = generator.NewPostgres(s.wireConfig, workload.Variant{
			Schema: s.options.Schema, Dialect: s.database.Dialect(), Style: options.Mix.Style, IsSerializable: loadCase.IsSerializable,
		})
	}
	s.load, err = generator.Start(ctx, options)
	return err
}

func (s *session) measureLoad(ctx context.Context, runScript script) (err error) {
	var observers sync.WaitGroup
	defer observers.Wait()
	observerContext, stopObservers := context.WithCancel(ctx)
	defer stopObservers()
	if s.options.EvictsKernelCache {
		observers.Go(func() { s.evictKernelCache(observerContext) })
	}
	if err := s.startLoad(ctx); err != nil {
		return err
	}
	firstTerm := s.getTerm()
	var profileError error
	var voterPhase Phase
	observers.Go(func() { voterPhase = s.watchVoters(observerContext) })
	observers.Go(func() { s.measurement.Resources = s.monitorResources(observerContext) })
	observers.Go(func() { s.measurement.Stages, s.measurement.Hosts = s.monitorStages(observerContext) })
	observers.Go(func() { s.printSamples(observerContext) })
	if s.options.CaptureProfiles {
		observers.Go(func() { profileError = s.captureProfiles(ctx) })
	}
	scriptError := runScript(ctx, s)
	stopObservers()
	s.measurement.Report, err = s.load.Stop()
	observers.Wait()
	s.measurement.ElectionCount = s.getTerm() - firstTerm
	s.completeImpacts()
	s.measurement.Phases = s.summarizePhases(append(s.measurement.Phases, voterPhase, findFollowerPhase(s.measurement.Replacements)))
	return errors.Join(scriptError, err, profileError)
}

func (s *session) printSamples(ctx context.Context) {
	const reportingDelay = 100 * time.Millisecond
	period := s.options.ReportSeconds
	for end := period; period > 0 && s.load.WaitUntil(ctx, time.Duration(end)*time.Second+reportingDelay) == nil; end += period {
		sample := s.load.GetSample(end-period, end)
		s.printEvent("%d requests/s, %d writes/s, read p99 %.2f ms, write p99 %.2f ms, write stall %.0f ms, %d failed",
			sample.SuccessCount()/int64(period), sample.AcknowledgedWriteCount/int64(period),
			sample.Reads.P99, sample.Writes.P99, sample.WriteStall, sample.FailureCount)
	}
}

func (s *session) printEvent(format string, arguments ...any) {
	s.options.printProgress("%7.1f s  %s", s.load.GetElapsed().Seconds(), fmt.Sprintf(format, arguments...))
}

// waitFor lets the load run for duration.
func (s *session) waitFor(ctx context.Context, duration time.Duration) error {
	return s.load.WaitUntil(ctx, s.load.GetElapsed()+duration)
}

func (s *system) auditSystem(ctx context.Context, result *Result, partition workload.Partition) {
	s.options.printProgress("Checking every acknowledged write")
	if s.client != nil && s.cluster != nil {
		result.addError("reconnect to the cluster", s.reconnectQuorate(ctx))
	}
	var err error
	startTime := time.Now()
	result.Audit, err = s.ledger.AuditDatabase(ctx, s.database)
	result.addError("audit the database", err)
	s.options.printProgress("Checked the rows in %.1f s", time.Since(startTime).Seconds())
	if partition.IsFirst() { // Each comparison reads the whole database on every node.
		s.verifyReplicas(ctx, result)
	}
}

// verifyReplicas compares Quorate's replicas, and checks that no local node has exited.
func (s *system) verifyReplicas(ctx context.Context, result *Result) {
	if s.client != nil {
		verification, err := s.client.VerifyReplicas(ctx)
		result.Verification, result.DatabaseBytes = &verification, s.tracker.getLeaderStatus().DatabaseBytes
		result.addError("compare the replicas", err)
	}
	if s.cluster != nil {
		for _, node := range s.cluster.Nodes() {
			result.addError("check the processes", node.CheckUnexpectedExit())
		}
	}
}
