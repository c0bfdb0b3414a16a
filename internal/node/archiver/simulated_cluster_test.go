package archiver

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zeebo/xxh3"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/storage/archive"
	"quorate/internal/storage/changeset"
	"quorate/internal/storage/filesystem/memoryfs"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

var errOutage = errors.New("simulated outage")

// memoryStore fails every request after remainingCount has reached 0. The write that reaches it takes effect, and fails too.
type memoryStore struct {
	mutex          sync.Mutex
	objects        map[string][]byte
	times          map[string]time.Time
	remainingCount int
}

func newMemoryStore() *memoryStore {
	return &memoryStore{objects: map[string][]byte{}, times: map[string]time.Time{}, remainingCount: -1}
}

func (s *memoryStore) GetModificationTime(_ context.Context, name string) (storeTime time.Time, _ error) {
	err := s.run(false, func() error { storeTime = s.times[name].Truncate(time.Second); return nil })
	return storeTime, err
}

func (s *memoryStore) run(isWrite bool, request func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.remainingCount == 0 {
		return errOutage
	}
	err := request()
	if isWrite {
		s.remainingCount--
	}
	if s.remainingCount == 0 {
		return errOutage
	}
	return err
}

// failAfter takes -1 to end an outage.
func (s *memoryStore) failAfter(writeCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.remainingCount = writeCount
}

func (s *memoryStore) isFailing() bool { return s.run(false, func() error { return nil }) != nil }

func (s *memoryStore) Put(_ context.Context, name string, content []byte) error {
	return s.run(true, func() error { s.objects[name], s.times[name] = content, time.Now(); return nil })
}

func (s *memoryStore) Create(_ context.Context, name string, content []byte) error {
	return s.run(true, func() error {
		if s.objects[name] != nil {
			return fs.ErrExist
		}
		s.objects[name] = content
		return nil
	})
}

func (s *memoryStore) Delete(_ context.Context, name string) error {
	return s.run(true, func() error { delete(s.objects, name); return nil })
}

func (s *memoryStore) Get(_ context.Context, name string) (content []byte, _ error) {
	err := s.run(false, func() error {
		if content = bytes.Clone(s.objects[name]); content == nil {
			return fs.ErrNotExist
		}
		return nil
	})
	return content, err
}

func (s *memoryStore) List(_ context.Context, directory, startAfter string) (_ []string, hasMore bool, _ error) {
	names := map[string]bool{}
	err := s.run(false, func() error {
		prefix := strings.TrimPrefix(directory+"/", "/")
		for path := range s.objects {
			if rest, isInside := strings.CutPrefix(path, prefix); isInside {
				if name, _, _ := strings.Cut(rest, "/"); name > startAfter {
					names[name] = true
				}
			}
		}
		return nil
	})
	return slices.Sorted(maps.Keys(names)), false, err
}

// loggedEntry is an entry with the database after it, which is one page.
type loggedEntry struct {
	archive.Entry
	page       []byte
	writeCount uint64
	// stamp is the leader's time, and zero unless the entry is a write. trueTime has no error.
	stamp, trueTime time.Time
	replicatedState
}

// replicatedState is what the log holds apart from the database.
type replicatedState struct {
	// isUpgraded says that the cluster version is 6.
	isUpgraded bool
	timeline   archive.Timeline
	cursors    archive.Cursors
}

// abandonedLog is a log whose entries after keptCount were lost at about lostAt, by the clock of the next leader.
type abandonedLog struct {
	entries   []*loggedEntry
	keptCount int
	lostAt    time.Time
	// recoveredAt is the true time of a recovery, or zero.
	recoveredAt time.Time
	// knownLosses are the lost entries that the archive has or can suspect. A rollback looks like a power failure.
	knownLosses []*loggedEntry
}

// simulatedCluster commits each write at once, and runs the real archiver of its leader.
type simulatedCluster struct {
	t      *testing.T
	random *rand.Rand
	// stores[0] is the leader's archive, and stores[1] that of the other URL.
	stores  [2]*memoryStore
	options Options
	// clockOffset is that of the leader, in nanoseconds.
	clockOffset atomic.Int64

	leadership Leadership
	leader     *Archiver
	stopLeader func()
	// isColdStart is set from a reboot of the hosts until the next leader starts.
	isColdStart bool
	abandoned   []abandonedLog

	mutex          sync.Mutex // Guards the next fields. The test holds it, except in releaseDuring.
	entries        []*loggedEntry
	compactedIndex uint64
	incarnations   []string
	pages          *pagestore.Store
}

func openMemoryPages(t *testing.T) *pagestore.Store {
	pages, err := pagestore.Open(pagestoretest.Directory, pagestoretest.MakeOptions(memoryfs.New()))
	require.NoError(t, err)
	return pages
}

func (c *simulatedCluster) releaseDuring(wait func()) {
	c.mutex.Unlock()
	defer c.mutex.Lock()
	wait()
}

// sleep returns once the archiver has done everything that is due after duration.
func (c *simulatedCluster) sleep(duration time.Duration) {
	c.releaseDuring(func() { time.Sleep(duration); synctest.Wait() })
}

func (c *simulatedCluster) readClock() time.Time {
	return time.Now().Add(time.Duration(c.clockOffset.Load()))
}

func (c *simulatedCluster) getLastEntry() *loggedEntry {
	if len(c.entries) == 0 {
		return &loggedEntry{}
	}
	return c.entries[len(c.entries)-1]
}

// appendEntry calls change, if it is not nil, with the new entry.
func (c *simulatedCluster) appendEntry(isWrite bool, change func(added *loggedEntry)) {
	last := c.getLastEntry()
	added := &loggedEntry{
		Entry: archive.Entry{Index: last.Index + 1, Term: c.leadership.Term}, page: last.page, writeCount: last.writeCount, trueTime: time.Now(),
		replicatedState: last.replicatedState,
	}
	if change != nil {
		change(added)
	}
	if isWrite {
		added.page, added.writeCount, added.stamp = make([]byte, pagestore.PageSize), last.writeCount+1, c.readClock().Truncate(time.Millisecond)
		copy(added.page, last.page)
		binary.LittleEndian.PutUint64(added.page[8*(added.writeCount%400):], c.random.Uint64())
		require.NoError(c.t, c.pages.Writer().WritePage(0, 0, added.page))
		sealed := c.pages.Writer().Seal()
		header := changeset.Header{Format: changeset.FirstFormat, Term: added.Term, BaseVersion: last.writeCount, UnixMilliseconds: added.stamp.UnixMilli()}
		require.NoError(c.t, new(changeset.Encoder).Encode(sealed, header, func(entry []byte) error { added.Data = bytes.Clone(entry); return nil }))
		require.NoError(c.t, c.pages.Publish(sealed, added.Index, nil))
	} else {
		require.NoError(c.t, c.pages.Relabel(added.Index, nil))
	}
	added.Fingerprint, c.entries = xxh3.HashString(fmt.Sprintf("%x %v", added.Data, added.replicatedState)), append(c.entries, added)
}

// startLeader begins a term. reported is what the new leader has heard from the previous one.
func (c *simulatedCluster) startLeader(reported api.Archive) {
	c.leadership.Term++
	c.leadership.Incarnation = c.incarnations[c.random.IntN(len(c.incarnations))]
	c.appendEntry(false, func(added *loggedEntry) {
		if c.isColdStart && added.isUpgraded {
			added.timeline = archive.Timeline{ID: c.random.Uint64(), StartIndex: added.Index}
		}
	})
	c.isColdStart, c.leadership.Timeline, c.options.Archive = false, c.getLastEntry().timeline, archive.New(c.stores[0], nil)
	leader, leadership := New(c.options, c, slog.New(slog.DiscardHandler)), c.leadership
	leader.AdoptStatus(reported)
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	running.Go(func() { leader.Lead(ctx, leadership) })
	c.leader, c.stopLeader = leader, func() { cancel(); c.releaseDuring(running.Wait) }
}

// rebootHosts follows stopLeader. The disks keep keptCount entries.
func (c *simulatedCluster) rebootHosts(keptCount int, isRecovery bool) {
	c.incarnations, c.leadership.EmptyAt = []string{fmt.Sprintf("%x", c.random.Uint64()), fmt.Sprintf("%x", c.random.Uint64())}, time.Time{}
	c.isColdStart = true
	c.truncateLog(keptCount, isRecovery)
}

// truncateLog follows stopLeader.
func (c *simulatedCluster) truncateLog(keptCount int, isRecovery bool) {
	if keptCount == len(c.entries) {
		return
	}
	knownCount, recoveredAt := len(c.entries), time.Now()
	if !isRecovery {
		recoveredAt = time.Time{}
		knownCount = min(knownCount, max(keptCount, int(c.leader.GetStatus().ArchivedIndex)))
	}
	c.abandoned = append(c.abandoned, abandonedLog{c.entries, keptCount, c.readClock(), recoveredAt, c.entries[keptCount:knownCount]})
	c.entries, c.compactedIndex = slices.Clone(c.entries[:keptCount]), min(c.compactedIndex, uint64(keptCount))
	require.NoError(c.t, c.pages.Close())
	c.pages, c.leadership.Term = openMemoryPages(c.t), c.getLastEntry().Term
	if page := c.getLastEntry().page; page != nil {
		require.NoError(c.t, c.pages.Writer().WritePage(0, 0, page))
	}
	require.NoError(c.t, c.pages.Writer().Commit(uint64(keptCount), nil))
}

// recoverCluster follows rebootHosts.
func (c *simulatedCluster) recoverCluster() {
	last, leadership := c.getLastEntry(), &c.leadership
	leadership.Recoveries = maps.Collect(maps.All(leadership.Recoveries))
	leadership.Recoveries[leadership.ClusterID] = archive.Entry{Index: last.Index, Term: last.Term}
	leadership.RecoveryTimes = append(slices.Clip(leadership.RecoveryTimes), archive.Recovery{Index: last.Index, Time: c.readClock()})
	leadership.ClusterID = fmt.Sprintf("%x", api.NewRecoveredClusterID(leadership.ClusterID))
}

func (c *simulatedCluster) compactLog(index uint64) {
	c.compactedIndex = max(c.compactedIndex, min(index, uint64(len(c.entries))))
}

func (c *simulatedCluster) ConfirmCommit(ctx context.Context, _ uint64) (uint64, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return uint64(len(c.entries)), ctx.Err()
}

func (c *simulatedCluster) ReadEntries(_ context.Context, firstIndex, lastIndex uint64, _ int) (entries []archive.Entry, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if firstIndex <= c.compactedIndex || firstIndex > uint64(len(c.entries)) {
		return nil, ErrCompacted
	}
	for _, entry := range c.entries[firstIndex-1 : min(lastIndex, firstIndex+4, uint64(len(c.entries)))] {
		entries = append(entries, entry.Entry)
	}
	return entries, nil
}

func (c *simulatedCluster) getReplicatedState() replicatedState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getLastEntry().replicatedState
}

func (c *simulatedCluster) CanCommitCursors() bool       { return c.getReplicatedState().isUpgraded }
func (c *simulatedCluster) ListCursors() archive.Cursors { return c.getReplicatedState().cursors }

func (c *simulatedCluster) CommitCursor(ctx context.Context, _ uint64, cursor archive.Cursor) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.appendEntry(false, func(added *loggedEntry) { added.cursors = added.cursors.WithCursor(cursor, added.Index) })
	return ctx.Err()
}

func (c *simulatedCluster) ListIncarnations() []string  { return c.incarnations }
func (c *simulatedCluster) CountJobs() (uint64, uint64) { return 0, 0 }

func (c *simulatedCluster) OpenExport(ctx context.Context, _ uint64) (*pagestore.Export, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	version := c.pages.Acquire()
	defer version.Release()
	if err := c.pages.CheckpointUnpaced(ctx, version); err != nil {
		return nil, err
	}
	return c.pages.OpenExport(), nil
}
