package simulator

import (
	"errors"
	"time"

	"quorate/internal/consensus/escrow"
	"quorate/internal/consensus/identity"
	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/raftlog"
	"quorate/internal/consensus/replica"
)

const (
	dataDirectory = "/data"
	segmentSize   = 4096
	maxDiskStall  = 1500 * time.Millisecond
	restartDelay  = 100 * time.Millisecond
)

// process stands in for a node: it connects a production replica and store to the simulation.
type process struct {
	host        *host
	self        *membership.Process
	store       *identity.Store
	replica     *replica.Replica
	record      *incarnationRecord
	pausedUntil time.Duration
	isStopping  bool
	// state is the replica's state after its last input.
	state raft.State
	// writes is the batch that the disk is working on.
	writes []raft.Write
	reads  []pendingRead

	database database
	versions versionStore
	// unapplied holds the committed entries that the database has yet to apply.
	unapplied          []raft.Entry
	isFetchingSnapshot bool
	hasStoredFence     bool
}

func (p *process) isRunning() bool    { return p.host.process == p }
func (p *process) isPaused() bool     { return p.pausedUntil > p.host.cluster.now }
func (p *process) hasClusterID() bool { return p.state.ClusterID != membership.ClusterID{} }

func (h *host) buildStoreConfig() identity.Config {
	return identity.Config{
		Disk: h.volume.files, Runtime: h.tmpfs, DataDirectory: dataDirectory, RuntimeDirectory: "/run",
		NodeID: h.nodeID, ClusterName: h.cluster.name, Random: h.cluster.entropy, SegmentSize: segmentSize,
	}
}

// startProcess starts the host's process unless it is running.
func (h *host) startProcess() {
	if h.process != nil {
		return
	}
	started, err := h.openProcess()
	if err != nil {
		h.closeFiles()
		if !errors.Is(err, errInjected) {
			h.cluster.reportViolation(ViolationInternalError, "start %s: %v", h, err)
		}
		return
	}
	h.process, h.ownIncarnations = started, append(h.ownIncarnations, started.self.Incarnation())
	h.cluster.traceEvent(h, "start %s: %s", started.store.Continuity, started.store.Reason)
	started.record = h.cluster.checker.checkStart(started)
	if h.cluster.drawChance(h.cluster.quorumReadRate) {
		started.replica.EnableQuorumReads()
	}
	started.openDatabase()
	var tickReplica func()
	tickReplica = func() {
		h.cluster.scheduleEvent(h.cluster.tickInterval, started, tickReplica)
		started.replica.Tick(epoch.Add(h.cluster.now))
		started.tickPipeline()
		started.fetchSnapshot()
		started.tickSafeguards()
	}
	h.cluster.scheduleEvent(h.cluster.drawDuration(h.cluster.tickInterval), started, tickReplica)
	started.collectOutputs()
}

func (h *host) openProcess() (*process, error) {
	store, err := identity.Open(h.buildStoreConfig())
	if err != nil {
		return nil, err
	}
	config := h.cluster.config
	config.Self = &membership.Process{
		NodeID: h.nodeID, Lineage: store.ProcessLineage(), Addresses: membership.Addresses{Peer: h.address, Zone: h.zone},
	}
	config.Counters = store
	config.Restored, config.Log, config.Random, config.Now = store.Restored, store, h.cluster.random, epoch.Add(h.cluster.now)
	config.Escrow = escrow.Config{Witness: store, ShutdownRecord: store.PendingShutdownRecord()}
	config.PrefetchEntries = func(raft.Index, raft.Index, int) bool { return h.cluster.random.IntN(2) == 0 }
	opened := &process{host: h, self: config.Self, store: store}
	if opened.replica, err = replica.New(config); err != nil {
		return nil, err
	}
	return opened, opened.configureSafeguards()
}

// collectOutputs runs after each input. It checks the replica's new state and acts on its outputs.
func (p *process) collectOutputs() {
	if !p.isRunning() {
		return
	}
	cluster := p.host.cluster
	envelopes := p.replica.TakeMessages()
	for offset := range envelopes {
		cluster.checker.checkMessage(p, &envelopes[offset].Message)
		cluster.sendPacket(p.host, &envelopes[offset])
	}
	p.startWrite()
	state := p.replica.State()
	if p.hasDatabase(state.BaseIndex) {
		p.record.restorableIndex = max(p.record.restorableIndex, state.LastIndex)
	}
	if state != p.state {
		previous := p.state
		p.state = state
		p.observeChange(&previous)
	}
	p.executeReads()
	p.takeCommitted()
	if err := p.replica.Err(); errors.Is(err, escrow.ErrRedeemed) || errors.Is(err, escrow.ErrRefused) {
		p.finishRedemption(errors.Is(err, escrow.ErrRedeemed))
	} else if err != nil {
		p.exitWithError(err)
	}
}

func (p *process) observeChange(previous *raft.State) {
	cluster, state := p.host.cluster, &p.state
	isNewRole := state.Term != previous.Term || state.IsLeader != previous.IsLeader
	isNewView := state.LatestView != previous.LatestView || state.CommittedView != previous.CommittedView
	if cluster.trace != nil && (isNewRole || isNewView || state.Leader != previous.Leader || state.IsServing != previous.IsServing) {
		cluster.traceEvent(p.host, "%s", formatState(state))
	}
	cluster.checker.checkState(p, previous)
	if cluster.onTransition != nil && (state.IsLeader && (isNewRole || isNewView) || state.Term > cluster.checker.highestTerm) {
		cluster.onTransition(p.host)
	}
	cluster.checker.highestTerm = max(cluster.checker.highestTerm, state.Term)
}

func (p *process) startWrite() {
	if len(p.writes) > 0 {
		return
	}
	writes, sequence := p.replica.TakeWrites(p.writes)
	if p.writes = writes; len(writes) == 0 {
		return
	}
	cluster := p.host.cluster
	delay := cluster.diskDelay
	if cluster.drawChance(cluster.diskStallRate) {
		delay = maxDiskStall
	}
	cluster.scheduleEvent(cluster.drawDuration(delay)+p.host.computeDiskFaultDelay(), p, func() {
		if err := p.persistWrites(); err != nil {
			p.host.volume.files.MarkPagesClean()
			p.exitWithError(err)
			return
		}
		p.replica.ReportDurable(sequence)
	})
}

func (p *process) persistWrites() error {
	writes := p.writes
	p.writes = writes[:0]
	if err := p.store.Persist(writes); err != nil {
		return err
	}
	p.host.volume.persistCount++
	p.record.recordWrites(writes, p.host.volume.persistCount)
	return nil
}

// exitWithError ends the process as a node would, and lets its supervisor restart it.
func (p *process) exitWithError(err error) {
	cluster := p.host.cluster
	cluster.traceEvent(p.host, "exit: %v", err)
	cluster.exitCount++
	if errors.Is(err, raftlog.ErrCorrupt) || errors.Is(err, raft.ErrRolledBack) && cluster.hasMemorySnapshot {
		p.host.recordLoss()
		err = p.store.EraseLineageAfter(err)
	}
	if err != nil && !errors.Is(err, errInjected) {
		cluster.reportViolation(ViolationInternalError, "%s: %v", p.host, err)
	}
	p.host.killProcess()
	p.host.scheduleStart(restartDelay)
}

func (h *host) scheduleStart(delay time.Duration) {
	h.cluster.scheduleEvent(delay, nil, func() {
		if h.cluster.findHost(h.address) == h {
			h.startProcess()
		}
	})
}
