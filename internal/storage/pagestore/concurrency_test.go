package pagestore_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"golang.org/x/sync/errgroup"

	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem/memoryfs"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

var concurrentCommitCount = flag.Uint64("concurrent-commits", 3000, "number of commits in TestConcurrentReadersSeeTheirVersion")

const concurrentPageCount = 100

// commitRandomVersions stores the model of each index in models before it commits that index.
func commitRandomVersions(writer *pagestore.Writer, models []pagestoretest.Model) error {
	random := rand.New(rand.NewPCG(1, 2))
	for index := 1; index < len(models); {
		pages, pageCount := models[index-1].Clone(), uint32(3)
		switch random.IntN(50) {
		case 0:
			pageCount = 70
		case 1:
			if err := pages.Truncate(writer, 0, random.Uint32N(concurrentPageCount)); err != nil {
				return err
			}
		}
		if err := pages.WritePages(writer, 0, chooseSkewedPage(random), pageCount, random.Uint64()); err != nil {
			return err
		}
		runtime.Gosched()
		if random.IntN(4) == 0 {
			writer.Rollback()
			continue
		}
		models[index] = pages
		if err := writer.Commit(uint64(index), nil); err != nil {
			return err
		}
		index++
	}
	return nil
}

func chooseSkewedPage(random *rand.Rand) uint32 {
	return random.Uint32N(1 + random.Uint32N(concurrentPageCount))
}

func TestConcurrentReadersSeeTheirVersion(t *testing.T) {
	disk := memoryfs.New()
	store := pagestoretest.OpenStore(t, pagestoretest.MakeOptions(disk))
	disk.SetHook(func(memoryfs.Operation, string) error {
		runtime.Gosched() // Other goroutines run in the middle of page misses and flushes.
		return nil
	})
	models := make([]pagestoretest.Model, *concurrentCommitCount+1)
	ctx, cancel := context.WithCancel(t.Context())
	var group errgroup.Group
	repeatWithVersion := func(use func(*pagestore.Version) error) {
		group.Go(func() (err error) {
			for ctx.Err() == nil && err == nil {
				version := store.Acquire()
				runtime.Gosched()
				err = use(version)
				version.Release()
			}
			return err
		})
	}
	repeatWithVersion(func(version *pagestore.Version) error { return store.Checkpoint(t.Context(), version) })
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 3))
		repeatWithVersion(func(version *pagestore.Version) (err error) {
			for readCount := 2 << seed; readCount > 0 && err == nil; readCount-- {
				err = models[version.Index()].VerifyPage(version, 0, chooseSkewedPage(random))
			}
			return err
		})
	}
	group.Go(func() error {
		defer cancel()
		return commitRandomVersions(store.Writer(), models)
	})
	require.NoError(t, group.Wait())
	require.NoError(t, models[len(models)-1].VerifyLatest(store))
}

// The readers do little but copy pages, and their misses evict the frames that others are copying.
func TestReadDetectsFrameThatIsRecycledDuringCopy(t *testing.T) {
	const pageCount = 66 // Slightly more than the cache holds.
	f := newFixture(t)
	f.checkpointPages(0, pageCount)
	var expected [pageCount][]byte
	for number := range expected {
		expected[number] = pagestoretest.MakePage(f.pages[0][number])
	}
	version := f.Acquire()
	var group errgroup.Group
	for seed := range uint64(8) {
		group.Go(func() error {
			random, actual := rand.New(rand.NewPCG(seed, 4)), make([]byte, pagestore.PageSize)
			for range 150_000 {
				number := chooseSkewedPage(random) % pageCount
				if err := version.ReadPage(0, number, actual); err != nil || !bytes.Equal(actual, expected[number]) {
					return errors.Join(err, fmt.Errorf("page %d has the wrong content", number))
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}
