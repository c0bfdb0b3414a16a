package pagestore

import (
	"cmp"
	"fmt"
	"time"

	"quorate/internal/storage/filesystem"
)

// Defaults and limits of Options.
const (
	DefaultCacheBytes               = 1 << 30
	MinCacheBytes                   = 64 * PageSize
	MaxCacheBytes                   = 1 << 40
	DefaultCheckpointBytesPerSecond = 40 << 20
)

// Thresholds, in sixteenths of the cache capacity outside the delta cache.
const (
	reservedSixteenths  = 1  // At most this much is reserved by page misses in progress.
	scannedSixteenths   = 1  // A scan that is longer than this evicts no further pages.
	retainedSixteenths  = 2  // Old versions, or one transaction, with this many dirty pages are flushed.
	lateSixteenths      = 6  // With this much dirty beside the delta cache, checkpoints have no rate limit.
	pressureSixteenths  = 8  // With this much dirty, Store.Pressure requests a checkpoint.
	unpacedSixteenths   = 11 // With this much dirty, checkpoints run at the speed of the disk.
	throttledSixteenths = 13 // Commits are slowed so that at most this much is dirty when a flush ends.
	spillSixteenths     = 14 // With this much dirty, the writer stalls and flushes.
)

// Options configures Open. The zero value of a field selects its default.
type Options struct {
	// CacheBytes bounds the memory for clean, dirty and uncommitted pages and for page table nodes.
	// Frame headers add about 1%. Memory is touched only when it is needed.
	CacheBytes int64
	// CheckpointBytesPerSecond paces the writes of a checkpoint while the cache has room.
	CheckpointBytesPerSecond int64
	// CheckpointSpread is the time for which a checkpoint uses at most half of a core, while the cache
	// has room. By default it never pauses.
	CheckpointSpread time.Duration
	// SegmentBytes is the size limit of a segment file. The default and maximum is 64 MiB.
	SegmentBytes int64
	// UseZstd compresses new records with zstd instead of s2; both are always readable. On the freight
	// data it shrinks checkpoints and snapshots by 24%. It is off because compression and decompression
	// take four to five times the CPU. Turn it on where the disk or network limits them and cores are
	// idle (journal/decisions/page-compression.md).
	UseZstd bool
	// GetKernelCacheBytes returns the memory in which the kernel can cache segments. The store bypasses a cache
	// that holds less than half of them. By default it never does.
	GetKernelCacheBytes func() int64
	// OnCorrupt is called when stored data is unreadable or fails verification. It must not block or call the store.
	OnCorrupt func(err error)
	// CheckPageLoss, if set, is called first for a damaged page, and may block and call InspectPage. It returns an error
	// for the page's reader if no repair is possible.
	CheckPageLoss func(page PageID) error
	// FileSystem defaults to that of the operating system.
	FileSystem filesystem.FileSystem
}

func (o *Options) applyDefaults() {
	o.CacheBytes = cmp.Or(o.CacheBytes, DefaultCacheBytes)
	o.CheckpointBytesPerSecond = cmp.Or(o.CheckpointBytesPerSecond, DefaultCheckpointBytesPerSecond)
	o.SegmentBytes = cmp.Or(o.SegmentBytes, maxSegmentBytes)
	if o.OnCorrupt == nil {
		o.OnCorrupt = func(error) {}
	}
	if o.FileSystem == nil {
		o.FileSystem = filesystem.OS{}
	}
}

func (o *Options) validate() error {
	switch {
	case o.CacheBytes < MinCacheBytes || o.CacheBytes > MaxCacheBytes:
		return fmt.Errorf("CacheBytes %d is outside [%d, %d]", o.CacheBytes, MinCacheBytes, MaxCacheBytes)
	case o.SegmentBytes < PageSize || o.SegmentBytes > maxSegmentBytes:
		return fmt.Errorf("SegmentBytes %d is outside [%d, %d]", o.SegmentBytes, PageSize, maxSegmentBytes)
	case o.CheckpointBytesPerSecond < 0:
		return fmt.Errorf("CheckpointBytesPerSecond %d is negative", o.CheckpointBytesPerSecond)
	}
	return nil
}
