package statemachine

import (
	"context"
	"time"

	"quorate/internal/platform/timeutil"
	"quorate/internal/storage/changeset"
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
		if !state.IsLeader && m.GetClusterVersion() >= changeset.Format060 && !m.Store.FitsKernelCache(m.Store.LastCheckpoint().PageCounts) {
			m.loadHotPages(ctx, state.Leader.Addresses.Peer)
		}
	}
}

func (m *Machine) loadHotPages(ctx context.Context, address string) {
	m.isCold.Store(true)
	defer m.isCold.Store(false)
	ctx, cancel := context.WithTimeout(ctx, maxColdDuration)
	defer cancel()
	startTime := time.Now()
	connection, err := m.options.DialSource(ctx, address)
	if err != nil {
		return // The node is reporting that it cannot reach the leader.
	}
	hot, err := snapshot.FetchHotPages(ctx, connection)
	if err != nil {
		m.options.Logger.Info("the cache stays cold", "source", address, "error", err)
		return
	}
	pageCount := m.Store.LoadHotPages(ctx, hot)
	m.options.Logger.Info("warmed the cache", "source", address, "pages", pageCount, "duration", time.Since(startTime))
}
