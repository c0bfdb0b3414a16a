package pagestoretest

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/storage/filesystem"
)

// maxCachedRanges is the number of ranges that a file remembers.
const maxCachedRanges = 1024

// SlowDisk delays each read, like a device that serves any number of requests concurrently. It caches
// the latest ranges of each file.
type SlowDisk struct {
	filesystem.FileSystem
	ReadLatency time.Duration
	// RequestCount counts the prefetches and reads of ranges that were not cached.
	RequestCount atomic.Int64
}

// Open implements filesystem.FileSystem.
func (d *SlowDisk) Open(path string, mode filesystem.OpenMode) (filesystem.File, error) {
	file, err := d.FileSystem.Open(path, mode)
	return &slowFile{File: file, disk: d}, err
}

type cachedRange struct {
	start, end int64
	readyTime  time.Time
}

type slowFile struct {
	filesystem.File
	disk   *SlowDisk
	mutex  sync.Mutex
	cached []cachedRange
}

func (f *slowFile) Prefetch(offset, length int64) { f.requestRange(offset, offset+length) }

// requestRange returns the time at which the range from start to end is in memory.
func (f *slowFile) requestRange(start, end int64) time.Time {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, candidate := range slices.Backward(f.cached) {
		if candidate.start <= start && end <= candidate.end {
			return candidate.readyTime
		}
	}
	f.disk.RequestCount.Add(1)
	requested := cachedRange{start, end, time.Now().Add(f.disk.ReadLatency)}
	f.cached = append(f.cached[max(len(f.cached)-maxCachedRanges, 0):], requested)
	return requested.readyTime
}

func (f *slowFile) ReadAt(destination []byte, offset int64) (int, error) {
	if f.disk.ReadLatency > 0 {
		time.Sleep(time.Until(f.requestRange(offset, offset+int64(len(destination)))))
	}
	return f.File.ReadAt(destination, offset)
}
