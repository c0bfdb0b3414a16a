package archiver

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"quorate/api"
	"quorate/internal/platform/timeutil"
	"quorate/internal/sql/database"
	"quorate/internal/storage/archive"
	"quorate/internal/storage/pagestore"
)

// Defaults of Options.
const (
	DefaultRetention          = 7 * 24 * time.Hour
	DefaultCheckpointInterval = time.Hour
	DefaultLogInterval        = 500 * time.Millisecond
	DefaultBytesPerSecond     = 32 << 20
)

// Options holds the settings that an operator can change.
type Options struct {
	// Archive is nil if the node does not archive.
	Archive   *archive.Archive
	Retention time.Duration
	// CheckpointInterval is the longest time between checkpoints of a database that changes.
	CheckpointInterval time.Duration
	LogInterval        time.Duration
	// BytesPerSecond paces checkpoints. The log is not paced.
	BytesPerSecond int64
	// LiftedFenceIDs names the clusters that no longer count as successors.
	LiftedFenceIDs []string
	// ReadClock returns the time of the cluster, which the archive records. It defaults to time.Now.
	ReadClock func() time.Time
}

// ErrCompacted means that no member has an entry any more.
var ErrCompacted = errors.New("the log entry was compacted")

// ErrMemberSilent accompanies ErrCompacted if a member, which may have the entry, did not answer.
var ErrMemberSilent = errors.New("a member did not answer")

// Source is the node whose state is archived.
type Source interface {
	// ConfirmCommit returns an index that includes every write acknowledged before the call. It fails
	// unless the node still leads term.
	ConfirmCommit(ctx context.Context, term uint64) (index uint64, err error)
	// ReadEntries returns at least one, and about maxBytes, of the committed entries from firstIndex to lastIndex.
	ReadEntries(ctx context.Context, firstIndex, lastIndex uint64, maxBytes int) ([]archive.Entry, error)
	// CanCommitCursors reports whether the cluster version allows CommitCursor. No leader of an earlier release can follow then.
	CanCommitCursors() bool
	// CommitCursor appends cursor to the log, and returns once ListCursors has it. It fails unless the node still leads term.
	CommitCursor(ctx context.Context, term uint64, cursor archive.Cursor) error
	// ListCursors returns the cursors of the applied log.
	ListCursors() archive.Cursors
	// ListIncarnations returns the incarnations of the members, including this node's.
	ListIncarnations() []string
	// CountJobs returns the numbers of long operations that have started and ended.
	CountJobs() (startedCount, endedCount uint64)
	// OpenExport pins a committed version with at least minimumIndex.
	OpenExport(ctx context.Context, minimumIndex uint64) (*pagestore.Export, error)
}

// Leadership identifies the term in which the node archives.
type Leadership struct {
	ClusterName, ClusterID string
	// Incarnation is that of this process.
	Incarnation string
	Term        uint64
	Timeline    archive.Timeline
	// EmptyAt, if not zero, is a time at which the node had no log. Its entry 1 then follows an empty database.
	EmptyAt time.Time
	// RestoredIndex is the last index that a standalone node had at its start. After a graceful stop, the archive of the
	// previous process ends there.
	RestoredIndex uint64
	// Recoveries holds, by the ID of each cluster that `quorate recover` replaced, the survivor's last entry without
	// its data. The term is 0 if an earlier release ran the command.
	Recoveries map[string]archive.Entry
	// RecoveryTimes holds the index and the time of each of Recoveries, oldest first.
	RecoveryTimes []archive.Recovery
	// DiscardedClusterIDs is the value of --discard-cluster.
	DiscardedClusterIDs []string
	// FencedClusterIDs names the clusters in whose place this one was created.
	FencedClusterIDs []string
}

// Archiver is safe for concurrent use.
type Archiver struct {
	Backlog Backlog

	options Options
	source  Source
	logger  *slog.Logger
	// abandonedHistory has entries of another cluster.
	abandonedHistory atomic.Pointer[archive.HistoryID]
	// silentSince is the time of the first of the consecutive attempts that ended with ErrMemberSilent, or
	// zero. Only the session in progress uses it.
	silentSince time.Time

	mutex  sync.Mutex
	status api.Archive
	// unknownSince stands in for status.CompleteUntil while that is zero.
	unknownSince time.Time
}

// New returns an Archiver that does nothing until Lead is called.
func New(options Options, source Source, logger *slog.Logger) *Archiver {
	if options.ReadClock == nil {
		options.ReadClock = time.Now
	}
	return &Archiver{options: options, source: source, logger: logger, unknownSince: time.Now()}
}

// GetStatus returns the state of the archive as this node last learned it.
func (a *Archiver) GetStatus() api.Archive {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	status, lag := a.status, time.Since(a.unknownSince)
	if !status.CompleteUntil.IsZero() {
		lag = a.options.ReadClock().Sub(status.CompleteUntil)
	}
	status.LagSeconds = max(lag.Seconds(), 0)
	return status
}

// AdoptStatus records what the leader has reported.
func (a *Archiver) AdoptStatus(reported api.Archive) {
	a.updateStatus(func(status *api.Archive) {
		if status.Error = reported.Error; reported.History != "" { // A new leader may know less than this process.
			*status = reported
		}
	})
}

func (a *Archiver) updateStatus(update func(status *api.Archive)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	update(&a.status)
}

func classifyPage(space pagestore.Space, number uint32) archive.PageKind {
	switch {
	case space != database.SystemSpace || number >= database.ResultsPage:
		return 0
	case number == 0:
		return archive.PageState
	case number <= database.MaxRecordBytes/pagestore.PageSize:
		return archive.PageRecord
	}
	return archive.PageJob
}

// Lead archives until ctx ends. After any failure it starts again from what the archive holds.
func (a *Archiver) Lead(ctx context.Context, leadership Leadership) {
	a.silentSince = time.Time{}
	failures := rate.Sometimes{Interval: time.Minute}
	for isLeading := true; isLeading; isLeading = timeutil.Sleep(ctx, a.options.LogInterval) {
		current := &session{Archiver: a, leadership: leadership, meter: archive.ChangeMeter{ClassifyPage: classifyPage}}
		if err := current.run(ctx); ctx.Err() == nil {
			a.updateStatus(func(status *api.Archive) { status.Error = err.Error() })
			failures.Do(func() { a.logger.Error("archiving failed and will be repeated", "error", err) })
		}
	}
}
