// Package pagestoretest has a reference model of the page store and helpers for tests that use a store.
package pagestoretest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem"
	"quorate/internal/storage/pagestore"
)

const (
	// Directory is where OpenStore opens a store.
	Directory = "/pages"
	// Unpaced is a rate, in bytes per second, that never delays a write.
	Unpaced = 1 << 40
)

// MakeOptions returns options with the smallest cache and small segments, so that little data causes
// eviction, spilling and cleaning.
func MakeOptions(fileSystem filesystem.FileSystem) pagestore.Options {
	return pagestore.Options{
		FileSystem:               fileSystem,
		CacheBytes:               pagestore.MinCacheBytes,
		SegmentBytes:             64 << 10,
		CheckpointBytesPerSecond: Unpaced,
	}
}

// OpenStore opens a store that is closed when the test ends. It is in Directory of options.FileSystem
// or, if that is nil, in a temporary directory.
func OpenStore(t testing.TB, options pagestore.Options) *pagestore.Store {
	t.Helper()
	directory := Directory
	if options.FileSystem == nil {
		directory = t.TempDir()
	}
	store, err := pagestore.Open(directory, options)
	require.NoError(t, err)
	// The testing package keeps the cleanups of a parallel test until the last one has ended. OnceFunc releases the store.
	t.Cleanup(sync.OnceFunc(func() { _ = store.Close() }))
	return store
}

// CheckpointLatest checkpoints the latest version of store.
func CheckpointLatest(t testing.TB, store *pagestore.Store) error {
	version := store.Acquire()
	defer version.Release()
	return store.Checkpoint(t.Context(), version)
}

// MeasureThreadTime returns the CPU time that operation uses on the calling thread, to which the
// goroutine must be locked.
func MeasureThreadTime(t testing.TB, operation func()) time.Duration {
	var start, end unix.Timespec
	require.NoError(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start))
	operation()
	require.NoError(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end))
	return time.Duration(end.Nano() - start.Nano())
}

// MakePage returns the page that seed stands for. Seed 0 gives zeros and a multiple of 16 gives an
// incompressible page. Other pages compress to about 40%. Odd seeds with the same lower 32 bits give pages
// that differ in a few bytes, which a checkpoint stores as deltas.
func MakePage(seed uint64) []byte {
	if variant := seed >> 32; seed%2 == 1 && variant != 0 {
		inserted := binary.LittleEndian.AppendUint64(nil, seed)
		return slices.Insert(MakePage(uint64(uint32(seed))), int(variant%2000), inserted...)[:pagestore.PageSize]
	}
	page := make([]byte, pagestore.PageSize)
	randomLength := 1600
	if seed%16 == 0 {
		randomLength = pagestore.PageSize
	}
	random := rand.NewPCG(seed, 0)
	for offset := 0; seed != 0 && offset < randomLength; offset += 8 {
		binary.LittleEndian.PutUint64(page[offset:], random.Uint64())
	}
	return page
}

// PageReader is a pagestore.Version or a pagestore.Writer.
type PageReader interface {
	PageCount(space pagestore.Space) uint32
	ReadPage(space pagestore.Space, number uint32, destination []byte) error
}

// Model holds the MakePage seed of every page of a version.
type Model [pagestore.SpaceCount][]uint64

// Clone returns a deep copy.
func (m *Model) Clone() Model {
	var clone Model
	for space, seeds := range m {
		clone[space] = slices.Clone(seeds)
	}
	return clone
}

// Truncate sets the page count of space in both m and writer.
func (m *Model) Truncate(writer *pagestore.Writer, space pagestore.Space, pageCount uint32) error {
	m.extendSpace(space, pageCount)
	m[space] = m[space][:pageCount]
	return writer.Truncate(space, pageCount)
}

func (m *Model) extendSpace(space pagestore.Space, pageCount uint32) {
	for len(m[space]) < int(pageCount) {
		m[space] = append(m[space], 0)
	}
}

// WritePages writes pageCount pages with consecutive numbers and seeds to both m and writer.
func (m *Model) WritePages(writer *pagestore.Writer, space pagestore.Space, firstNumber, pageCount uint32, firstSeed uint64) error {
	m.extendSpace(space, firstNumber+pageCount)
	for offset := range pageCount {
		number, seed := firstNumber+offset, firstSeed+uint64(offset)
		m[space][number] = seed
		if err := writer.WritePage(space, number, MakePage(seed)); err != nil {
			return err
		}
	}
	return nil
}

// VerifyPage returns an error unless reader has the page of m.
func (m *Model) VerifyPage(reader PageReader, space pagestore.Space, number uint32) error {
	var expectedSeed uint64
	if int(number) < len(m[space]) {
		expectedSeed = m[space][number]
	}
	actual := bytes.Repeat([]byte{0xff}, pagestore.PageSize)
	if err := reader.ReadPage(space, number, actual); err != nil {
		return err
	}
	if !bytes.Equal(actual, MakePage(expectedSeed)) {
		return fmt.Errorf("page %d of space %d starts with %x, expected the page of seed %d", number, space, actual[:8], expectedSeed)
	}
	return nil
}

// VerifyPages returns an error unless reader has exactly the pages of m.
func (m *Model) VerifyPages(reader PageReader) error {
	for space := range pagestore.Space(pagestore.SpaceCount) {
		expectedCount := uint32(len(m[space]))
		if actualCount := reader.PageCount(space); actualCount != expectedCount {
			return fmt.Errorf("space %d has %d pages, expected %d", space, actualCount, expectedCount)
		}
		for number := range expectedCount + 1 {
			if err := m.VerifyPage(reader, space, number); err != nil {
				return err
			}
		}
	}
	return nil
}

// VerifyLatest returns an error unless the latest version of store has exactly the pages of m.
func (m *Model) VerifyLatest(store *pagestore.Store) error {
	version := store.Acquire()
	defer version.Release()
	return m.VerifyPages(version)
}
