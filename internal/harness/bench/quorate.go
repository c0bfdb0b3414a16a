package bench

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"quorate/api"
	"quorate/client"
	"quorate/internal/harness/workload"
)

func (s *system) startQuorate(ctx context.Context) (err error) {
	if s.cluster, err = s.createHosts(s.options.Cluster); err != nil {
		return err
	}
	s.options.printProgress("Starting %d Quorate nodes in %s", s.options.Cluster.NodeCount, s.cluster.Directory())
	if err := s.restoreFullStrength(ctx); err != nil {
		return fmt.Errorf("start the cluster: %w", err)
	}
	return s.connectQuorate(ctx, s.cluster.GetClientOptions())
}

// restoreFullStrength resumes or starts each local node and waits until each is a ready voter or
// a standby.
func (s *system) restoreFullStrength(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, s.options.RecoveryTimeout)
	defer cancel()
	for _, node := range s.cluster.Nodes() {
		node.Resume()
	}
	if err := s.cluster.StartNodes(); err != nil {
		return err
	}
	err := s.cluster.WaitForFullStrength(ctx)
	if err == nil {
		err = s.waitForEachNode(ctx, func(status api.Status) bool { return status.Ready || isStandby(status) })
	}
	return err
}

func isStandby(status api.Status) bool {
	return status.CatchUp != nil && status.CatchUp.Phase == api.PhaseStandby
}

func (s *system) waitForEachNode(ctx context.Context, condition func(api.Status) bool) error {
	for _, node := range s.cluster.Nodes() {
		if _, err := node.WaitForStatus(ctx, condition); err != nil {
			return err
		}
	}
	return nil
}

func (s *system) connectQuorate(ctx context.Context, options client.Options) (err error) {
	firstContactTimeout := cmp.Or(options.RetryTimeout, s.options.RecoveryTimeout)
	options.RetryTimeout, options.User, options.DisableLeaderTracking = s.options.RecoveryTimeout,
		cmp.Or(options.User, api.DefaultUser), false
	if strings.HasPrefix(options.URLs[0], "https://") {
		options.TLSConfig = cmp.Or(options.TLSConfig, &tls.Config{})
	} else if strings.HasPrefix(options.URLs[0], "http://") {
		options.TLSConfig = nil
	}
	dialect := workload.DialectSQLite
	if s.options.usesPostgresDatabase() {
		options.Database, dialect = s.options.Database, workload.DialectQuoratePostgres
	}
	if s.client, err = client.New(options); err != nil {
		return err
	}
	config, err := pgconn.ParseConfig("host=localhost dbname=quorate sslmode=disable")
	if err != nil {
		return err
	}
	config.User, config.Password, config.TLSConfig = options.User, options.Password, options.TLSConfig
	config.Database = cmp.Or(options.Database, config.Database)
	s.name, s.database = systemQuorate, workload.NewClientDatabase(s.client, dialect)
	s.wireConfig = config
	s.tracker = startLeaderTracker(ctx, options, s.routers, cmp.Or(s.options.Routing, RoutingLeader))
	s.closers = append(s.closers, func() error { s.tracker.stop(); s.client.Close(); return nil })
	return s.tracker.waitForFirstLeader(firstContactTimeout)
}

// reconnectQuorate replaces the client, because churn can move every node away from the addresses
// that an idle client knows.
func (s *system) reconnectQuorate(ctx context.Context) error {
	s.tracker.stop()
	s.client.Close()
	return s.connectQuorate(ctx, s.cluster.GetClientOptions())
}

func (s *system) waitForQuorateReplicas(ctx context.Context) error {
	leaderStatus, err := s.client.GetStatus(ctx)
	if err != nil {
		return err
	}
	return s.waitForEachNode(ctx, func(status api.Status) bool { return status.Ready && status.AppliedIndex >= leaderStatus.CommitIndex })
}

// getTerm returns 0 for PostgreSQL.
func (s *system) getTerm() uint64 {
	if s.tracker == nil {
		return 0
	}
	return s.tracker.getLeaderStatus().Term
}
