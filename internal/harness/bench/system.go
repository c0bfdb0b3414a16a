// Package bench measures Quorate and PostgreSQL under the freight workload, with and without faults.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/schollz/progressbar/v3"

	"quorate/client"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/workload"
)

// The client protocols.
const (
	ProtocolPostgres = "postgres"
	ProtocolHTTP     = "http"
)

const (
	systemQuorate  = "Quorate"
	systemPostgres = "PostgreSQL"
)

// SystemOptions select the system under test. The first of PostgresURL, Postgres.Prefix and
// Client.URLs that is set decides; by default it is a new local cluster.
type SystemOptions struct {
	PostgresURL string
	Postgres    PostgresOptions
	Client      client.Options
	// Cluster describes the local cluster. A local PostgreSQL uses its NodeCount and Directory.
	Cluster localcluster.Options
	// Database is the Quorate database. It defaults to quorate; any other is an existing PostgreSQL database.
	Database string
	// Routing selects the Quorate nodes to which clients connect. It defaults to RoutingLeader.
	Routing string
	// CoresPerNode, if positive, restricts each local server to that many processors of its own.
	CoresPerNode int
	// RecoveryTimeout limits each wait for a leader or for a node to become a voter.
	RecoveryTimeout time.Duration
	// OutputDirectory, if set, receives results, plots, profiles and the servers' logs.
	OutputDirectory string
	// Progress receives messages while the benchmark runs.
	Progress io.Writer
	// ShowProgressBar means that Progress is a terminal.
	ShowProgressBar bool
}

// system is a running database and the means to reach it.
type system struct {
	options  SystemOptions
	name     string
	database workload.Database
	routers  map[string]*routers // By protocol.
	// wireConfig holds the credentials of the PostgreSQL protocol.
	wireConfig *pgconn.Config
	// postgresURL is set for PostgreSQL.
	postgresURL string
	// client and tracker are set for Quorate.
	client  *client.Client
	tracker *leaderTracker
	// cluster is set for a local Quorate cluster.
	cluster *localcluster.Cluster
	// ledger is set by loadFreight.
	ledger  *workload.Ledger
	closers []func() error
}

// useSystem starts or connects to the system, calls use and releases the system.
func useSystem(ctx context.Context, options SystemOptions, use func(*system) error) (err error) {
	s := &system{options: options, routers: map[string]*routers{ProtocolHTTP: {}, ProtocolPostgres: {}}}
	defer func() {
		for _, closeResource := range slices.Backward(s.closers) {
			err = errors.Join(err, closeResource())
		}
	}()
	if err := s.reserveProcessors(); err != nil {
		return err
	}
	switch {
	case options.PostgresURL != "":
		err = s.connectPostgres(ctx, options.PostgresURL)
	case options.Postgres.Prefix != "":
		err = s.startPostgres(ctx)
	case len(options.Client.URLs) > 0:
		err = s.connectQuorate(ctx, options.Client)
	default:
		err = s.startQuorate(ctx)
	}
	if err != nil {
		return err
	}
	return use(s)
}

func (o SystemOptions) isPostgres() bool { return o.PostgresURL != "" || o.Postgres.Prefix != "" }

func (o SystemOptions) usesPostgresDatabase() bool {
	return o.Database != "" && o.Database != "quorate"
}

func (o SystemOptions) isLocalQuorate() bool { return !o.isPostgres() && len(o.Client.URLs) == 0 }

func (o SystemOptions) printProgress(format string, arguments ...any) {
	fmt.Fprintf(o.Progress, format+"\n", arguments...)
}

// createHosts reserves addresses and directories, which are released after the logs are saved.
func (s *system) createHosts(options localcluster.Options) (*localcluster.Cluster, error) {
	cluster, err := localcluster.New(options)
	if err == nil {
		s.closers = append(s.closers, cluster.Close, func() error { return s.saveLogs(cluster) })
	}
	return cluster, err
}

// loadFreight loads the data unless it is present, waits until the load has left no work behind,
// and opens the ledger.
func (s *system) loadFreight(ctx context.Context, dataset workload.Dataset, partition workload.Partition) error {
	s.options.printProgress("Loading %d shipments (%d rows)", dataset.ShipmentCount, dataset.RowCount())
	start := time.Now()
	bar := progressbar.NewOptions64(dataset.RowCount(), progressbar.OptionSetWriter(s.options.Progress),
		progressbar.OptionSetVisibility(s.options.ShowProgressBar), progressbar.OptionClearOnFinish())
	loaded, err := workload.Load(ctx, s.database, dataset, func(rowCount int64) { _ = bar.Add64(rowCount) })
	if err != nil {
		return fmt.Errorf("load the %s tables: %w", dataset.Schema, err)
	}
	if loaded != dataset {
		s.options.printProgress("Using the %d shipments of an earlier run instead", loaded.ShipmentCount)
	}
	if s.ledger, err = workload.OpenPartitionLedger(ctx, s.database, loaded, partition); err != nil {
		return err
	}
	if err := s.waitForReplicas(ctx); err != nil {
		return err
	}
	s.options.printProgress("Loaded in %.1f s", time.Since(start).Seconds())
	return nil
}

// waitForReplicas waits until each local replica has applied all writes and the disk is idle.
func (s *system) waitForReplicas(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, s.options.RecoveryTimeout)
	defer cancel()
	if s.cluster != nil {
		err = s.waitForQuorateReplicas(ctx)
	} else if s.options.Postgres.Prefix != "" {
		err = errors.Join(s.database.Execute(ctx, "CHECKPOINT"), s.waitForPostgresStandbys(ctx))
		syscall.Sync()
	}
	return err
}
