// Package node connects identity, consensus, transport and the state machine, and offers the
// result to the protocol adapters as a service.Node.
package node

import (
	"context"
	cryptorand "crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/api"
	"quorate/internal/consensus/escrow"
	"quorate/internal/consensus/identity"
	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/raftlog"
	"quorate/internal/consensus/replica"
	"quorate/internal/consensus/replicator"
	"quorate/internal/node/archiver"
	"quorate/internal/node/router"
	"quorate/internal/node/statemachine"
	"quorate/internal/node/traffic"
	"quorate/internal/node/users"
	"quorate/internal/peer/transport"
	"quorate/internal/platform/timeutil"
	"quorate/internal/service"
	"quorate/internal/storage/changeset"
	"quorate/internal/storage/diskprobe"
	"quorate/internal/storage/diskspace"
	"quorate/internal/storage/filesystem"
)

// ErrReopenRequired is wrapped by the error of Run when the node has erased its lineage. The caller
// closes the node and opens it again, and it rejoins as a learner.
var ErrReopenRequired = errors.New("the node must reopen under a new incarnation")

// Config configures Open.
type Config struct {
	Version          string
	ClusterName      string
	NodeID           membership.NodeID
	DataDirectory    string
	RuntimeDirectory string
	Addresses        membership.Addresses
	// Join is empty for a standalone node.
	Join            []string
	BootstrapExpect int
	ElectionTimeout time.Duration
	Tuning          statemachine.Tuning
	Archive         archiver.Options
	PeerTLS         *tls.Config
	PeerCAFile      string // It is empty unless PeerTLS uses an operator's CA.
	// AcceptDataLoss lets a node serve although its log is known to have lost entries that no peer can supply.
	AcceptDataLoss bool
	// DiscardedClusterIDs names lost clusters of the same name that a bootstrap may replace.
	DiscardedClusterIDs []string
	// IsInsecure accepts any peer without PeerTLS, even if clients need credentials.
	IsInsecure bool
	// RequireAuthentication demands credentials even while no user exists.
	RequireAuthentication bool
	// AdminPassword, if set, is the password of api.DefaultUser while no user exists.
	AdminPassword string
	Logger        *slog.Logger
}

// Node is one member of a cluster.
type Node struct {
	service.Database // It is router.

	config     Config
	self       *membership.Process
	startTime  time.Time
	identity   *identity.Store
	transport  *transport.Transport
	replicator *replicator.Replicator
	machine    *statemachine.Machine
	router     *router.Router
	methods    methods
	// diskVersion is the cluster version that the log showed at the start, or 0.
	diskVersion uint64

	memberReports    memberReports
	disk             atomic.Pointer[api.Disk]
	growthBudget     diskspace.GrowthBudget
	diskProber       diskprobe.Prober
	broadcastHandler service.RelayHandler
	// bootstrapVeto, if set, says why this process takes no part in creating a cluster.
	bootstrapVeto string

	leaderReport  atomic.Pointer[leaderReport]
	catchUp       catchUpTracker
	traffic       traffic.Meter
	users         *users.Store
	relay         relayState
	changeMutex   sync.Mutex // Orders operators' membership changes on the leader.
	statusHistory traffic.History
	// suspectedLeader is the last other leader if this node suspected it, and otherwise nil.
	suspectedLeader atomic.Pointer[membership.Process]

	archiver        *archiver.Archiver // It is nil without an archive.
	backlogProgress backlogProgress
	// entrySupplier is the member that last answered archiveSource.fetchEntries, or nil.
	entrySupplier atomic.Pointer[membership.Incarnation]
	// archiveVeto is like bootstrapVeto, and ends once the archive permits a bootstrap.
	archiveVeto atomic.Pointer[string]
	// rollbackCheck is nil if the disk needs no comparison with the archive. rollbackVeto says what the log lacks.
	rollbackCheck *archiver.RollbackCheck
	rollbackVeto  atomic.Pointer[string]
}

var _ service.Node = (*Node)(nil)

func (c *Config) buildIdentityConfig() (identity.Config, error) {
	bootID, err := identity.ReadBootID()
	return identity.Config{
		Disk: filesystem.OS{}, Runtime: filesystem.OS{}, DataDirectory: c.DataDirectory, RuntimeDirectory: c.RuntimeDirectory,
		NodeID: c.NodeID, ClusterName: c.ClusterName, IsStandalone: len(c.Join) == 0, Random: cryptorand.Reader,
		BootID: bootID, AcceptDataLoss: c.AcceptDataLoss,
	}, err
}

// Open loads the node's state. peerListener is nil for a standalone node.
func Open(config Config, peerListener net.Listener) (*Node, error) {
	n := &Node{config: config, startTime: time.Now()}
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
	n.router.ObserveCommit(n.machine.Store.LastCheckpoint().Index)
	if err := errors.Join(err, n.measureDiskSpace(), n.openArchiver()); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	n.warnAboutAutomaticBootstrap()
	return n, nil
}

func (n *Node) connectComponents(peerListener net.Listener) error {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // Documented never to fail.
	log := replicator.NewReadAheadLog(&spaceCheckingLog{Log: n.identity, makeRoom: n.makeRoomForLog})
	core, err := replica.New(replica.Config{Config: raft.Config{
		Self: n.self, Join: n.config.Join, BootstrapExpect: n.config.BootstrapExpect, IsBootstrapVetoed: n.bootstrapVeto != "",
		Restored: n.identity.Restored, Log: log, PrefetchEntries: log.PrefetchEntries,
		Random: rand.New(rand.NewChaCha8(seed)), Now: time.Now(), MaxClusterVersion: changeset.LatestFormat,
		ElectionTimeout: n.config.ElectionTimeout, HeartbeatInterval: n.config.ElectionTimeout / 10,
	}, Escrow: escrow.Config{Witness: n.identity, ShutdownRecord: n.identity.PendingShutdownRecord()}})
	if err != nil {
		return err
	}
	n.diskVersion = n.readLoggedClusterVersion()
	n.transport = transport.New(peerListener, n.buildTransportOptions())
	core.EnableQuorumReads()
	n.replicator = replicator.New(core, n.transport, log)
	options := statemachine.Options{
		Tuning: n.config.Tuning, DataDirectory: n.config.DataDirectory, Log: n.identity, Logger: n.config.Logger,
	}
	options.Writer.GrowthBudget = &n.growthBudget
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
	n.Database, n.methods = n.router, n.registerMethods()
	n.machine.Transactions.WaitForOrigins = n.waitForLockOrigins
}

// Run takes part in the cluster until ctx ends or the node fails.
func (n *Node) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	n.identity.SetSpaceWaiter(n.newSpaceWaiter(ctx, "log"))
	n.machine.SetSpaceWaiter(n.newDatabaseSpaceWaiter(ctx))
	group.Go(func() error {
		defer n.router.Stop()
		return n.replicator.Run(ctx)
	})
	group.Go(func() error { return n.machine.Run(ctx) })
	group.Go(func() error { return n.stopAtOutdatedPeer(ctx) })
	group.Go(func() error { return n.raiseClusterVersion(ctx) })
	for _, task := range []func(context.Context){
		n.followState, n.maintainLog, n.sampleProgress, n.exchangeReports, n.createInitialUser, n.monitorDiskSpace, n.maintainToken,
		n.monitorDatabaseWrites, n.monitorDiskSpeed, n.monitorPeerCertificate, n.runArchiver, n.reviewArchiveVeto,
		n.runRollbackCheck,
	} {
		group.Go(func() error { task(ctx); return nil })
	}
	group.Go(func() error { n.pruneRelayClients(ctx); return nil })
	if len(n.config.Join) > 0 {
		n.transport.Start()
		defer n.transport.Close()
	}
	err := n.finishEscrow(group.Wait())
	if !errors.Is(err, raft.ErrRolledBack) && !errors.Is(err, raftlog.ErrCorrupt) {
		return err
	}
	if eraseError := n.identity.EraseLineage(err.Error()); eraseError != nil {
		return errors.Join(err, eraseError)
	}
	return fmt.Errorf("%w: %w", ErrReopenRequired, err)
}

// Close releases the node's files. Run must have returned.
func (n *Node) Close() error {
	return errors.Join(n.machine.Close(), n.identity.Close())
}

// maintainLog prepares and recycles log segments in small steps, off the commit path.
func (n *Node) maintainLog(ctx context.Context) {
	const busyDelay, idleDelay, failureDelay = 5 * time.Millisecond, 100 * time.Millisecond, 5 * time.Second
	for delay := busyDelay; timeutil.Sleep(ctx, delay); {
		switch hasMoreWork, err := n.identity.Maintain(); {
		case err != nil:
			n.config.Logger.Warn("log maintenance failed", "error", err)
			delay = failureDelay
		case hasMoreWork:
			n.makeRoomForLog(logCheckBytes)
			delay = busyDelay
		default:
			delay = idleDelay
		}
	}
}
