// Package node connects identity, consensus, transport and the state machine, and offers the
// result to the protocol adapters as a service.Node.
package node

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/consensus/escrow"
	"quorate/internal/consensus/identity"
	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/raftlog"
	"quorate/internal/consensus/replica"
	"quorate/internal/consensus/replicator"
	"quorate/internal/node/advisory"
	"quorate/internal/node/changefeed"
	"quorate/internal/node/health"
	"quorate/internal/node/notification"
	"quorate/internal/node/router"
	"quorate/internal/node/statemachine"
	"quorate/internal/node/temporary"
	"quorate/internal/node/traffic"
	"quorate/internal/node/users"
	"quorate/internal/peer/transport"
	"quorate/internal/platform/timeutil"
	"quorate/internal/service"
	"quorate/internal/storage/changeset"
)

// ErrReopenRequired is wrapped by the error of Run when the node has erased its lineage. The caller
// closes the node and opens it again, and it rejoins as a learner.
var ErrReopenRequired = errors.New("the node must reopen under a new incarnation")

// Node is one member of a cluster. Its components each have their own state, and share the subsystems.
type Node struct {
	*subsystems
	service.Database // It is router.
	*backupService
	*jobAdministration
	*memberAdministration
	*memberRelay
	*userAdministration

	AdvisoryLocks *advisory.Service
	Changes       *changefeed.Service
	// Notifications and TemporarySchemas serve LISTEN and temporary tables in PostgreSQL databases.
	Notifications    *notification.Dispatcher
	TemporarySchemas *temporary.Service

	archives  *archiveManager
	disks     *diskMonitor
	health    *health.Service
	fences    *fenceKeeper
	lostPages *lostPageKeeper
	takeover  *regionTakeover
	locks     *lockRecovery
	logAges   *logAgeGuard
	reports   *reportExchange
	versions  *versionGate

	// bootstrapVeto, if set, says why this process takes no part in creating a cluster.
	bootstrapVeto string
	catchUp       catchUpTracker
	statusHistory traffic.History
}

var _ service.Node = (*Node)(nil)

func newNode(config Config) *Node {
	s := &subsystems{config: config, startTime: time.Now()}
	n := &Node{subsystems: s}
	n.backupService = &backupService{subsystems: s}
	n.jobAdministration = &jobAdministration{subsystems: s}
	n.memberAdministration = &memberAdministration{subsystems: s}
	n.memberRelay = &memberRelay{subsystems: s}
	n.userAdministration = &userAdministration{subsystems: s, getStatus: n.GetStatus}
	n.disks = &diskMonitor{subsystems: s}
	n.locks = &lockRecovery{subsystems: s, relay: n.memberRelay}
	n.reports = &reportExchange{subsystems: s, getStatus: n.GetStatus}
	n.fences, n.logAges = newFenceKeeper(s), &logAgeGuard{subsystems: s}
	n.archives = &archiveManager{subsystems: s, disks: n.disks, reports: n.reports, logAges: n.logAges}
	n.reports.archives, n.lostPages = n.archives, newLostPageKeeper(s, n.archives)
	n.versions = &versionGate{subsystems: s}
	n.takeover = &regionTakeover{subsystems: s, promotions: make(chan membership.ClusterID, 1)}
	return n
}

// Open loads the node's state. peerListener is nil for a standalone node.
func Open(config Config, peerListener net.Listener) (*Node, error) {
	n := newNode(config)
	identityConfig, err := config.buildIdentityConfig()
	if err != nil {
		return nil, err
	}
	if n.identity, err = identity.Open(identityConfig); err != nil {
		return nil, err
	}
	n.self = &membership.Process{NodeID: config.NodeID, Lineage: n.identity.ProcessLineage(), Addresses: config.Addresses}
	config.Logger.Info("opened the data directory", "incarnation", n.self.Incarnation().String(),
		"verdict", n.identity.Continuity, "reason", n.identity.Reason)
	if !n.identity.HasToken && len(config.Join) > 0 {
		config.Logger.Warn("--runtime-dir is not on tmpfs, so every restart changes the incarnation",
			"runtime_dir", config.RuntimeDirectory)
	}
	n.bootstrapVeto = n.findBootstrapVeto()
	if n.bootstrapVeto != "" {
		config.Logger.Info("this node is empty and waits for its cluster", "detail", n.bootstrapVeto)
	}
	if err := n.connectComponents(peerListener); err != nil {
		return nil, errors.Join(err, n.identity.Close())
	}
	n.users, err = users.NewStore(n.machine, config.AdminPassword)
	n.createRouter()
	n.health = n.newHealthService()
	n.logAges.judgeLogAge()
	n.router.ObserveCommit(n.machine.Store.LastCheckpoint().Index)
	if err := errors.Join(err, n.disks.measureDiskSpace(), n.archives.openArchiver(), n.openChangeFeed()); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	n.warnAboutAutomaticBootstrap()
	return n, nil
}

func (n *Node) connectComponents(peerListener net.Listener) error {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // Documented never to fail.
	log := replicator.NewReadAheadLog(&spaceCheckingLog{Log: holdingLog{n.identity, n.fences.watcher}, makeRoom: n.disks.makeRoomForLog})
	core, err := replica.New(replica.Config{Config: raft.Config{
		Self: n.self, Join: n.config.Join, BootstrapExpect: n.config.BootstrapExpect, IsBootstrapVetoed: n.bootstrapVeto != "",
		Restored: n.identity.Restored, Log: log, PrefetchEntries: log.PrefetchEntries, Counters: n.identity,
		Random: rand.New(rand.NewChaCha8(seed)), Now: time.Now(), MaxClusterVersion: changeset.LatestFormat,
		ElectionTimeout: n.config.ElectionTimeout, HeartbeatInterval: n.config.ElectionTimeout / 10,
	}, ReadClock: timeutil.ReadMonotonicClock, Escrow: escrow.Config{Witness: n.identity, ShutdownRecord: n.identity.PendingShutdownRecord()}})
	if err != nil {
		return err
	}
	if err := n.fences.restoreFence(core); err != nil {
		return err
	}
	n.versions.diskVersion = n.versions.readLoggedClusterVersion()
	n.transport = transport.New(peerListener, n.buildTransportOptions())
	core.EnableQuorumReads()
	n.replicator = replicator.New(core, n.transport, log)
	options := statemachine.Options{
		Tuning: n.config.Tuning, DataDirectory: n.config.DataDirectory, Log: n.identity, Logger: n.config.Logger,
		CheckPageLoss: n.lostPages.checkPageLoss,
	}
	options.Writer.GrowthBudget, options.Writer.GetBatchWindow = &n.disks.growthBudget, n.replicator.GetBatchWindow
	if len(n.config.Join) > 0 {
		options.DialSource = n.dialSnapshotSource
	}
	n.machine, err = statemachine.Open(n.replicator, options)
	return err
}

func (n *Node) createRouter() {
	n.router = router.New(router.Config{
		Self: n.self.Incarnation(), Replicator: n.replicator, Machine: n.machine, Users: n.users, Traffic: &n.traffic,
		HasCurrentUsers: n.hasCurrentUsers, IsStandalone: len(n.config.Join) == 0,
		ElectionTimeout: n.config.ElectionTimeout, ReportLifetime: reportLifetime,
	})
	n.Database = n.router
	for _, component := range []interface{ registerMethods() }{
		n.backupService, n.jobAdministration, n.memberAdministration, n.memberRelay, n.userAdministration,
		n.archives, n.locks, n.lostPages, n.reports,
	} {
		component.registerMethods()
	}
	n.AdvisoryLocks = advisory.New(advisory.Config{Replicator: n.replicator, Machine: n.machine, Router: n.router})
	n.Notifications = notification.New(notification.Config{Database: n.router, GetLocalVersion: func() uint64 { return n.machine.Database.Store.Sequence() }})
	n.TemporarySchemas = temporary.New(temporary.Config{Replicator: n.replicator, Router: n.router})
	n.machine.Transactions.WaitForOrigins = n.locks.waitForLockOrigins
}

const feedDirectoryName = "feed"

func (n *Node) openChangeFeed() (err error) {
	n.Changes, err = changefeed.Open(changefeed.Config{
		Self: n.self.Incarnation(), Directory: filepath.Join(n.config.DataDirectory, feedDirectoryName), Replicator: n.replicator, Machine: n.machine, Router: n.router,
		MaxRetainedBytes: n.config.MaxFeedBytes, GetHeadroomBytes: func() int64 { return n.disks.status.Load().HeadroomBytes },
		GetPeerClient: n.getRelayClient, WaitForLeaderState: n.waitForLeaderState, Logger: n.config.Logger,
	})
	return err
}

// Run takes part in the cluster until ctx ends or the node fails.
func (n *Node) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	n.identity.SetSpaceWaiter(n.disks.newSpaceWaiter(ctx, "log"))
	n.machine.SetSpaceWaiter(n.disks.newDatabaseSpaceWaiter(ctx))
	group.Go(func() error {
		defer n.router.Stop()
		return n.replicator.Run(ctx)
	})
	for _, run := range []func(context.Context) error{
		n.machine.Run, n.Changes.Run, n.AdvisoryLocks.Run, n.Notifications.Run, n.TemporarySchemas.Run, n.memberRelay.run, n.userAdministration.run,
		n.archives.run, n.disks.run, n.reports.run, n.versions.raiseClusterVersion, n.versions.stopAtOutdatedPeer,
		n.fences.run, n.takeover.run, n.logAges.run, n.lostPages.run, logScrubber{n.subsystems}.run,
	} {
		group.Go(func() error { return run(ctx) })
	}
	group.Go(func() error {
		return runTasks(ctx, n.followState, n.health.Run, n.sampleProgress, n.maintainToken, n.monitorPeerCertificate)
	})
	if len(n.config.Join) > 0 {
		n.transport.Start()
		defer n.transport.Close()
	}
	err := n.finishEscrow(group.Wait())
	if !errors.Is(err, raft.ErrRolledBack) && !errors.Is(err, raftlog.ErrCorrupt) {
		return err
	}
	if eraseError := n.identity.EraseLineageAfter(err); eraseError != nil {
		return errors.Join(err, eraseError)
	}
	return fmt.Errorf("%w: %w", ErrReopenRequired, err)
}

// Close releases the node's files. Run must have returned.
func (n *Node) Close() error {
	return errors.Join(n.machine.Close(), n.identity.Close())
}

// ResolveCommit implements service.CommitResolver.
func (n *Node) ResolveCommit(ctx context.Context, idempotencyKey string, sinceIndex uint64) (bool, error) {
	return n.router.ResolveCommit(ctx, idempotencyKey, sinceIndex)
}
