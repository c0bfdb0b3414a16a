package pagestore

import (
	"fmt"
	"math"
	"math/bits"
	"runtime"
	"sync/atomic"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"

	"quorate/internal/platform/cpucache"
	"quorate/internal/platform/memory"
)

const (
	// unbounded is the end of a frame that no write has superseded.
	unbounded = math.MaxUint64
	// maxSecondChances bounds the referenced frames that one eviction skips while it holds the mutex.
	maxSecondChances = 64
)

// frameIndex identifies a frame. Index 0 means "none".
type frameIndex = uint32

// frame is the header of one cached block, which is the content of key for the versions whose
// sequence is in [begin, end). Atomic fields are read without a lock and written under Store.mutex.
// Invariant: at most one frame of a key covers the writer's pending sequence.
type frame struct {
	// generation is a sequence lock: odd while the frame is linked, incremented by link and unlink.
	generation atomic.Uint64
	key        atomic.Uint64
	begin, end atomic.Uint64
	next       atomic.Uint32 // The next frame in the hash bucket.
	referenced atomic.Bool   // The CLOCK bit, which readers set only if it is clear.
}

func (f *frame) covers(key pageKey, sequence uint64) bool {
	return f.key.Load() == uint64(key) && f.begin.Load() <= sequence && sequence < f.end.Load()
}

// frameReference names a frame until that frame is unlinked.
type frameReference struct {
	index      frameIndex
	generation uint64
}

// cache is a hash table of frames over an arena outside the Go heap. Methods with the suffix Locked
// require Store.mutex.
type cache struct {
	arena       []byte
	frames      []frame
	buckets     []atomic.Uint32
	bucketShift int
	capacity    int
	// dirtyBits has the bit of a frame set at least while a version in its [begin, end) has a base that is
	// older than begin. A dirty frame is never evicted. It is read without a lock and written under Store.mutex.
	dirtyBits []atomic.Uint64

	_                cpu.CacheLinePad
	touchedCount     atomic.Uint32 // Frames 1 to touchedCount have been allocated at least once.
	dirtyCount       atomic.Int64
	maxBacklogCount  atomic.Int64 // The pages of Store.LimitDirtyBytes, or 0.
	deltaBucketCount atomic.Int64 // Frames that the delta cache has taken. They stay unlinked.
	reservedCount    int
	freeFrames       []frameIndex // A stack, so that a recycled buffer is still in the processor's cache.
	clockHand        frameIndex
	population       arenaPopulation
}

func newCache(cacheBytes int64) (*cache, error) {
	capacity := int(cacheBytes / PageSize)
	arena, err := memory.MapHugePages(capacity * PageSize)
	if err != nil {
		return nil, fmt.Errorf("map page cache of %d bytes: %w", cacheBytes, err)
	}
	bucketBits := bits.Len(uint(capacity))
	c := &cache{
		arena:       arena,
		frames:      make([]frame, capacity+1),
		buckets:     make([]atomic.Uint32, 1<<bucketBits),
		bucketShift: 64 - bucketBits,
		capacity:    capacity,
		dirtyBits:   make([]atomic.Uint64, capacity/64+1),
	}
	// A frame header is accessed after every access to the arena. The mapping therefore outlives
	// any read, even one that races with Store.Close.
	runtime.AddCleanup(&c.frames[0], func(mapping []byte) { _ = unix.Munmap(mapping) }, arena)
	return c, nil
}

func (c *cache) getBuffer(index frameIndex) []byte {
	return c.arena[int(index-1)*PageSize:][:PageSize]
}

// getBucket maps a run of consecutive keys to consecutive buckets, which share processor cache lines.
func (c *cache) getBucket(key pageKey) *atomic.Uint32 {
	const fibonacciMultiplier, keysPerRun = 0x9e3779b97f4a7c15, 1024
	runStart := uint64(key) / keysPerRun * fibonacciMultiplier >> c.bucketShift
	return &c.buckets[(runStart+uint64(key)%keysPerRun)&uint64(len(c.buckets)-1)]
}

// getFrameLimit converts sixteenths of the capacity outside the delta cache to a frame count.
func (c *cache) getFrameLimit(sixteenths int) int {
	return (c.capacity - int(c.deltaBucketCount.Load())) * sixteenths / 16
}

// isFull reports whether every frame has been used, so that a new page usually evicts another.
func (c *cache) isFull() bool { return int(c.touchedCount.Load()) == c.capacity }

func (c *cache) isDirtyBeyond(sixteenths int) bool {
	return int(c.dirtyCount.Load()) >= c.getFrameLimit(sixteenths)
}

// findFrame returns a frame of key that covers sequence, or index 0. Without Store.mutex it can miss
// a frame, and its result counts only if isCurrent holds afterwards.
func (c *cache) findFrame(key pageKey, sequence uint64) frameReference {
	for index := c.getBucket(key).Load(); index != 0; {
		candidate := &c.frames[index]
		if generation := candidate.generation.Load(); generation&1 == 1 && candidate.covers(key, sequence) {
			return frameReference{index, generation}
		}
		index = candidate.next.Load()
	}
	return frameReference{}
}

func (c *cache) isCurrent(reference frameReference) bool {
	return c.frames[reference.index].generation.Load() == reference.generation
}

// copyBlock fills destination from offset in the cached block and reports whether it succeeded. It
// takes no lock. After a failure the content of destination is undefined.
func (c *cache) copyBlock(key pageKey, sequence uint64, offset int, destination []byte) bool {
	// The first frame of the bucket usually matches, so its block loads while findFrame waits for its header.
	if index := c.getBucket(key).Load(); index != 0 {
		cpucache.PrefetchValue(&c.frames[index])
		cpucache.PrefetchBytes(c.getBuffer(index)[offset:][:len(destination)])
	}
	reference := c.findFrame(key, sequence)
	if reference.index == 0 {
		return false
	}
	copy(destination, c.getBuffer(reference.index)[offset:])
	if runtime.GOARCH != "amd64" {
		// On weakly ordered processors, an atomic store keeps the copy before the generation check.
		var fence atomic.Bool
		fence.Store(true)
	}
	if referenced := &c.frames[reference.index].referenced; !referenced.Load() {
		referenced.Store(true)
	}
	return c.isCurrent(reference)
}

// peekBlock is copyBlock for a whole block with expectedHash. It does not delay the block's eviction.
func (c *cache) peekBlock(key pageKey, sequence uint64, expectedHash Hash, destination []byte) bool {
	reference := c.findFrame(key, sequence)
	if reference.index == 0 {
		return false
	}
	copy(destination, c.getBuffer(reference.index))
	return hashBlock(destination) == expectedHash
}

// hasFrameAfterLocked reports whether a frame of key covers sequence or any later one.
func (c *cache) hasFrameAfterLocked(key pageKey, sequence uint64) bool {
	for index := c.getBucket(key).Load(); index != 0; index = c.frames[index].next.Load() {
		if candidate := &c.frames[index]; candidate.key.Load() == uint64(key) && candidate.end.Load() > sequence {
			return true
		}
	}
	return false
}

// allocateFrameLocked returns an unlinked frame. One always exists, because spillSixteenths and
// reservedSixteenths together leave part of the cache evictable.
func (c *cache) allocateFrameLocked() frameIndex {
	if last := len(c.freeFrames) - 1; last >= 0 {
		index := c.freeFrames[last]
		c.freeFrames = c.freeFrames[:last]
		return index
	}
	if int(c.touchedCount.Load()) < c.capacity {
		c.populateAheadLocked()
		return c.touchedCount.Add(1)
	}
	for secondChanceCount := 0; ; {
		c.clockHand = c.clockHand%frameIndex(c.capacity) + 1
		candidate := &c.frames[c.clockHand]
		if c.isDirty(c.clockHand) || candidate.generation.Load()&1 == 0 {
			continue
		}
		if secondChanceCount == maxSecondChances || !candidate.referenced.Swap(false) {
			c.unlinkFrameLocked(c.clockHand)
			return c.clockHand
		}
		secondChanceCount++
	}
}

// prefetchFreeFrameLocked starts to load the frame that the next allocation returns.
func (c *cache) prefetchFreeFrameLocked() {
	if last := len(c.freeFrames) - 1; last >= 0 {
		cpucache.PrefetchValueForWriting(&c.frames[c.freeFrames[last]])
		cpucache.PrefetchValueForWriting(&c.dirtyBits[c.freeFrames[last]/64])
		cpucache.PrefetchBytesForWriting(c.getBuffer(c.freeFrames[last]))
	}
}

// reserveFrameLocked allocates a frame that the caller fills without the mutex and then passes to
// endReservationLocked. It returns 0 if too many frames are reserved.
func (c *cache) reserveFrameLocked() frameIndex {
	if c.reservedCount >= c.getFrameLimit(reservedSixteenths) {
		return 0
	}
	c.reservedCount++
	return c.allocateFrameLocked()
}

// endReservationLocked links a reserved frame as clean, or frees it if [begin, end) is empty.
func (c *cache) endReservationLocked(index frameIndex, key pageKey, begin, end uint64) {
	c.reservedCount--
	if begin < end {
		c.linkFrameLocked(index, key, begin, end)
	} else {
		c.freeFrames = append(c.freeFrames, index)
	}
}

func (c *cache) linkFrameLocked(index frameIndex, key pageKey, begin, end uint64) frameReference {
	linked, bucket := &c.frames[index], c.getBucket(key)
	linked.key.Store(uint64(key))
	linked.begin.Store(begin)
	linked.end.Store(end)
	linked.next.Store(bucket.Load())
	generation := linked.generation.Add(1)
	bucket.Store(index)
	return frameReference{index, generation}
}

func (c *cache) unlinkFrameLocked(index frameIndex) {
	unlinked := &c.frames[index]
	link := c.getBucket(pageKey(unlinked.key.Load()))
	for link.Load() != index {
		link = &c.frames[link.Load()].next
	}
	link.Store(unlinked.next.Load())
	unlinked.generation.Add(1)
	c.markCleanLocked(index)
}

// prefetchForUnlinking overlaps the processor cache misses that unlinkFrameLocked would take one after another.
func (c *cache) prefetchForUnlinking(references []frameReference) {
	for _, reference := range references {
		cpucache.PrefetchValueForWriting(&c.frames[reference.index])
		cpucache.PrefetchValueForWriting(&c.dirtyBits[reference.index/64])
	}
	for _, reference := range references {
		cpucache.PrefetchValue(c.getBucket(pageKey(c.frames[reference.index].key.Load())))
	}
	for _, reference := range references {
		cpucache.PrefetchValueForWriting(&c.frames[c.getBucket(pageKey(c.frames[reference.index].key.Load())).Load()])
	}
}

// freeFrameLocked recycles the frame, unless reference is empty or outdated.
func (c *cache) freeFrameLocked(reference frameReference) {
	if reference.index != 0 && c.isCurrent(reference) {
		c.unlinkFrameLocked(reference.index)
		c.freeFrames = append(c.freeFrames, reference.index)
	}
}

func (c *cache) isDirty(index frameIndex) bool {
	return c.dirtyBits[index/64].Load()>>(index%64)&1 == 1
}

// dirtyFrames yields at least the frames that are dirty throughout the call. It takes no lock.
func (c *cache) dirtyFrames(yield func(frameIndex) bool) {
	for wordIndex := range c.touchedCount.Load()/64 + 1 {
		for word := c.dirtyBits[wordIndex].Load(); word != 0; word &= word - 1 {
			if !yield(wordIndex*64 + frameIndex(bits.TrailingZeros64(word))) {
				return
			}
		}
	}
}

func (c *cache) markDirtyLocked(index frameIndex) {
	c.dirtyBits[index/64].Or(1 << (index % 64))
	c.dirtyCount.Add(1)
}

func (c *cache) markCleanLocked(index frameIndex) {
	if c.isDirty(index) {
		c.dirtyBits[index/64].And(^(1 << (index % 64)))
		c.dirtyCount.Add(-1)
	}
}

// visitFrames calls visitLocked for every frame that is linked and selected throughout the call. It
// holds the mutex for one selected frame at a time, so that a scan does not delay the writer.
func (s *Store) visitFrames(isSelected func(*frame) bool, visitLocked func(frameReference)) {
	for index := s.cache.touchedCount.Load(); index > 0; index-- {
		candidate := &s.cache.frames[index]
		if !isSelected(candidate) {
			continue
		}
		s.mutex.Lock()
		if generation := candidate.generation.Load(); generation&1 == 1 && isSelected(candidate) {
			visitLocked(frameReference{index, generation})
		}
		s.mutex.Unlock()
	}
}
