package snapshot

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem/memoryfs"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

// The tests of this file run in simulated time, in which only links are slow.
const (
	largePageCount     = 40 * pagestore.GroupSize
	linkBytesPerSecond = 8 << 20
)

// link delays reads to its current rate. A rate of 0 is a silent link.
type link struct{ bytesPerSecond atomic.Int64 }

type linkReader struct {
	*link
	io.Reader
}

func (r linkReader) Read(destination []byte) (int, error) {
	for r.bytesPerSecond.Load() == 0 {
		time.Sleep(10 * time.Millisecond)
		if _, err := r.Reader.Read(nil); err != nil {
			return 0, err
		}
	}
	byteCount, err := r.Reader.Read(destination[:min(len(destination), 16<<10)])
	time.Sleep(time.Duration(byteCount) * time.Second / time.Duration(max(r.bytesPerSecond.Load(), 1<<20/8)))
	return byteCount, err
}

// connectOverLinks returns count sources of one replica, each behind its own link.
func connectOverLinks(served *replica, count int) (sources []*testSource, links []*link) {
	for range count {
		added := new(link)
		added.bytesPerSecond.Store(linkBytesPerSecond)
		links = append(links, added)
		sources = append(sources, &testSource{replica: served, wrapReader: func(reader io.Reader) io.Reader { return linkReader{added, reader} }})
	}
	return sources, links
}

// measureCopy fetches into an empty store, and requires the pages of the first source.
func measureCopy(t *testing.T, options FetchOptions, sources ...*testSource) (Progress, time.Duration) {
	t.Helper()
	destination, startTime := openReplica(t, memoryfs.New()), time.Now()
	progress, err := fetchFrom(t.Context(), destination, options, sources...)
	require.NoError(t, errors.Join(err, sources[0].pages.VerifyLatest(destination.Store)))
	return progress, time.Since(startTime)
}

func TestSlowOrSilentSourceDoesNotSetThePace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sources, links := connectOverLinks(newSource(t, largePageCount), 3)
		_, oneSourceTime := measureCopy(t, FetchOptions{}, sources[0])
		_, twoSourceTime := measureCopy(t, FetchOptions{}, sources[:2]...)
		if twoSourceTime > oneSourceTime*6/10 {
			t.Fatalf("two sources took %v and one took %v, expected about half", twoSourceTime, oneSourceTime)
		}
		for _, bytesPerSecond := range []int64{linkBytesPerSecond / 50, 0} {
			links[2].bytesPerSecond.Store(linkBytesPerSecond)
			time.AfterFunc(100*time.Millisecond, func() { links[2].bytesPerSecond.Store(bytesPerSecond) })
			if _, actual := measureCopy(t, FetchOptions{}, sources...); actual > twoSourceTime*5/4 {
				t.Fatalf("with a third source at %d bytes per second the transfer took %v, and %v without it", bytesPerSecond, actual, twoSourceTime)
			}
		}
	})
}

func TestTransferSurvivesFailedSources(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		served, corrupt := newSource(t, largePageCount), newSource(t, largePageCount)
		for _, path := range corrupt.disk.ListPaths() {
			if strings.HasSuffix(path, "7.segment") {
				require.NoError(t, corrupt.disk.FlipByte(path, 100))
			}
		}
		sources, _ := connectOverLinks(served, 1)
		progress, _ := measureCopy(t, FetchOptions{}, sources[0],
			&testSource{dialErr: syscall.ECONNREFUSED},
			&testSource{replica: served, wrapReader: func(reader io.Reader) io.Reader { return io.LimitReader(reader, 700<<10) }},
			&testSource{replica: corrupt},
			&testSource{replica: served, isRelease050: true})
		if progress.ReceivedPages != largePageCount {
			t.Fatalf("stored %d received pages, expected %d", progress.ReceivedPages, largePageCount)
		}
	})
}

func TestAnotherSourceTakesOverTheFinalPass(t *testing.T) {
	for name, bytesPerSecond := range map[string]int64{"slow": 1, "silent": 0} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				served := newSource(t, largePageCount)
				sources, links := connectOverLinks(served, 2)
				links[1].bytesPerSecond.Store(linkBytesPerSecond / 2)
				var finalIndexes []uint64
				destination := openReplica(t, memoryfs.New())
				_, err := fetchFrom(t.Context(), destination, FetchOptions{
					IdleTimeout: time.Hour,
					OnProgress: func(progress Progress) {
						if len(progress.Passes) == 1 && served.LastCheckpoint().Index == sourceIndex {
							served.checkpointPages(t, sourceIndex+1, 0, 4*pagestore.GroupSize, 50_000)
						}
					},
					OnFinalPass: func(description pagestore.Description) error {
						if finalIndexes = append(finalIndexes, description.Index); len(finalIndexes) == 1 {
							links[0].bytesPerSecond.Store(bytesPerSecond)
							served.checkpointPages(t, sourceIndex+2, 100, 3, 60_000)
						}
						return nil
					},
				}, sources...)
				require.NoError(t, errors.Join(err, served.pages.VerifyLatest(destination.Store)))
				if expected := []uint64{sourceIndex + 1, sourceIndex + 2}; !slices.Equal(finalIndexes, expected) {
					t.Fatalf("final passes had the indexes %v, expected %v", finalIndexes, expected)
				}
			})
		})
	}
}

func TestReserveSourceSendsOnlyWhileTheOthersLimitTheTransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sources, _ := connectOverLinks(newSource(t, largePageCount), 2)
		sources[1].isReserve = true
		measureReserveShare := func(bytesPerSecond int64) float64 {
			progress, _ := measureCopy(t, FetchOptions{BytesPerSecond: bytesPerSecond}, sources...)
			return float64(progress.Sources[1].ReceivedBytes) / float64(progress.ReceivedBytes)
		}
		if limitedShare, unlimitedShare := measureReserveShare(linkBytesPerSecond/2), measureReserveShare(0); limitedShare > 0.1 || unlimitedShare < 0.25 {
			t.Fatalf("the reserve sent %.2f of the bytes under a low limit and %.2f without one", limitedShare, unlimitedShare)
		}
	})
}

func TestFinalPassSparesAReserveThatIsSlightlyFaster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		spared, other := newSource(t, largePageCount), newSource(t, largePageCount)
		other.checkpointPages(t, sourceIndex+1, 0, 1, 9000)
		sources, links := connectOverLinks(other, 2)
		sources[1].replica, sources[1].isReserve = spared, true
		links[0].bytesPerSecond.Store(linkBytesPerSecond / 2)
		if progress, _ := measureCopy(t, FetchOptions{}, sources...); progress.Sources[1].ReceivedBytes < progress.Sources[0].ReceivedBytes {
			t.Fatalf("sources = %v, expected that the reserve sent more", progress.Sources)
		}
	})
}

func TestLostPageIsAcceptedOnlyIfNoSourceHasIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		intact, disk := newSource(t, pagestore.GroupSize), newSource(t, pagestore.GroupSize).disk
		require.NoError(t, disk.FlipByte(disk.ListPaths()[0], 100))
		options := pagestoretest.MakeOptions(disk)
		options.CheckPageLoss = func(pagestore.PageID) error { return errors.New("no member has the page") }
		damaged := &testSource{replica: &replica{Store: pagestoretest.OpenStore(t, options)}}
		holders, links := connectOverLinks(intact, 1)
		links[0].bytesPerSecond.Store(linkBytesPerSecond / 16)
		holders[0].isReserve = true
		measureCopy(t, FetchOptions{}, holders[0], damaged, damaged)

		destination := openReplica(t, memoryfs.New())
		_, err := fetchFrom(t.Context(), destination, FetchOptions{}, damaged, damaged, &testSource{dialErr: syscall.ECONNREFUSED})
		require.NoError(t, errors.Join(err, intact.pages.VerifyPage(destination.Writer(), 1, 1)))
		require.ErrorIs(t, intact.pages.VerifyPage(destination.Writer(), 1, 0), pagestore.ErrCorrupt)
		requireCopy(t, intact, destination, transfer{}, 1)
	})
}

func TestNewSourceJoinsARunningTransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sources, links := connectOverLinks(newSource(t, largePageCount), 2)
		links[0].bytesPerSecond.Store(linkBytesPerSecond / 16)
		joinTime := time.Now().Add(2 * time.Second)
		_, actual := measureCopy(t, FetchOptions{ListSources: func() []Source {
			if time.Now().Before(joinTime) {
				return []Source{{Address: "0"}}
			}
			return []Source{{Address: "1"}}
		}}, sources...)
		if actual > 8*time.Second {
			t.Fatalf("the transfer took %v, expected at most 8 s; the first source alone needs about 35 s", actual)
		}
	})
}

// TestSourcesThatKeepChangingYieldOneVersion gives each source the same commits with its own delay.
func TestSourcesThatKeepChangingYieldOneVersion(t *testing.T) {
	for seed := range uint64(3) {
		synctest.Test(t, func(t *testing.T) {
			ctx, stopWriters := context.WithCancel(t.Context())
			var writers sync.WaitGroup
			var models sync.Map // From an index to its pagestoretest.Model.
			var sources []*testSource
			for sourceNumber := range 3 {
				served := newSource(t, largePageCount/2)
				connected, links := connectOverLinks(served, 1)
				links[0].bytesPerSecond.Store(linkBytesPerSecond / 16)
				sources = append(sources, connected...)
				writers.Go(func() {
					time.Sleep(time.Duration(sourceNumber) * 300 * time.Millisecond)
					random := rand.New(rand.NewPCG(seed, 0))
					for index := uint64(sourceIndex + 1); ctx.Err() == nil; index++ {
						pageCount := served.Writer().PageCount(1)
						if random.IntN(10) == 0 {
							require.NoError(t, served.pages.Truncate(served.Writer(), 1, pageCount-200+random.Uint32N(400)))
						}
						require.NoError(t, served.pages.WritePages(served.Writer(), 1, random.Uint32N(pageCount), 5, random.Uint64()))
						models.Store(index, served.pages.Clone())
						require.NoError(t, served.Writer().Commit(index, nil))
						time.Sleep(100 * time.Millisecond)
					}
				})
			}
			destination := openReplica(t, memoryfs.New())
			progress, err := fetchFrom(t.Context(), destination, FetchOptions{}, sources...)
			stopWriters()
			writers.Wait()
			require.NoError(t, err)
			expected, _ := models.Load(destination.LastCheckpoint().Index)
			expectedPages := expected.(pagestoretest.Model)
			require.NoError(t, expectedPages.VerifyLatest(destination.Store))
			if passes := progress.Passes; len(passes) != 3 || passes[2].ReceivedPages >= passes[1].ReceivedPages {
				t.Fatalf("seed %d: passes = %v, expected three that get shorter", seed, passes)
			}
		})
	}
}

func TestRestartedReceiverKeepsItsGroups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sources, _ := connectOverLinks(newSource(t, largePageCount), 1)
		disk := memoryfs.New()
		var crashedDisk *memoryfs.FileSystem
		var savedPageCount int64
		ctx, cancel := context.WithTimeout(t.Context(), 3*minSaveInterval/2)
		defer cancel()
		startTime := time.Now()
		stopped, err := fetchFrom(ctx, openReplica(t, disk), FetchOptions{OnProgress: func(progress Progress) {
			if time.Since(startTime) < minSaveInterval {
				savedPageCount = progress.CompletedPages
			}
			crashedDisk = disk.Clone()
		}}, sources...)
		require.ErrorIs(t, err, context.DeadlineExceeded)

		for restartedDisk, expectedPageCount := range map[*memoryfs.FileSystem]int64{disk: stopped.CompletedPages, crashedDisk: savedPageCount} {
			restartedDisk.Crash(1)
			restarted := openReplica(t, restartedDisk)
			require.NoError(t, restarted.pages.VerifyLatest(restarted.Store))
			require.NoError(t, pagestoretest.CheckpointLatest(t, restarted.Store))
			progress, err := fetchFrom(t.Context(), restarted, FetchOptions{}, sources...)
			require.NoError(t, errors.Join(err, sources[0].pages.VerifyLatest(restarted.Store)))
			if expectedPageCount == 0 || progress.ResumedPages < expectedPageCount || progress.ReceivedPages != largePageCount-progress.ResumedPages {
				t.Fatalf("progress = %+v, expected at least %d resumed pages and no repeated one", progress, expectedPageCount)
			}
			if slices.Contains(restartedDisk.ListPaths(), pagestoretest.Directory+"/import") {
				t.Fatal("the file of the unfinished import remains after the installation")
			}
		}
	})
}

func TestResumedPagesThatAreDamagedOrForeignAreReplaced(t *testing.T) {
	const pageCount = 4 * pagestore.GroupSize
	first, foreign, disk := newSource(t, pageCount), newSource(t, 0), memoryfs.New()
	foreign.checkpointPages(t, sourceIndex, 0, pageCount-10, 70_000)
	interruption := errors.New("interrupted")
	result := runTransfer(t, first, openReplica(t, disk), transfer{fetch: FetchOptions{OnFinalPass: func(pagestore.Description) error { return interruption }}})
	require.ErrorIs(t, result.fetchErr, interruption)
	requireCopy(t, foreign, openReplica(t, disk.Clone()), transfer{}, pageCount-10)
	requireCopy(t, first, openReplica(t, disk.Clone()), transfer{}, 0)
	for _, path := range disk.ListPaths() {
		if strings.HasSuffix(path, "manifest") {
			continue
		}
		damaged := disk.Clone()
		require.NoError(t, damaged.FlipByte(path, 20))
		destination := openReplica(t, damaged)
		result := runTransfer(t, first, destination, transfer{})
		require.NoError(t, errors.Join(result.fetchErr, first.pages.VerifyLatest(destination.Store)))
	}
}

func TestCheckpointOfRelease050IsCopied(t *testing.T) {
	source, destination := newSource(t, 5*pagestore.GroupSize+3), newSource(t, pagestore.GroupSize)
	requireCopy(t, source, destination, transfer{isRelease050: true}, 4*pagestore.GroupSize+3)
}

func TestStripeIsServedToRelease050(t *testing.T) {
	source := newSource(t, 3*pagestore.GroupSize)
	selected := stripe{1, 2, source.LastCheckpoint().PageCounts}
	group := pagestore.Group{Space: 1, FirstNumber: pagestore.GroupSize, PageCount: pagestore.GroupSize}
	var sent bytes.Buffer
	connection := recordingConnection{connectToScript(
		scriptedMessage{kindRequest, appendRequest(nil, request{version: stripeVersion, stripe: selected})},
		scriptedMessage{kindHashes, append(appendGroup(nil, group), make([]byte, pagestore.GroupSize*hashSize)...)}), &sent}
	require.NoError(t, Serve(t.Context(), connection, source.Store, ServeOptions{}))
	reply, err := readMessage(&sent)
	require.NoError(t, err)
	pages, err := decodePages(reply.payload(), group)
	require.NoError(t, err)
	actual := make([]byte, pagestore.PageSize)
	if require.NoError(t, pages[7].Decode(actual)); !bytes.Equal(actual, pagestoretest.MakePage(source.pages[1][pagestore.GroupSize+7])) || sent.Len() > 0 {
		t.Fatalf("the stripe has a wrong page, or %d bytes after its one group", sent.Len())
	}
}

type recordingConnection struct {
	net.Conn
	written *bytes.Buffer
}

func (c recordingConnection) Write(source []byte) (int, error) { return c.written.Write(source) }

// openDamagedSource returns a source of pageCount pages in which the byte at offset of the first segment is wrong.
func openDamagedSource(t *testing.T, pageCount uint32, offset int64) (_ *testSource, reportCount *atomic.Int32) {
	disk, reportCount := newSource(t, pageCount).disk, new(atomic.Int32)
	require.NoError(t, disk.FlipByte(disk.ListPaths()[0], offset))
	options := pagestoretest.MakeOptions(disk)
	options.OnCorrupt = func(error) { reportCount.Add(1) }
	return &testSource{replica: &replica{Store: pagestoretest.OpenStore(t, options)}}, reportCount
}

func TestSourcesWithDifferentDamageCompleteOneGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, firstReportCount := openDamagedSource(t, pagestore.GroupSize, 100)
		second, _ := openDamagedSource(t, pagestore.GroupSize, 20_000)
		for _, alone := range []*testSource{first, second} {
			_, err := fetchFrom(t.Context(), openReplica(t, memoryfs.New()), FetchOptions{}, alone)
			require.ErrorIs(t, err, errUnreadablePage)
		}
		destination, startTime := openReplica(t, memoryfs.New()), time.Now()
		_, err := fetchFrom(t.Context(), destination, FetchOptions{}, first, second)
		require.NoError(t, errors.Join(err, newSource(t, pagestore.GroupSize).pages.VerifyLatest(destination.Store)))
		if duration := time.Since(startTime); duration >= redialDelay || firstReportCount.Load() == 0 {
			t.Fatalf("the transfer took %v and a source reported damage %d times, expected no redial and a report", duration, firstReportCount.Load())
		}
	})
}

func TestFirstPassIsSpreadOnlyBesideClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const expected = time.Second * largePageCount * pagestore.PageSize / minSpreadRate
		source, pacer := &testSource{replica: newSource(t, largePageCount)}, new(Pacer)
		if progress, _ := measureCopy(t, FetchOptions{Pacer: pacer}, source); progress.Passes[0].Duration > expected/4 {
			t.Errorf("without clients, the first pass took %v", progress.Passes[0].Duration)
		}
		pacer.ObserveLatency(usualLatency, usualLatency)
		progress, _ := measureCopy(t, FetchOptions{Pacer: pacer}, source)
		if first, final := progress.Passes[0].Duration, progress.Passes[1].Duration; (first-expected).Abs() > expected/4 || final > expected/4 {
			t.Errorf("beside clients, the passes took %v and %v, expected %v for the first and little for the final one", first, final, expected)
		}
	})
}
