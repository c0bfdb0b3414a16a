package sqlite

import "quorate/internal/platform/cpucache"

const (
	// probationBufferCount buffers fit in a processor's second-level cache.
	probationBufferCount = 128
	// maxHotFetchAge is the number of fetches after which a page is assumed to have left that cache.
	maxHotFetchAge = 100
	// maxPoolCapacity is small because the page store is a cache too, and a miss only copies from it.
	maxPoolCapacity = 2048
	// recentMissCount is the number of misses during which a second miss admits a page to the main segment.
	recentMissCount = 1024
	minBucketCount  = 64
	noBuffer        = -1
)

// The content of a buffer is followed by its sqlite3_pcache_page, whose address is the page handle.
// These offsets are relative to the handle.
const (
	contentPointerOffset, extraPointerOffset = 0, 4
	bufferIndexOffset, allocationOffset      = 8, 12
	extraOffset                              = 16
	contentAlignment                         = 64
)

// pageBuffer describes one buffer in the linear memory.
type pageBuffer struct {
	number                 uint32 // 0 if the buffer is vacant.
	handle                 int32
	next                   int32  // The next buffer in the hash bucket.
	lastFetch              uint16 // The value of bufferPool.fetchCount at the last fetch.
	isPinned, isReferenced bool
}

// bufferPool is one page cache of sqlite3_pcache_methods2. Unlike SQLite's own, it keeps its index
// apart from the pages, and passes pages that are used once through a few buffers, the probation
// segment. Both avoid processor cache misses (journal/decisions/processor-cache.md). Each segment is a CLOCK.
type bufferPool struct {
	conn                  *Conn
	pageBytes, extraBytes int32
	// capacity is exceeded only while nearly all buffers are pinned.
	capacity int32
	// retainsPages is set by Conn.RetainPages.
	retainsPages bool

	buffers []pageBuffer
	buckets []int32 // Invariant: its length is a power of two.
	// Invariant: pinnedCount <= pageCount <= activeCount, and buffers[activeCount:] are vacant.
	pinnedCount, pageCount, activeCount int32
	probationHand, mainHand             int32
	fetchCount                          uint16 // It wraps around.
	recentMisses                        [recentMissCount]uint32
}

func (p *bufferPool) getBucket(number uint32) *int32 {
	return &p.buckets[number&uint32(len(p.buckets)-1)]
}

func (p *bufferPool) findBuffer(number uint32) int32 {
	index := *p.getBucket(number)
	for index != noBuffer && p.buffers[index].number != number {
		index = p.buffers[index].next
	}
	return index
}

// fetchPage implements xFetch. It returns a pinned page's handle, or 0.
func (p *bufferPool) fetchPage(number uint32, createMode int32) int32 {
	const createNever, createIfCheap = 0, 1
	index := p.findBuffer(number)
	if index == noBuffer {
		// After a refusal, SQLite writes a dirty page to its file and asks again.
		if createMode == createNever || createMode == createIfCheap && p.pinnedCount >= p.capacity-p.capacity/10 {
			return 0
		}
		return p.createPage(number)
	}
	buffer := &p.buffers[index]
	if p.fetchCount++; p.fetchCount-buffer.lastFetch > maxHotFetchAge {
		// A binary search would otherwise take its cache misses one after another.
		cpucache.PrefetchBytes(p.conn.memory.slice(buffer.handle-p.pageBytes, p.pageBytes+extraOffset+p.extraBytes))
	}
	buffer.isReferenced, buffer.lastFetch = true, p.fetchCount
	if !buffer.isPinned {
		buffer.isPinned = true
		p.pinnedCount++
	}
	return buffer.handle
}

func (p *bufferPool) createPage(number uint32) int32 {
	index := p.selectBuffer(number)
	if index == noBuffer {
		return 0
	}
	p.discardPage(index)
	p.linkBuffer(index, number)
	p.pageCount++
	p.pinnedCount++
	buffer := &p.buffers[index]
	buffer.isPinned, buffer.lastFetch = true, p.fetchCount
	p.conn.memory.writeInt32(buffer.handle+extraOffset, 0) // It tells SQLite that the page is new.
	return buffer.handle
}

// selectBuffer returns an unpinned buffer for the page number, or noBuffer if memory is exhausted.
func (p *bufferPool) selectBuffer(number uint32) int32 {
	if p.activeCount < probationBufferCount {
		return p.activateBuffer()
	}
	if recentMiss := &p.recentMisses[number%recentMissCount]; *recentMiss != number {
		*recentMiss = number
		if p.pinnedCount < probationBufferCount {
			return p.findVictim(&p.probationHand, 0, probationBufferCount)
		}
	}
	// A sixteenth of unpinned buffers bounds the amortized cost of the search.
	if mainCount := p.activeCount - probationBufferCount; p.activeCount >= p.capacity && p.pinnedCount < mainCount-mainCount/16 {
		return p.findVictim(&p.mainHand, probationBufferCount, p.activeCount)
	}
	return p.activateBuffer()
}

// findVictim advances hand over the buffers from start to end, of which one must be unpinned.
func (p *bufferPool) findVictim(hand *int32, start, end int32) int32 {
	for {
		if *hand++; *hand < start || *hand >= end {
			*hand = start
		}
		buffer := &p.buffers[*hand]
		if !buffer.isPinned && !buffer.isReferenced {
			return *hand
		}
		buffer.isReferenced = false
	}
}

func (p *bufferPool) activateBuffer() int32 {
	if int(p.activeCount) == len(p.buffers) && !p.allocateBuffer() {
		return noBuffer
	}
	p.activeCount++
	return p.activeCount - 1
}

func (p *bufferPool) allocateBuffer() bool {
	allocation := p.conn.module.Xsqlite3_malloc64(int64(contentAlignment + p.pageBytes + extraOffset + p.extraBytes))
	if allocation == 0 {
		return false
	}
	memory, content := &p.conn.memory, (allocation+contentAlignment-1)&-contentAlignment
	handle := content + p.pageBytes
	memory.writeInt32(handle+contentPointerOffset, content)
	memory.writeInt32(handle+extraPointerOffset, handle+extraOffset)
	memory.writeInt32(handle+bufferIndexOffset, int32(len(p.buffers)))
	memory.writeInt32(handle+allocationOffset, allocation)
	if p.buffers = append(p.buffers, pageBuffer{handle: handle}); 2*len(p.buffers) > len(p.buckets) {
		p.resizeBuckets(2 * len(p.buckets))
	}
	return true
}

func (p *bufferPool) resizeBuckets(bucketCount int) {
	p.buckets = p.buckets[:0]
	for range bucketCount {
		p.buckets = append(p.buckets, noBuffer)
	}
	for index, buffer := range p.buffers {
		if buffer.number != 0 {
			p.linkBuffer(int32(index), buffer.number)
		}
	}
}

func (p *bufferPool) linkBuffer(index int32, number uint32) {
	bucket := p.getBucket(number)
	p.buffers[index].number, p.buffers[index].next, *bucket = number, *bucket, index
}

func (p *bufferPool) unlinkBuffer(index int32) {
	link := p.getBucket(p.buffers[index].number)
	for *link != index {
		link = &p.buffers[*link].next
	}
	*link = p.buffers[index].next
}

func (p *bufferPool) unpinBuffer(index int32) {
	if buffer := &p.buffers[index]; buffer.isPinned {
		buffer.isPinned = false
		p.pinnedCount--
	}
}

// discardPage makes a buffer vacant, even if it is pinned.
func (p *bufferPool) discardPage(index int32) {
	if buffer := &p.buffers[index]; buffer.number != 0 {
		p.unpinBuffer(index)
		p.unlinkBuffer(index)
		buffer.number, buffer.isReferenced = 0, false
		p.pageCount--
	}
}

func (p *bufferPool) discardPageByNumber(number uint32) {
	if index := p.findBuffer(number); index != noBuffer {
		p.discardPage(index)
	}
}

// unpinPage implements xUnpin.
func (p *bufferPool) unpinPage(handle int32, shouldDiscard bool) {
	if index := p.conn.memory.readInt32(handle + bufferIndexOffset); shouldDiscard {
		p.discardPage(index)
	} else {
		p.unpinBuffer(index)
	}
}

// renumberPage implements xRekey.
func (p *bufferPool) renumberPage(handle int32, number uint32) {
	index := p.conn.memory.readInt32(handle + bufferIndexOffset)
	p.unlinkBuffer(index)
	p.discardPageByNumber(number)
	p.linkBuffer(index, number)
}

// truncatePages implements xTruncate.
func (p *bufferPool) truncatePages(firstRemovedNumber uint32) {
	for index := range p.activeCount {
		if p.buffers[index].number >= firstRemovedNumber {
			p.discardPage(index)
		}
	}
	for p.activeCount > 0 && p.buffers[p.activeCount-1].number == 0 {
		p.activeCount--
	}
}

// freeBuffers implements xDestroy. The pool can be used again.
func (p *bufferPool) freeBuffers() {
	p.truncatePages(0)
	for _, buffer := range p.buffers {
		p.conn.module.Xsqlite3_free(p.conn.memory.readInt32(buffer.handle + allocationOffset))
	}
	p.buffers = p.buffers[:0]
}
