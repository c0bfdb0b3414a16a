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
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"quorate/api"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replicator"
	"quorate/internal/node/pipeline"
	"quorate/internal/node/upgrade"
	"quorate/internal/platform/memory"
	"quorate/internal/platform/timeutil"
	"quorate/internal/sql/database"
	"quorate/internal/sql/job"
	"quorate/internal/sql/reader"
	"quorate/internal/sql/transaction"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/changeset"
	"quorate/internal/storage/diskspace"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/snapshot"
)

// readerCount limits concurrent queries; more wait.
const readerCount = 256

// Log is the log on disk.
type Log interface {
	raft.LogReader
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
	// AlwaysBundles compresses large changes further at any load, and on loopback too. It is off because that saves only
	// a network's bandwidth (journal/decisions/restore.md). Tests set it.
	AlwaysBundles bool
	Writer        writer.Options
}

// Options configures Open.
type Options struct {
	Tuning
	DataDirectory string
	Log           Log
	// DialSource opens a snapshot stream to a peer. It is nil on a standalone node.
	DialSource func(ctx context.Context, address string) (net.Conn, error)
	// CheckPageLoss is that of pagestore.Options.
	CheckPageLoss func(page pagestore.PageID) error
	Logger        *slog.Logger
}

// Machine is the replicated state machine of one node.
type Machine struct {
	availableLogBytes               atomic.Int64 // 0 until LimitLog.
	compactionMutex                 sync.Mutex   // Keeps the reports of checkpoints in order.
	leaderReadRate, leaderWriteRate atomic.Int64

	// Store is for reading. Only the machine writes to it.
	Store        *pagestore.Store
	Database     *database.Database
	Readers      *reader.Pool
	Transactions *transaction.Manager
	Jobs         *job.Manager
	// Writer accepts writes while the node leads. Only the machine starts and stops it.
	Writer *writer.Writer
	// SnapshotPacer must be told the latency of the clients' writes.
	SnapshotPacer snapshot.Pacer
	// OnRepair, if set before Run, is called when a damaged database has been repaired, before it is used again.
	OnRepair func(ctx context.Context)

	options    Options
	replicator *replicator.Replicator

	damage             atomic.Pointer[error] // Why the database needs a repair, or nil.
	damageReports      rate.Sometimes
	transferFailure    atomic.Pointer[error]
	snapshotProgress   atomic.Pointer[api.CatchUp]
	firstRetainedIndex atomic.Uint64 // It is 0 without an archive.
	snapshotCount      atomic.Int64
	isCold             atomic.Bool
	isRewound          atomic.Bool
	verifications      verificationSet
	clusterVersion     atomic.Uint64 // It is 0 before the first changeset.
	versionPermit      atomic.Pointer[versionPermit]
	hasLegacyEntries   atomic.Bool

	// The fields below belong to the apply goroutine.
	pipeline *pipeline.Pipeline[*writer.Batch]
	local    localDatabase
	replayer *upgrade.Replayer // It is nil unless the last entries were of an earlier release.
	// rewoundFrom is the highest index that was applied before a snapshot was installed.
	rewoundFrom raft.Index
	// isReplaying lasts from the installation of a snapshot until the node has caught up.
	isReplaying bool
}

// Open opens the database in options.DataDirectory and reconciles it with the log of source.
func Open(source *replicator.Replicator, options Options) (*Machine, error) {
	m, err := openDatabase(options)
	if err != nil {
		return nil, err
	}
	m.replicator = source
	if m.local.position.Index > 0 {
		err = m.reportSnapshot()
	} else if baseIndex := m.replicator.GetLogState().BaseIndex; baseIndex > 0 {
		err = errors.Join(fmt.Errorf("the database is missing and the log starts after index %d", baseIndex), m.Store.Damage())
	}
	if errors.Is(err, raft.ErrForeignSnapshot) {
		if m.isRecoveryCheckpoint() {
			return nil, errors.Join(ErrRecoveryInterrupted, m.Close())
		}
		if err := m.setAside(); err != nil {
			return nil, err
		}
		source.SetDatabaseUsable(true)
		return Open(source, options)
	}
	if err != nil {
		if options.DialSource == nil {
			return nil, errors.Join(newUnrepairableError(err), m.Close())
		}
		m.reportDamage(err)
		m.suspendReplica()
	} else if err := m.checkLegacyLog(); err != nil {
		return nil, errors.Join(err, m.Close())
	}
	return m, nil
}

func getDatabaseDirectory(options Options) string {
	return filepath.Join(options.DataDirectory, "database")
}

// GetTemporaryDirectory returns the subdirectory of dataDirectory that Open and Recover create or empty.
func GetTemporaryDirectory(dataDirectory string) string { return filepath.Join(dataDirectory, "tmp") }

func openDatabase(options Options) (m *Machine, err error) {
	temporaryDirectory := GetTemporaryDirectory(options.DataDirectory)
	if err := errors.Join(os.RemoveAll(temporaryDirectory), os.MkdirAll(temporaryDirectory, 0o700)); err != nil {
		return nil, err
	}
	usage, err := diskspace.MeasureUsage(options.DataDirectory)
	if err != nil {
		return nil, err
	}
	m = &Machine{options: options, damageReports: rate.Sometimes{Interval: time.Minute}}
	m.Store, err = pagestore.Open(getDatabaseDirectory(options), pagestore.Options{
		SegmentBytes: pagestore.ChooseSegmentBytes(usage.ReserveBytes),
		CacheBytes:   options.CacheBytes, CheckpointBytesPerSecond: options.CheckpointBytesPerSecond, OnCorrupt: m.reportDamage,
		CheckpointSpread: options.CheckpointInterval * 3 / 4, GetKernelCacheBytes: memory.EstimateKernelCacheBytes, CheckPageLoss: options.CheckPageLoss,
	})
	if err != nil {
		return nil, err
	}
	if damage := m.Store.Damage(); damage != nil {
		options.Logger.Warn("set a damaged database aside", "error", damage)
	}
	if err := m.openComponents(temporaryDirectory); err != nil {
		return nil, errors.Join(err, m.Store.Close())
	}
	return m, nil
}

// openComponents succeeds on a corrupt store, so that a snapshot can repair it.
func (m *Machine) openComponents(temporaryDirectory string) (err error) {
	m.Database = database.New(m.Store, database.Options{TemporaryDirectory: temporaryDirectory})
	m.options.Writer.Migrate, m.options.Writer.Changesets = upgrade.Convert, &m.local
	if m.Writer, err = writer.New(m.Database, m.options.Writer); err != nil {
		return err
	}
	m.Jobs = job.NewManager(m.Database, m.Writer)
	m.Jobs.CanResumeBuilds = func() bool { return m.GetClusterVersion() >= changeset.Format060 }
	m.Readers = reader.NewPool(m.Database, readerCount)
	m.Transactions = transaction.NewManager(m.Database, m.Writer, m.Jobs, transaction.Options{})
	m.local = localDatabase{machine: m, applier: changeset.NewApplier(m.Store)}
	m.pipeline = pipeline.New(&m.local, 0)
	if err := m.loadCheckpoint(); err != nil && !errors.Is(err, pagestore.ErrCorrupt) {
		return errors.Join(err, m.Writer.Close())
	}
	return nil
}

// loadCheckpoint continues from the last checkpoint, which is the latest version.
func (m *Machine) loadCheckpoint() (err error) {
	if m.local.position, err = decodePosition(m.Store.LastCheckpoint()); err != nil {
		return err
	}
	m.clusterVersion.Store(m.local.position.clusterVersion)
	m.Database.RecordPublication(uint64(m.local.position.Index))
	m.closeReplayer()
	m.local.DropParts()
	m.local.accepted = nil
	m.pipeline.Restart(m.local.position.version)
	defer m.local.restartObservation()
	if err := m.Database.RefreshCatalog(); err != nil {
		return err
	}
	return m.Writer.LoadKeys(true)
}

// reportSnapshot tells the replica that the database holds the state of the last checkpoint.
func (m *Machine) reportSnapshot() error { return m.replicator.InstallSnapshot(m.local.position.Base) }

// setAside closes a database of another cluster and renames it, since it may be the last copy.
func (m *Machine) setAside() error {
	directory := getDatabaseDirectory(m.options)
	destination := fmt.Sprintf("%s-of-cluster-%s-%d", directory, m.local.position.view.ClusterID, time.Now().UnixNano())
	m.options.Logger.Warn("the database and the log belong to different clusters", "database_moved_to", destination)
	return errors.Join(m.Close(), os.Rename(directory, destination))
}

// Run applies the log, writes checkpoints and scrubs them until ctx ends or a local failure occurs.
func (m *Machine) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return m.runApply(ctx) })
	group.Go(func() error { return m.runCheckpoints(ctx) })
	group.Go(func() error { m.runScrubbing(ctx); return nil })
	group.Go(func() error { m.runSessionWarming(ctx); return nil })
	group.Go(func() error { m.runHotPageLoading(ctx); return nil })
	group.Go(func() error { m.runWarming(ctx); return nil })
	group.Go(func() error { m.runHistoryRecorder(ctx); return nil })
	return group.Wait()
}

// Close releases the database. Run must have returned.
func (m *Machine) Close() error {
	m.verifications.expire(time.Now().Add(verificationLifetime))
	m.closeReplayer()
	m.local.observation.releaseVersion()
	m.Database.Close()
	m.Jobs.Close()
	m.Transactions.Close()
	m.Readers.Close()
	return errors.Join(m.Writer.Close(), m.Store.Close())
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
