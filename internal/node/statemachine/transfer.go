package statemachine

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"quorate/api"
	"quorate/internal/consensus/placement"
	"quorate/internal/consensus/raft"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/snapshot"
)

const (
	snapshotRetryDelay = 200 * time.Millisecond
	// sourceLagTimeout is how long a source may take to apply the index that a receiver needs.
	sourceLagTimeout = time.Second
)

// GetSnapshotProgress returns the progress of the running transfer, or nil.
func (m *Machine) GetSnapshotProgress() *api.CatchUp { return m.snapshotProgress.Load() }

// GetTransferFailure returns the error of the last transfer while the node still needs a snapshot, or nil.
func (m *Machine) GetTransferFailure() error {
	if failure := m.transferFailure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// GetSnapshotCount returns the number of snapshots installed since Open.
func (m *Machine) GetSnapshotCount() int { return int(m.snapshotCount.Load()) }

// fetchSnapshotIfNeeded makes one attempt. It returns only errors that must stop the node.
func (m *Machine) fetchSnapshotIfNeeded(ctx context.Context) error {
	if m.GetDamage() != nil {
		m.suspendReplica()
	}
	need, isNeeded := m.replicator.GetSnapshotNeed()
	if !isNeeded || len(need.Sources) == 0 {
		m.transferFailure.Store(nil)
		return nil
	}
	if err := m.handleLocalFailure(m.pipeline.StopExecution()); err != nil {
		return err
	}
	m.pipeline.Abandon("the node needed a snapshot")
	defer m.snapshotProgress.Store(nil)
	switch err := m.fetchSnapshot(ctx, need); {
	case err == nil:
		if m.GetDamage() != nil && m.OnRepair != nil {
			m.OnRepair(ctx)
		}
		return m.handleLocalFailure(m.adoptSnapshot())
	case errors.Is(err, pagestore.ErrWriteFailed) && !errors.Is(err, pagestore.ErrNoSpace):
		return err
	case ctx.Err() == nil:
		m.options.Logger.Warn("snapshot transfer failed", "error", err)
		m.transferFailure.Store(&err)
		time.Sleep(snapshotRetryDelay)
	}
	return nil
}

func (m *Machine) fetchSnapshot(ctx context.Context, need raft.SnapshotNeed) error {
	startTime := time.Now()
	progress, err := snapshot.Fetch(ctx, m.Store, snapshot.FetchOptions{
		ListSources: func() []snapshot.Source {
			if current, isNeeded := m.replicator.GetSnapshotNeed(); isNeeded {
				return m.listSources(current)
			}
			return m.listSources(need)
		},
		Dial: m.options.DialSource, MinimumIndex: uint64(need.MinIndex),
		Validate: adaptToDescription(m.replicator.CheckSnapshot), OnFinalPass: adaptToDescription(m.replicator.BeginSnapshot),
		BytesPerSecond: m.options.SnapshotBytesPerSecond, Pacer: &m.SnapshotPacer,
		OnProgress: func(progress snapshot.Progress) {
			m.SnapshotPacer.SetUrgency(m.isAnotherVoterImpaired())
			m.snapshotProgress.Store(describeTransfer(progress, time.Since(startTime)))
		},
		OnSourceFailure: func(address string, err error) {
			m.options.Logger.Info("a snapshot source failed", "source", address, "error", err)
		},
	})
	if err == nil {
		m.options.Logger.Info("received a snapshot", "index", progress.Index, "pages", progress.TotalPages, "resumed_pages", progress.ResumedPages,
			"received_pages", progress.ReceivedPages, "received_bytes", progress.ReceivedBytes, "duration", time.Since(startTime),
			"paced_duration", progress.PacedDuration, "passes", fmt.Sprint(progress.Passes), "bytes_by_source", fmt.Sprint(progress.Sources))
	}
	return err
}

// listSources spares the leader, which is last, and the members that are slow or busy.
func (m *Machine) listSources(need raft.SnapshotNeed) (sources []snapshot.Source) {
	members := m.replicator.GetAssessment().Members
	for position, address := range need.Sources {
		lacksCapacity := slices.ContainsFunc(members, func(member placement.Member) bool { return member.PeerAddress == address && !member.HasCapacity })
		sources = append(sources, snapshot.Source{Address: address, IsReserve: lacksCapacity || position == len(need.Sources)-1})
	}
	return sources
}

// isAnotherVoterImpaired reports whether the cluster has lost more than this node: another voter is slow.
func (m *Machine) isAnotherVoterImpaired() bool {
	assessment := m.replicator.GetAssessment()
	return slices.ContainsFunc(assessment.Members, func(member placement.Member) bool {
		return member.IsVoter && member.SlowCause != "" && (assessment.Self == nil || member.Incarnation != assessment.Self.Incarnation)
	})
}

// adaptToDescription returns a function that calls handle with the log position of a version.
func adaptToDescription(handle func(raft.Base) error) func(pagestore.Description) error {
	return func(description pagestore.Description) error {
		decoded, err := decodePosition(description)
		if err != nil {
			return err
		}
		return handle(decoded.Base)
	}
}

func describeTransfer(progress snapshot.Progress, elapsed time.Duration) *api.CatchUp {
	catchUp := &api.CatchUp{
		Phase:     api.PhaseSnapshot,
		Completed: uint64(progress.CompletedPages) * pagestore.PageSize,
		Total:     uint64(progress.TotalPages) * pagestore.PageSize,
		Pass:      progress.Pass, Paced: progress.IsPaced,
	}
	for _, source := range progress.Sources {
		catchUp.Sources = append(catchUp.Sources, api.CatchUpSource{PeerAddress: source.Address, ReceivedBytes: uint64(source.ReceivedBytes)})
	}
	catchUp.RatePerSecond = float64(progress.FirstPassPages*pagestore.PageSize) / elapsed.Seconds()
	catchUp.SecondsLeft = float64(max(progress.TotalPages-progress.FirstPassPages, 0)*pagestore.PageSize) / max(catchUp.RatePerSecond, 1)
	return catchUp
}

// adoptSnapshot continues from the snapshot that the store has just installed.
func (m *Machine) adoptSnapshot() error {
	m.snapshotCount.Add(1)
	m.isReplaying = true
	m.rewoundFrom = max(m.rewoundFrom, m.local.position.Index)
	m.isRewound.Store(m.Store.LastCheckpoint().Index < uint64(m.rewoundFrom))
	m.damage.Store(nil)
	if err := m.loadCheckpoint(); err != nil {
		return err
	}
	if err := m.reportSnapshot(); err != nil {
		m.reportDamage(err)
	}
	return nil
}

// ServeSnapshot sends pages to the peer at the other end of connection.
func (m *Machine) ServeSnapshot(ctx context.Context, connection net.Conn) error {
	remote, isTCP := connection.RemoteAddr().(*net.TCPAddr)
	crossesLink := isTCP && !remote.IP.IsLoopback()
	return snapshot.Serve(ctx, connection, m.Store, snapshot.ServeOptions{
		AcquireVersion: m.acquireSourceVersion, ForceCheckpoint: m.forceCheckpoint,
		BytesPerSecond: m.options.SnapshotBytesPerSecond, Pacer: &m.SnapshotPacer,
		ShouldCompress: func() bool {
			self := m.replicator.GetAssessment().Self
			return crossesLink && (self == nil || self.HasCapacity)
		},
	})
}

// acquireSourceVersion is AcquireVersion with sourceLagTimeout.
func (m *Machine) acquireSourceVersion(ctx context.Context, minimumIndex uint64) (*pagestore.Version, error) {
	ctx, cancel := context.WithTimeout(ctx, sourceLagTimeout)
	defer cancel()
	return m.AcquireVersion(ctx, minimumIndex)
}
