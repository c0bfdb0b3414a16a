package fencing

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/consensus/membership"
)

// fixture is an archive that answers after latency, and a member of cluster 1.
type fixture struct {
	*Watcher
	latency              time.Duration
	isLeader             bool
	isReplaced, isFenced atomic.Bool
}

func (f *fixture) ListSuccessors(ctx context.Context, _ string) ([]string, error) {
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(f.latency):
	}
	if f.isReplaced.Load() {
		return []string{membership.ClusterID{2}.String()}, nil
	}
	return nil, nil
}

func (f *fixture) GetRole() (membership.ClusterID, bool) { return membership.ClusterID{1}, f.isLeader }

func (f *fixture) ApplyFence(fence membership.Fence) {
	f.isFenced.Store(fence == membership.Fence{ReplacedID: membership.ClusterID{1}, SuccessorID: membership.ClusterID{2}})
}

func (f *fixture) startWatcher(t *testing.T) {
	f.Watcher = NewWatcher(f, f, slog.New(slog.DiscardHandler))
	go f.Run(t.Context())
}

func (f *fixture) expectHold(t *testing.T, minimum, maximum time.Duration) {
	t.Helper()
	startTime := time.Now()
	if f.Hold(); time.Since(startTime) < minimum || time.Since(startTime) > maximum {
		t.Fatalf("Hold took %s, expected %s to %s", time.Since(startTime), minimum, maximum)
	}
}

func TestInputAfterAPauseWaitsForTheFence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{latency: 300 * time.Millisecond}
		f.startWatcher(t)
		f.expectHold(t, f.latency, f.latency+time.Millisecond)
		time.Sleep(time.Second + tickInterval/2)
		f.expectHold(t, 0, 0)
		f.isReplaced.Store(true)
		f.awakeAt.Add(-int64(time.Minute))
		if f.expectHold(t, f.latency, f.latency+tickInterval); !f.isFenced.Load() {
			t.Fatal("Hold returned before the fence was applied")
		}
	})
}

func TestSilentArchiveDelaysOnlyTheStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{latency: time.Hour, isLeader: true}
		f.startWatcher(t)
		f.expectHold(t, holdTimeout, holdTimeout+time.Millisecond)
		for range 6000 {
			time.Sleep(10 * time.Millisecond)
			f.expectHold(t, 0, 0)
		}
	})
}

func TestRunningMemberFindsTheFenceWithinItsInterval(t *testing.T) {
	for isLeader, interval := range map[bool]time.Duration{true: leaderPollInterval, false: followerPollInterval} {
		synctest.Test(t, func(t *testing.T) {
			f := &fixture{latency: time.Millisecond, isLeader: isLeader}
			f.startWatcher(t)
			time.Sleep(time.Minute)
			f.isReplaced.Store(true)
			if time.Sleep(interval + tickInterval); !f.isFenced.Load() {
				t.Fatalf("isLeader = %t: no fence after %s", isLeader, interval)
			}
		})
	}
}
