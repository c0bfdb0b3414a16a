// Package fencing lets a node notice that an operator has replaced its cluster. The successor records that in the archive,
// which the node polls. A node that has just started or resumed holds its input until it has looked, because it may have
// missed the whole replacement. No promise depends on that wait, so a silent archive ends it after holdTimeout.
package fencing

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/scheduler"
	"quorate/internal/platform/timeutil"
)

const (
	tickInterval = 50 * time.Millisecond
	// minPause is shorter than the silence for which a successor waits before it discards a cluster.
	minPause    = 2 * time.Second
	holdTimeout = time.Second
	// A follower's poll matters only if the leader cannot read the archive.
	leaderPollInterval, followerPollInterval = 500 * time.Millisecond, 5 * time.Second
)

// Archive is the part of archive.Archive that a Watcher reads.
type Archive interface {
	ListSuccessors(ctx context.Context, replacedID string) ([]string, error)
}

// Member is the process that a Watcher stops.
type Member interface {
	// GetRole returns the zero ID until the process has a cluster.
	GetRole() (clusterID membership.ClusterID, isLeader bool)
	ApplyFence(membership.Fence)
}

// Watcher is safe for concurrent use. A nil Watcher watches nothing.
type Watcher struct {
	archive Archive
	member  Member
	logger  *slog.Logger
	// awakeAt is the Unix time in nanoseconds of the last tick that followed no pause, or the read after one. It is a wall
	// time, because the monotonic clock stands still in a suspended host. A step of the clock only costs a read.
	awakeAt   atomic.Int64
	isStopped atomic.Bool
	failures  rate.Sometimes
}

// NewWatcher returns a Watcher whose Hold blocks until Run has read archive.
func NewWatcher(archive Archive, member Member, logger *slog.Logger) *Watcher {
	return &Watcher{archive: archive, member: member, logger: logger, failures: rate.Sometimes{Interval: time.Minute}}
}

// Hold returns at once unless the process has just started or resumed from a pause.
func (w *Watcher) Hold() {
	for w != nil && w.hasPaused(time.Now()) && !w.isStopped.Load() {
		scheduler.ReleaseWorker()
		time.Sleep(time.Millisecond)
	}
}

func (w *Watcher) hasPaused(now time.Time) bool {
	return time.Duration(now.UnixNano()-w.awakeAt.Load()).Abs() > minPause
}

// Run reads the archive until ctx ends.
func (w *Watcher) Run(ctx context.Context) {
	if w == nil {
		return
	}
	var polling sync.WaitGroup
	defer polling.Wait()
	defer w.isStopped.Store(true)
	polling.Go(func() { w.pollArchive(ctx) })
	for isRunning := true; isRunning; isRunning = timeutil.Sleep(ctx, tickInterval) {
		now := time.Now() // It precedes the read, so that a pause during the read causes another.
		if w.hasPaused(now) {
			holdContext, cancel := context.WithTimeout(ctx, holdTimeout)
			w.readArchive(holdContext)
			cancel()
		}
		w.awakeAt.Store(now.UnixNano())
	}
}

func (w *Watcher) pollArchive(ctx context.Context) {
	for polledAt := time.Now(); timeutil.Sleep(ctx, tickInterval); {
		interval := followerPollInterval
		if _, isLeader := w.member.GetRole(); isLeader {
			interval = leaderPollInterval
		}
		if time.Since(polledAt) >= interval {
			polledAt = time.Now()
			w.readArchive(ctx)
		}
	}
}

func (w *Watcher) readArchive(ctx context.Context) {
	clusterID, _ := w.member.GetRole()
	if clusterID == (membership.ClusterID{}) {
		return
	}
	successorIDs, err := w.archive.ListSuccessors(ctx, clusterID.String())
	if err != nil && ctx.Err() != context.Canceled {
		w.failures.Do(func() {
			w.logger.Warn("the archive is unreadable, so a replacement of this cluster would go unnoticed", "error", err)
		})
	}
	for _, text := range successorIDs {
		if successorID, err := membership.ParseClusterID(text); err == nil {
			w.member.ApplyFence(membership.Fence{ReplacedID: clusterID, SuccessorID: successorID})
		}
	}
}
