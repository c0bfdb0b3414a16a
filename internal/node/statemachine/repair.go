package statemachine

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"quorate/api"
	"quorate/internal/consensus/raft"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/snapshot"
)

const (
	snapshotRetryDelay = 200 * time.Millisecond
	// sourceLagTimeout is how long a source may take to apply the index that a receiver needs.
	sourceLagTimeout = time.Second
)

func newUnrepairableError(cause error) error {
	return fmt.Errorf("a standalone node has no peer to repair from; restore a backup into an empty data directory: %w", cause)
}

// ReportFailure schedules a repair if err, the local failure of a read, is damage.
func (m *Machine) ReportFailure(err error) {
	if pagestore.IsDamage(err) {
		m.reportDamage(err)
	}
}

// IsRewound reports whether a repair has left the database older than it once was.
func (m *Machine) IsRewound() bool { return m.isRewound.Load() }

// reportDamage schedules a repair. It does not block.
func (m *Machine) reportDamage(cause error) {
	if m.options.DialSource == nil {
		m.damageReports.Do(func() { m.options.Logger.Error("the database is damaged", "error", newUnrepairableError(cause)) })
	} else if m.damage.CompareAndSwap(nil, &cause) {
		m.options.Logger.Warn("the database needs a repair from a peer", "cause", cause)
	}
}

// GetDamage returns the reason why the database awaits a repair, or nil.
func (m *Machine) GetDamage() error {
	if cause := m.damage.Load(); cause != nil {
		return *cause
	}
	return nil
}

// GetSnapshotProgress returns the progress of the running transfer, or nil.
func (m *Machine) GetSnapshotProgress() *api.CatchUp { return m.snapshotProgress.Load() }

// GetSnapshotCount returns the number of snapshots installed since Open.
func (m *Machine) GetSnapshotCount() int { return int(m.snapshotCount.Load()) }

func (m *Machine) suspendReplica() {
	m.replicator.SetDatabaseUsable(false)
}

// fetchSnapshotIfNeeded tries each source once. It returns only errors that must stop the node.
func (m *Machine) fetchSnapshotIfNeeded(ctx context.Context) error {
	if m.GetDamage() != nil {
		m.suspendReplica()
	}
	need, isNeeded := m.replicator.GetSnapshotNeed()
	if !isNeeded || len(need.Sources) == 0 {
		return nil
	}
	if err := m.handleLocalFailure(m.pipeline.StopExecution()); err != nil {
		return err
	}
	m.pipeline.Abandon("the node needed a snapshot")
	defer m.snapshotProgress.Store(nil)
	for position, source := range need.Sources {
		err := m.fetchSnapshot(ctx, need.Sources[position:], need.MinIndex)
		switch {
		case err == nil:
			return m.handleLocalFailure(m.adoptSnapshot())
		case errors.Is(err, pagestore.ErrWriteFailed) && !errors.Is(err, pagestore.ErrNoSpace):
			return err
		case ctx.Err() != nil:
			return nil
		}
		m.options.Logger.Warn("snapshot transfer failed", "source", source, "error", err)
	}
	time.Sleep(snapshotRetryDelay)
	return nil
}

// fetchSnapshot copies the checkpoint of the first of sources, with the help of the others but the last,
// which is the leader.
func (m *Machine) fetchSnapshot(ctx context.Context, sources []string, minimumIndex raft.Index) error {
	source := sources[0]
	var auxiliaries []snapshot.Dialer
	for _, address := range sources[1:max(len(sources)-1, 1)] {
		auxiliaries = append(auxiliaries, func(ctx context.Context) (net.Conn, error) { return m.options.DialSource(ctx, address) })
	}
	connection, err := m.options.DialSource(ctx, source)
	if err != nil {
		return err
	}
	startTime := time.Now()
	progress, err := snapshot.Fetch(ctx, connection, m.Store, snapshot.FetchOptions{
		MinimumIndex:     uint64(minimumIndex),
		AuxiliarySources: auxiliaries,
		Validate:         m.beginSnapshot,
		OnProgress: func(progress snapshot.Progress) {
			m.snapshotProgress.Store(describeTransfer(progress, time.Since(startTime)))
		},
	})
	if err == nil {
		m.options.Logger.Info("received a snapshot", "source", source, "index", progress.Index, "pages", progress.TotalPages,
			"received_pages", progress.ReceivedPages, "received_bytes", progress.ReceivedBytes, "duration", time.Since(startTime))
	}
	return err
}

func describeTransfer(progress snapshot.Progress, elapsed time.Duration) *api.CatchUp {
	catchUp := &api.CatchUp{
		Phase:     api.PhaseSnapshot,
		Completed: uint64(progress.CompletedPages) * pagestore.PageSize,
		Total:     uint64(progress.TotalPages) * pagestore.PageSize,
	}
	catchUp.RatePerSecond = float64(catchUp.Completed) / elapsed.Seconds()
	catchUp.SecondsLeft = float64(catchUp.Total-catchUp.Completed) / max(catchUp.RatePerSecond, 1)
	return catchUp
}

func (m *Machine) beginSnapshot(description pagestore.Description) error {
	decoded, err := decodePosition(description)
	if err == nil {
		err = m.replicator.BeginSnapshot(decoded.Base)
	}
	return err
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

// ServeSnapshot sends a checkpoint to the peer at the other end of connection.
func (m *Machine) ServeSnapshot(ctx context.Context, connection net.Conn) error {
	return snapshot.Serve(ctx, connection, m.Store, snapshot.ServeOptions{
		BytesPerSecond: m.options.SnapshotBytesPerSecond, ForceCheckpoint: m.forceCheckpoint, Pacer: &m.SnapshotPacer,
	})
}
