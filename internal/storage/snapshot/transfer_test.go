package snapshot

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/platform/codec"
	"quorate/internal/storage/filesystem/memoryfs"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

const (
	sourceIndex     = 10
	sourcePageCount = 600
)

// replica is a store, its disk and the model of its pages.
type replica struct {
	*pagestore.Store
	disk  *memoryfs.FileSystem
	pages pagestoretest.Model
}

func openReplica(t testing.TB, disk *memoryfs.FileSystem) *replica {
	return &replica{Store: pagestoretest.OpenStore(t, pagestoretest.MakeOptions(disk)), disk: disk}
}

// newSource returns a replica with a checkpoint of pageCount pages at sourceIndex.
func newSource(t testing.TB, pageCount uint32) *replica {
	source := openReplica(t, memoryfs.New())
	source.checkpointPages(t, sourceIndex, 0, pageCount, 1)
	return source
}

func (r *replica) checkpointPages(t testing.TB, index uint64, firstNumber, pageCount uint32, firstSeed uint64) {
	require.NoError(t, r.pages.WritePages(r.Writer(), 1, firstNumber, pageCount, firstSeed))
	require.NoError(t, r.Writer().Commit(index, []byte("metadata")))
	require.NoError(t, pagestoretest.CheckpointLatest(t, r.Store))
}

// transfer holds the options and results of one Fetch and the Serve of its one source.
type transfer struct {
	serve ServeOptions
	fetch FetchOptions
	// wrapReader replaces what the receiver reads.
	wrapReader   func(io.Reader) io.Reader
	isRelease050 bool

	progress           Progress
	serveErr, fetchErr error
}

type wrappedConnection struct {
	net.Conn
	reader io.Reader
}

func (c wrappedConnection) Read(destination []byte) (int, error) { return c.reader.Read(destination) }

// testSource describes how a replica serves.
type testSource struct {
	*replica
	serve      ServeOptions
	wrapReader func(io.Reader) io.Reader
	isReserve  bool
	// isRelease050 makes it refuse pullVersion.
	isRelease050 bool
	dialErr      error

	err error // The result of the last Serve.
}

func (s *testSource) serveConnection(ctx context.Context, connection net.Conn) error {
	if s.isRelease050 {
		var received bytes.Buffer
		first, err := readMessage(io.TeeReader(connection, &received))
		if err == nil && first.payload()[0] == pullVersion {
			received.Reset()
			received.Write(encodeScript(scriptedMessage{kindRequest, []byte{hotPagesVersion + 1}}))
		}
		connection = wrappedConnection{connection, io.MultiReader(&received, connection)}
	}
	return Serve(ctx, connection, s.Store, s.serve)
}

// fetchFrom runs Fetch with sources, whose addresses are their indexes.
func fetchFrom(ctx context.Context, destination *replica, options FetchOptions, sources ...*testSource) (Progress, error) {
	var servers sync.WaitGroup
	var mutex sync.Mutex
	defer servers.Wait()
	if options.ListSources == nil {
		options.ListSources = func() (listed []Source) {
			for index, source := range sources {
				listed = append(listed, Source{strconv.Itoa(index), source.isReserve})
			}
			return listed
		}
	}
	options.Dial = func(_ context.Context, address string) (net.Conn, error) {
		index, _ := strconv.Atoi(address)
		source := sources[index]
		if source.dialErr != nil {
			return nil, source.dialErr
		}
		sourceConnection, connection := net.Pipe()
		servers.Go(func() {
			err := source.serveConnection(context.WithoutCancel(ctx), sourceConnection)
			mutex.Lock()
			defer mutex.Unlock()
			source.err = err
		})
		if source.wrapReader != nil {
			return wrappedConnection{connection, source.wrapReader(connection)}, nil
		}
		return connection, nil
	}
	return Fetch(ctx, destination.Store, options)
}

func runTransfer(t testing.TB, source, destination *replica, result transfer) transfer {
	served := &testSource{replica: source, serve: result.serve, wrapReader: result.wrapReader, isRelease050: result.isRelease050}
	result.progress, result.fetchErr = fetchFrom(t.Context(), destination, result.fetch, served)
	result.serveErr = served.err
	return result
}

func fetchFromConnection(ctx context.Context, connection net.Conn, destination *replica) (Progress, error) {
	var isUsed atomic.Bool
	return Fetch(ctx, destination.Store, FetchOptions{
		ListSources: func() []Source { return []Source{{}} },
		Dial: func(context.Context, string) (net.Conn, error) {
			if isUsed.Swap(true) {
				return nil, syscall.ECONNREFUSED
			}
			return connection, nil
		},
	})
}

// requireCopy runs a transfer that must succeed and receive expectedPageCount pages.
func requireCopy(t *testing.T, source, destination *replica, options transfer, expectedPageCount int64) Progress {
	t.Helper()
	expected := source.pages.Clone()
	result := runTransfer(t, source, destination, options)
	require.NoError(t, errors.Join(result.serveErr, result.fetchErr, expected.VerifyLatest(destination.Store)))
	if result.progress.ReceivedPages != expectedPageCount || result.progress.CompletedPages != result.progress.TotalPages {
		t.Fatalf("progress = %+v, expected completion with %d received pages", result.progress, expectedPageCount)
	}
	return result.progress
}

func TestEmptyStoreReceivesDurableCopy(t *testing.T) {
	source, destination := newSource(t, sourcePageCount), openReplica(t, memoryfs.New())
	requireCopy(t, source, destination, transfer{}, sourcePageCount)
	destination.disk.Crash(1)
	restarted := openReplica(t, destination.disk)
	require.NoError(t, source.pages.VerifyLatest(restarted.Store))
	if actual := restarted.LastCheckpoint(); actual.Index != sourceIndex || string(actual.Metadata) != "metadata" {
		t.Fatalf("checkpoint = %+v, expected %+v", actual, source.LastCheckpoint())
	}
}

func TestOutdatedStoreReceivesOnlyChangedPagesAndKeepsPinnedVersion(t *testing.T) {
	source, destination := newSource(t, sourcePageCount), newSource(t, 2*sourcePageCount)
	source.checkpointPages(t, 11, 250, 9, 5000)
	source.checkpointPages(t, 12, sourcePageCount+100, 1, 6000) // It leaves 100 unwritten pages.
	pinned, pinnedPages := destination.Acquire(), destination.pages.Clone()
	defer pinned.Release()
	requireCopy(t, source, destination, transfer{}, 10)
	destination.checkpointPages(t, 13, 0, sourcePageCount, 7000)
	require.NoError(t, pinnedPages.VerifyPages(pinned))
}

func TestBrokenTransferResumesFromAnotherSource(t *testing.T) {
	const pageCount = 14 * pagestore.GroupSize
	first, second, destination := newSource(t, pageCount), newSource(t, pageCount), openReplica(t, memoryfs.New())
	broken := runTransfer(t, first, destination, transfer{
		wrapReader: func(reader io.Reader) io.Reader { return io.LimitReader(reader, 5<<20) },
	})
	if broken.fetchErr == nil || broken.progress.ReceivedPages == 0 {
		t.Fatalf("first transfer = %+v, expected an error after some pages", broken)
	}
	require.NoError(t, destination.pages.VerifyLatest(destination.Store))
	require.NoError(t, pagestoretest.CheckpointLatest(t, destination.Store))
	// Whichever groups arrived, one page of each is outdated.
	for number := uint32(0); number < pageCount; number += pagestore.GroupSize {
		second.checkpointPages(t, 11, number, 1, 9000)
	}
	storedPageCount := broken.progress.CompletedPages
	requireCopy(t, second, destination, transfer{}, pageCount-storedPageCount+storedPageCount/pagestore.GroupSize)
}

func TestFetchRepairsCorruptPage(t *testing.T) {
	source, destination := newSource(t, sourcePageCount), newSource(t, sourcePageCount)
	require.NoError(t, destination.disk.FlipByte(destination.disk.ListPaths()[0], 100))
	require.ErrorIs(t, source.pages.VerifyLatest(destination.Store), pagestore.ErrCorrupt)
	requireCopy(t, source, destination, transfer{}, 1)
}

func TestCorruptPageOfTheSourceIsNeverInstalled(t *testing.T) {
	source, destination := newSource(t, pagestore.GroupSize), newSource(t, 3)
	require.NoError(t, source.disk.FlipByte(source.disk.ListPaths()[0], 30_000))
	require.ErrorIs(t, runTransfer(t, source, destination, transfer{}).fetchErr, errUnreadablePage)
	if source.Statistics().CorruptReads == 0 {
		t.Error("the source has not noticed its damage")
	}
	result := runTransfer(t, source, newSource(t, 3), transfer{isRelease050: true})
	require.ErrorIs(t, result.serveErr, pagestore.ErrCorrupt)
	require.ErrorIs(t, result.fetchErr, ErrRefused)
	require.NoError(t, destination.pages.VerifyLatest(destination.Store))
}

func TestDamagedMessageInstallsNothing(t *testing.T) {
	source, destination := newSource(t, sourcePageCount), newSource(t, 3)
	result := runTransfer(t, source, destination, transfer{wrapReader: func(reader io.Reader) io.Reader {
		return io.MultiReader(io.LimitReader(reader, 100_000), strings.NewReader("x"), reader)
	}})
	require.ErrorIs(t, result.fetchErr, codec.ErrMalformed)
	require.NoError(t, destination.pages.VerifyLatest(destination.Store))
}

func TestFullDiskIsReportedAsLocalFailure(t *testing.T) {
	source, destination := newSource(t, sourcePageCount), newSource(t, 3)
	destination.disk.SetCapacity(200_000)
	result := runTransfer(t, source, destination, transfer{})
	require.ErrorIs(t, result.fetchErr, pagestore.ErrWriteFailed)
	require.ErrorIs(t, result.fetchErr, syscall.ENOSPC)
	require.NoError(t, destination.pages.VerifyLatest(destination.Store))
}

func TestValidationErrorEndsTransferBeforeAnyPage(t *testing.T) {
	expected := errors.New("wrong cluster")
	result := runTransfer(t, newSource(t, 5), openReplica(t, memoryfs.New()), transfer{
		fetch: FetchOptions{Validate: func(pagestore.Description) error { return expected }},
	})
	require.ErrorIs(t, result.fetchErr, expected)
	if result.progress.ReceivedBytes != 0 {
		t.Fatalf("received %d bytes, expected 0", result.progress.ReceivedBytes)
	}
}

func TestSourceSendsVersionWithoutCheckpointOrRefusesBelowMinimumIndex(t *testing.T) {
	source, destination := newSource(t, 5), openReplica(t, memoryfs.New())
	require.NoError(t, source.pages.WritePages(source.Writer(), 1, 3, 4, 500))
	require.NoError(t, source.Writer().Commit(sourceIndex+1, nil))
	require.ErrorIs(t, runTransfer(t, source, destination, transfer{fetch: FetchOptions{MinimumIndex: sourceIndex + 2}}).fetchErr, ErrRefused)
	requireCopy(t, source, destination, transfer{fetch: FetchOptions{MinimumIndex: sourceIndex + 1}}, 7)
	if actual := source.LastCheckpoint().Index; actual != sourceIndex {
		t.Fatalf("the source's checkpoint has index %d, expected %d", actual, sourceIndex)
	}
}

func TestCheckpointSourceBelowMinimumIndexRefusesOrCheckpoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, destination := newSource(t, 5), openReplica(t, memoryfs.New())
		require.NoError(t, source.Writer().Commit(sourceIndex+1, nil))
		options := transfer{fetch: FetchOptions{MinimumIndex: sourceIndex + 1}, isRelease050: true}
		require.ErrorIs(t, runTransfer(t, source, destination, options).fetchErr, ErrRefused)

		options.serve.ForceCheckpoint = func(context.Context, uint64) error {
			time.Sleep(5 * DefaultIdleTimeout) // Simulated time.
			return pagestoretest.CheckpointLatest(t, source.Store)
		}
		requireCopy(t, source, destination, options, 5)
	})
}

func TestTransferKeepsRateLimitWithoutTimingOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond = 10_000
		source, destination := newSource(t, sourcePageCount), openReplica(t, memoryfs.New())
		startTime := time.Now()
		progress := requireCopy(t, source, destination, transfer{serve: ServeOptions{BytesPerSecond: bytesPerSecond}}, sourcePageCount)
		if actual := float64(progress.ReceivedBytes) / time.Since(startTime).Seconds(); actual < 0.95*bytesPerSecond ||
			actual > 1.05*bytesPerSecond {
			t.Fatalf("rate = %.0f bytes per simulated second, expected %d", actual, bytesPerSecond)
		}
	})
}

func TestStalledPeerTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, destination := newSource(t, 12*pagestore.GroupSize), openReplica(t, memoryfs.New())
		stall := sync.OnceFunc(func() { time.Sleep(2 * DefaultIdleTimeout) })
		result := runTransfer(t, source, destination, transfer{fetch: FetchOptions{OnProgress: func(Progress) { stall() }}})
		require.ErrorIs(t, result.serveErr, os.ErrDeadlineExceeded)

		result = runTransfer(t, source, destination, transfer{
			serve: ServeOptions{AcquireVersion: func(context.Context, uint64) (*pagestore.Version, error) {
				time.Sleep(2 * DefaultIdleTimeout)
				return source.Acquire(), nil
			}},
		})
		require.ErrorIs(t, result.fetchErr, os.ErrDeadlineExceeded)
	})
}

func TestCancellationInterruptsBlockedFetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		destination := openReplica(t, memoryfs.New())
		connection, _ := net.Pipe()
		startTime := time.Now()
		_, err := fetchFromConnection(ctx, connection, destination)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		if elapsed := time.Since(startTime); elapsed != time.Second {
			t.Fatalf("Fetch returned after %v of simulated time, expected 1s", elapsed)
		}
	})
}

func TestSourceCheckpointsAndServesSecondTransferDuringFirst(t *testing.T) {
	source, first, second := newSource(t, sourcePageCount), openReplica(t, memoryfs.New()), openReplica(t, memoryfs.New())
	var nested transfer
	requireCopy(t, source, first, transfer{fetch: FetchOptions{OnFinalPass: func(pagestore.Description) error {
		source.checkpointPages(t, 11, 0, sourcePageCount, 5000) // It makes every exported segment garbage.
		nested = runTransfer(t, source, second, transfer{})
		return nil
	}, IdleTimeout: time.Hour}, serve: ServeOptions{IdleTimeout: time.Hour}}, sourcePageCount)
	require.NoError(t, errors.Join(nested.serveErr, nested.fetchErr, source.pages.VerifyLatest(second.Store)))
}
