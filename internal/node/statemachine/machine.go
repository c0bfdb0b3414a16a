// Package statemachine keeps the local database in step with the committed log. It applies
// entries, writes checkpoints, and repairs a missing, outdated or damaged database from a peer.
package statemachine

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/api"
	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replica"
	"quorate/internal/consensus/replicator"
	"quorate/internal/platform/timeutil"
	"quorate/internal/sql/engine"
	"quorate/internal/storage/pagestore"
)

// LogRetention reports the size of the log on disk.
type LogRetention interface {
	// FindCompactionIndex returns the largest index whose compaction leaves at least retainBytes.
	FindCompactionIndex(retainBytes int64) raft.Index
}

// Tuning holds the settings that an operator can change. Zero selects a default only for the rates.
type Tuning struct {
	CacheBytes               int64
	CheckpointInterval       time.Duration
	CheckpointBytesPerSecond int64
	SnapshotBytesPerSecond   int64
	// MaxLogBytes caps the log that is retained for absent or slow members.
	MaxLogBytes int64
}

// Options configures Open.
type Options struct {
	Tuning
	DataDirectory string
	Log           LogRetention
	// DialSource opens a snapshot stream to a peer. It is nil on a standalone node.
	DialSource func(ctx context.Context, address string) (net.Conn, error)
	Logger     *slog.Logger
}

// Machine is the replicated state machine of one node.
type Machine struct {
	// Store and Engine are for reading. Only the machine writes through them.
	Store  *pagestore.Store
	Engine *engine.Engine

	options    Options
	replicator *replicator.Replicator

	damage           atomic.Pointer[error] // Why the database needs a repair, or nil.
	snapshotProgress atomic.Pointer[api.CatchUp]
	snapshotCount    atomic.Int64
	isRewound        atomic.Bool
	verifications    verificationSet

	// The fields below belong to the apply goroutine.
	applied raft.Base
	view    *membership.View // The decoded applied.View.
	batch   batch
	// rewoundFrom is the highest index that was applied before a snapshot was installed.
	rewoundFrom raft.Index
}

// Open opens the database in options.DataDirectory and reconciles it with the log of source.
func Open(source *replicator.Replicator, options Options) (*Machine, error) {
	m, err := openDatabase(options)
	if err != nil {
		return nil, err
	}
	m.replicator = source
	if m.applied.Index > 0 {
		err = source.InstallSnapshot(m.applied)
	} else if baseIndex := m.getReplicaState().BaseIndex; baseIndex > 0 {
		err = errors.Join(fmt.Errorf("the database is missing and the log starts after index %d", baseIndex), m.Store.Damage())
	}
	if errors.Is(err, raft.ErrForeignSnapshot) {
		if m.isRecoveryCheckpoint() {
			return nil, errors.Join(ErrRecoveryInterrupted, m.Close())
		}
		if err := m.setAside(); err != nil {
			return nil, err
		}
		source.Update(func(core *replica.Replica) { core.SetDatabaseUsable(true) })
		return Open(source, options)
	}
	if err != nil {
		if options.DialSource == nil {
			return nil, errors.Join(newUnrepairableError(err), m.Close())
		}
		m.reportDamage(err)
		m.suspendReplica()
	}
	return m, nil
}

func getDatabaseDirectory(options Options) string {
	return filepath.Join(options.DataDirectory, "database")
}

func openDatabase(options Options) (m *Machine, err error) {
	temporaryDirectory := filepath.Join(options.DataDirectory, "tmp")
	if err := errors.Join(os.RemoveAll(temporaryDirectory), os.MkdirAll(temporaryDirectory, 0o700)); err != nil {
		return nil, err
	}
	m = &Machine{options: options}
	m.Store, err = pagestore.Open(getDatabaseDirectory(options), pagestore.Options{
		CacheBytes: options.CacheBytes, CheckpointBytesPerSecond: options.CheckpointBytesPerSecond, OnCorrupt: m.reportDamage,
	})
	if err != nil {
		return nil, err
	}
	if damage := m.Store.Damage(); damage != nil {
		options.Logger.Warn("set a damaged database aside", "error", damage)
	}
	if err = m.loadCheckpointPosition(); err == nil {
		m.Engine, err = engine.Open(m.Store, engine.Options{TemporaryDirectory: temporaryDirectory})
	}
	if err != nil {
		return nil, errors.Join(err, m.Store.Close())
	}
	return m, nil
}

// setAside closes a database of another cluster and renames it, since it may be the last copy.
func (m *Machine) setAside() error {
	directory := getDatabaseDirectory(m.options)
	destination := fmt.Sprintf("%s-of-cluster-%s-%d", directory, m.view.ClusterID, time.Now().UnixNano())
	m.options.Logger.Warn("the database and the log belong to different clusters", "database_moved_to", destination)
	return errors.Join(m.Close(), os.Rename(directory, destination))
}

// Run applies the log, writes checkpoints and scrubs them until ctx ends or a local failure occurs.
func (m *Machine) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return m.runApply(ctx) })
	group.Go(func() error { return m.runCheckpoints(ctx) })
	group.Go(func() error { m.runScrubbing(ctx); return nil })
	return group.Wait()
}

// Close releases the database. Run must have returned.
func (m *Machine) Close() error {
	m.verifications.expire(time.Now().Add(verificationLifetime))
	m.Engine.Close()
	return m.Store.Close()
}

func (m *Machine) getReplicaState() (state raft.State) {
	m.replicator.Update(func(core *replica.Replica) { state = core.State() })
	return state
}

// AcquireVersion waits until the latest version has at least minimumIndex and pins it.
func (m *Machine) AcquireVersion(ctx context.Context, minimumIndex uint64) (*pagestore.Version, error) {
	for {
		version := m.Store.Acquire()
		appliedIndex := version.Index()
		if appliedIndex >= minimumIndex {
			return version, nil
		}
		version.Release()
		if !timeutil.Sleep(ctx, pollInterval) {
			return nil, fmt.Errorf("applied index %d is below %d: %w", appliedIndex, minimumIndex, ctx.Err())
		}
	}
}
