package sqlite

const (
	// Blocks of up to maxCachedBlockBytes, which admits a page with its header, are cached by multiples of sizeClassBytes.
	sizeClassBytes      = 16
	maxCachedBlockBytes = 4608
	// blockHeaderBytes aligns the size classes with the module's own, so that no allocation grows.
	blockHeaderBytes = 4
	// maxBlockCacheBytes bounds the memory that a connection withholds from SQLite's allocator.
	maxBlockCacheBytes = 48 << 10
)

// blockCache keeps freed blocks for the next allocation of their size. Each run of a statement allocates and
// frees the same cursors, records and transient b-trees, which the module's allocator would split and
// merge again. See journal/decisions/interactive-transactions.md.
type blockCache struct {
	memory   *linearMemory
	allocate func(sizeBytes int32) int32
	free     func(address int32)
	getSize  func(address int32) int32

	// heads holds the first block of each size class, or 0. A cached block starts with the address of the next.
	heads       [maxCachedBlockBytes/sizeClassBytes + 1]int32
	cachedBytes int32
}

// installBlockCache must precede any other wrapper of the allocator.
func (c *Conn) installBlockCache(table functionTable) {
	cache := &blockCache{
		memory:   &c.memory,
		allocate: findFunction[func(int32) int32](table, "sqlite3MemMalloc"),
		free:     findFunction[func(int32)](table, "sqlite3MemFree"),
		getSize:  findFunction[func(int32) int32](table, "sqlite3MemSize"),
	}
	replaceFunction(table, "sqlite3MemMalloc", cache.allocateBlock)
	replaceFunction(table, "sqlite3MemFree", cache.freeBlock)
}

func (b *blockCache) allocateBlock(sizeBytes int32) int32 {
	if sizeBytes <= 0 || sizeBytes > maxCachedBlockBytes-blockHeaderBytes {
		return b.allocate(sizeBytes)
	}
	class := (sizeBytes + blockHeaderBytes + sizeClassBytes - 1) / sizeClassBytes
	address := b.heads[class]
	if address == 0 {
		return b.allocate(class*sizeClassBytes - blockHeaderBytes)
	}
	b.heads[class] = b.memory.readInt32(address)
	b.cachedBytes -= class * sizeClassBytes
	return address
}

func (b *blockCache) freeBlock(address int32) {
	class := (b.getSize(address) + blockHeaderBytes) / sizeClassBytes
	if class == 0 || int(class) >= len(b.heads) {
		b.free(address)
		return
	}
	if b.cachedBytes >= maxBlockCacheBytes { // The sizes in use have changed.
		b.freeAllBlocks()
	}
	b.memory.writeInt32(address, b.heads[class])
	b.heads[class] = address
	b.cachedBytes += class * sizeClassBytes
}

func (b *blockCache) freeAllBlocks() {
	for class := range b.heads {
		for b.heads[class] != 0 {
			address := b.heads[class]
			b.heads[class] = b.memory.readInt32(address)
			b.free(address)
		}
	}
	b.cachedBytes = 0
}
