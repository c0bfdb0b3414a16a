package statemachine

import (
	"context"
	"errors"
	"time"

	"quorate/internal/platform/timeutil"
	"quorate/internal/storage/changeset"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/snapshot"
)

const (
	hotPagesPollInterval = 100 * time.Millisecond
	// maxColdDuration bounds the time for which a node asks clients to wait for its cache.
	maxColdDuration = 20 * time.Second
)

// IsCold reports whether the node is loading the pages that its clients will need. It serves them meanwhile, but slowly.
func (m *Machine) IsCold() bool { return m.isCold.Load() }

// runHotPageLoading loads the leader's hot pages after the start and after each snapshot, unless misses are cheap. It waits
// until the node has caught up, so that it does not delay a promotion.
func (m *Machine) runHotPageLoading(ctx context.Context) {
	for loadedCount := int64(-1); m.options.DialSource != nil && timeutil.Sleep(ctx, hotPagesPollInterval); {
		state, snapshotCount := m.replicator.State(), m.snapshotCount.Load()
		if snapshotCount == loadedCount || state.Leader == nil || !state.IsCaughtUp || m.GetSnapshotProgress() != nil || m.GetDamage() != nil {
			continue
		}
		loadedCount = snapshotCount
		if m.GetClusterVersion() >= changeset.Format060 && !m.Store.FitsKernelCache(m.Store.LastCheckpoint().PageCounts) {
			m.loadHotPages(ctx)
		}
	}
}

// loadHotPages asks each leader in turn until one answers, this node leads, or maxColdDuration has passed.
func (m *Machine) loadHotPages(ctx context.Context) {
	m.isCold.Store(true)
	defer m.isCold.Store(false)
	ctx, cancel := context.WithTimeout(ctx, maxColdDuration)
	defer cancel()
	for startTime := time.Now(); !m.replicator.State().IsLeader; {
		hot, err := m.fetchHotPages(ctx)
		if err == nil {
			pageCount := m.Store.LoadHotPages(ctx, hot)
			m.options.Logger.Info("warmed the cache", "pages", pageCount, "duration", time.Since(startTime))
			return
		}
		if !timeutil.Sleep(ctx, hotPagesPollInterval) {
			m.options.Logger.Info("the cache stays cold", "error", err)
			return
		}
	}
}

func (m *Machine) fetchHotPages(ctx context.Context) (pagestore.PageBitmap, error) {
	leader := m.replicator.State().Leader
	if leader == nil {
		return pagestore.PageBitmap{}, errors.New("the cluster has no leader")
	}
	connection, err := m.options.DialSource(ctx, leader.Addresses.Peer)
	if err != nil {
		return pagestore.PageBitmap{}, err
	}
	return snapshot.FetchHotPages(ctx, connection)
}
