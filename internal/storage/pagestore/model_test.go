package pagestore_test

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem/memoryfs"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

var modelSeedCount = flag.Uint64("model-seeds", 40, "number of seeds for TestRandomOperationsMatchModel")

// modelVersion is the expected state of one version.
type modelVersion struct {
	pages   pagestoretest.Model
	index   uint64
	version *pagestore.Version // Set while it is pinned.
}

// modelStore applies each operation to a store and to its model.
type modelStore struct {
	t               *testing.T
	random          *rand.Rand
	disk            *memoryfs.FileSystem
	store           *pagestore.Store
	peer            *modelStore
	pending         pagestoretest.Model
	latest, durable modelVersion
	durableSequence uint64
	pinned          []modelVersion
}

func (m *modelStore) restartAfterCrash() {
	m.disk.Crash(m.random.Uint64())
	options := pagestoretest.MakeOptions(m.disk)
	options.CacheBytes <<= m.random.IntN(3)
	options.UseZstd = m.random.IntN(8) == 0
	m.store = pagestoretest.OpenStore(m.t, options)
	require.NoError(m.t, m.store.Damage())
	require.NoError(m.t, m.store.VerifyUsage())
	m.pinned = nil
	m.resetToCheckpoint(m.durable)
}

func (m *modelStore) resetToCheckpoint(durable modelVersion) {
	m.latest, m.durable, m.pending = durable, durable, durable.pages.Clone()
	m.durableSequence = m.store.Sequence()
	m.pinLatest()
}

// choosePage prefers a few pages, so that operations often meet on one.
func (m *modelStore) choosePage() (pagestore.Space, uint32) {
	if m.random.IntN(4) > 0 {
		return 0, m.random.Uint32N(12)
	}
	return pagestore.Space(m.random.IntN(2) * 3), m.random.Uint32N(300)
}

func (m *modelStore) writePages(pageCount uint32) {
	space, number := m.choosePage()
	seed := m.random.Uint64()
	if m.random.IntN(8) > 0 {
		seed = seed<<32 | uint64(number) // Odd pages then resemble their previous content.
	}
	require.NoError(m.t, m.pending.WritePages(m.store.Writer(), space, number, pageCount, seed))
}

func (m *modelStore) truncateSpace() {
	space, pageCount := m.choosePage()
	require.NoError(m.t, m.pending.Truncate(m.store.Writer(), space, pageCount))
}

func (m *modelStore) commitPending() {
	m.latest = modelVersion{pages: m.pending.Clone(), index: m.random.Uint64()}
	previousSequence := m.store.Sequence()
	require.NoError(m.t, m.store.Writer().Commit(m.latest.index, fmt.Append(nil, m.latest.index)))
	if sequence := m.store.Sequence(); sequence <= previousSequence {
		m.t.Fatalf("sequence = %d, expected more than %d", sequence, previousSequence)
	}
}

func (m *modelStore) rollBackPending() {
	m.store.Writer().Rollback()
	m.pending = m.latest.pages.Clone()
}

func (m *modelStore) pinLatest() {
	m.pinned = append(m.pinned, modelVersion{m.latest.pages, m.latest.index, m.store.Acquire()})
	if len(m.pinned) > 6 {
		m.releasePinned()
	}
}

func (m *modelStore) choosePinned() int {
	if len(m.pinned) == 0 {
		m.pinLatest()
	}
	return m.random.IntN(len(m.pinned))
}

func (m *modelStore) releasePinned() {
	position := m.choosePinned()
	m.pinned[position].version.Release()
	m.pinned = slices.Delete(m.pinned, position, position+1)
}

func (m *modelStore) checkpointPinned() {
	position := m.choosePinned()
	pinned := m.pinned[position]
	require.NoError(m.t, m.store.Checkpoint(m.t.Context(), pinned.version))
	if sequence := pinned.version.Sequence(); sequence > m.durableSequence {
		m.durable, m.durableSequence = pinned, sequence
	}
	if actual := m.store.LastCheckpoint().Index; actual != m.durable.index {
		m.t.Fatalf("last checkpoint has index %d, expected %d", actual, m.durable.index)
	}
}

// repeatWhileDiskIsFull runs operation until it succeeds, while writes randomly fail for lack of space.
func (m *modelStore) repeatWhileDiskIsFull(operation func() error) {
	remainingFailureCount := 3
	m.disk.SetHook(func(kind memoryfs.Operation, _ string) error {
		if (kind == memoryfs.OperationWrite || kind == memoryfs.OperationCreate) && remainingFailureCount > 0 && m.random.IntN(3) == 0 {
			remainingFailureCount--
			return syscall.ENOSPC
		}
		return nil
	})
	defer m.disk.SetHook(nil)
	err := operation()
	for errors.Is(err, pagestore.ErrNoSpace) {
		m.verifyPinnedPage()
		err = operation()
	}
	require.NoError(m.t, err)
}

// rewritePagesOnFullDisk reads and slightly changes pages, so that a flush encodes them from the cache.
func (m *modelStore) rewritePagesOnFullDisk() {
	space, firstNumber := m.choosePage()
	for number := firstNumber; int(number) < len(m.pending[space]) && m.random.IntN(40) > 0; number++ {
		require.NoError(m.t, m.pending.VerifyPage(m.store.Writer(), space, number))
		seed := m.random.Uint64()<<32 | uint64(number)
		m.repeatWhileDiskIsFull(func() error { return m.store.Writer().WritePage(space, number, pagestoretest.MakePage(seed)) })
		m.pending[space][number] = seed
	}
}

func (m *modelStore) checkpointOnFullDisk() {
	m.repeatWhileDiskIsFull(func() error { return pagestoretest.CheckpointLatest(m.t, m.store) })
	m.durable, m.durableSequence = m.latest, m.store.Sequence()
}

func (m *modelStore) verifyPendingPage() {
	space, number := m.choosePage()
	require.NoError(m.t, m.pending.VerifyPage(m.store.Writer(), space, number))
}

func (m *modelStore) verifyPinnedPage() {
	position := m.choosePinned()
	space, number := m.choosePage()
	require.NoError(m.t, m.pinned[position].pages.VerifyPage(m.pinned[position].version, space, number))
}

func (m *modelStore) verifyPinnedVersion() {
	position := m.choosePinned()
	pinned := m.pinned[position]
	require.NoError(m.t, pinned.pages.VerifyPages(pinned.version))
	index, metadata := pinned.version.Index(), string(pinned.version.Metadata())
	if index != pinned.index || index != 0 && metadata != fmt.Sprint(index) {
		m.t.Fatalf("version has index %d and metadata %q, expected index %d", index, metadata, pinned.index)
	}
}

// importFromPeer makes up to three passes over the peer's checkpoint or pinned versions. It may stop early.
func (m *modelStore) importFromPeer() {
	importer, err := m.store.BeginImport(m.t.Context(), pagestore.Description{})
	require.NoError(m.t, err)
	defer func() { require.NoError(m.t, importer.Close()) }()
	var expected modelVersion
	isComplete := false
	for range 1 + m.random.IntN(3) {
		var export *pagestore.Export
		if m.random.IntN(2) == 0 {
			expected, export = m.peer.durable, m.peer.store.OpenExport()
		} else {
			position := m.peer.choosePinned()
			expected, export = m.peer.pinned[position], m.peer.pinned[position].version.OpenExport()
		}
		if m.random.IntN(2) == 0 { // The export must outlive the dirty frames and the segments of its version.
			m.peer.checkpointOnFullDisk()
		}
		require.NoError(m.t, importer.BeginPass(export.Description()))
		groups := slices.Collect(importer.Groups())
		m.random.Shuffle(len(groups), func(a, b int) { groups[a], groups[b] = groups[b], groups[a] })
		storedCount := min(len(groups), m.random.IntN(8))
		for _, group := range groups[:storedCount] {
			require.NoError(m.t, copyGroup(export, importer, group))
			if m.random.IntN(4) == 0 {
				require.NoError(m.t, importer.SaveProgress())
			}
		}
		isComplete = storedCount == len(groups)
		export.Close()
	}
	if isComplete {
		require.NoError(m.t, importer.Install(m.t.Context()))
		require.NoError(m.t, m.store.VerifyUsage())
		m.resetToCheckpoint(expected)
	}
}

// verifyQuiescence checks that nothing stays dirty or pinned once the store is checkpointed and idle.
func (m *modelStore) verifyQuiescence() {
	m.commitPending()
	for len(m.pinned) > 0 {
		m.verifyPinnedVersion()
		m.releasePinned()
	}
	require.NoError(m.t, pagestoretest.CheckpointLatest(m.t, m.store))
	require.NoError(m.t, m.pending.VerifyLatest(m.store))
	require.NoError(m.t, m.store.VerifyUsage())
	if statistics := m.store.Statistics(); statistics.DirtyBytes != 0 || statistics.PinnedVersionCount != 1 {
		m.t.Fatalf("idle store has statistics %+v, expected no dirty bytes and one pinned version", statistics)
	}
}

var modelOperations = []struct {
	maxWeight int
	apply     func(*modelStore)
}{
	{60, func(m *modelStore) { m.writePages(1) }},
	{4, func(m *modelStore) { m.writePages(1 + m.random.Uint32N(130)) }},
	{8, (*modelStore).truncateSpace},
	{30, (*modelStore).commitPending},
	{10, (*modelStore).rollBackPending},
	{15, (*modelStore).pinLatest},
	{15, (*modelStore).releasePinned},
	{8, (*modelStore).checkpointPinned},
	{6, (*modelStore).rewritePagesOnFullDisk},
	{4, (*modelStore).checkpointOnFullDisk},
	{80, (*modelStore).verifyPendingPage},
	{120, (*modelStore).verifyPinnedPage},
	{1, (*modelStore).verifyPinnedVersion},
	{3, (*modelStore).importFromPeer},
	{1, (*modelStore).restartAfterCrash},
}

func TestRandomOperationsMatchModel(t *testing.T) {
	for seed := range require.ScaleSeedCount(*modelSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, math.MaxUint64))
			var operations []func(*modelStore) // Each seed has its own mix.
			for _, operation := range modelOperations {
				for range 1 + random.IntN(operation.maxWeight) {
					operations = append(operations, operation.apply)
				}
			}
			var stores [2]modelStore
			for position := range stores {
				stores[position] = modelStore{t: t, random: random, disk: memoryfs.New(), peer: &stores[1-position]}
				stores[position].restartAfterCrash()
			}
			for range 2000 {
				operations[random.IntN(len(operations))](&stores[random.IntN(2)])
			}
			stores[0].verifyQuiescence()
			stores[1].verifyQuiescence()
		})
	}
}
