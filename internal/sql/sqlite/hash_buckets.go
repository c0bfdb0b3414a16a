package sqlite

// maxBucketBytes is the size of the largest bucket array that SQLite requests for a hash table.
const maxBucketBytes = 1024

// exactBucketSize keeps the loading of a schema from taking quadratic time.
//
// SQLite derives the bucket count of a hash table from the size of its block, and rebuilds a full table at each
// insertion unless that count is exactly its maximum of 128. The allocator rounds maxBucketBytes up to 129
// buckets, so the block must report the requested size instead.
type exactBucketSize struct {
	// address is the block of the latest request for maxBucketBytes, or 0 until that has been allocated.
	address int32
	// remainingCount is the number of size queries for that block that still return maxBucketBytes. The first
	// belongs to SQLite's statistics and the second to the hash table. The next request for memory resets it.
	remainingCount int
}

func installExactBucketSize(table functionTable) {
	var state exactBucketSize
	wrapFunction(table, "malloc_good_size_", func(roundUp func(int32) int32) func(int32) int32 {
		return func(sizeBytes int32) int32 {
			if state = (exactBucketSize{}); sizeBytes == maxBucketBytes {
				state.remainingCount = 2
			}
			return roundUp(sizeBytes)
		}
	})
	wrapFunction(table, "sqlite3MemSize", func(getSize func(int32) int32) func(int32) int32 {
		return func(address int32) int32 {
			sizeBytes := getSize(address)
			if state.remainingCount == 0 || sizeBytes < maxBucketBytes || state.address != 0 && state.address != address {
				return sizeBytes
			}
			state.address = address
			state.remainingCount--
			return maxBucketBytes
		}
	})
}

// CountTables returns the number of tables and views in the loaded schema, including sqlite_schema.
func (c *Conn) CountTables() int {
	const tableCountOffset = 12 // Schema.tblHash.count.
	if c.IsBroken() {
		return 0
	}
	return int(c.memory.readInt32(c.getSchemaAddress() + tableCountOffset))
}

func (c *Conn) getSchemaAddress() int32 {
	const databasesOffset, schemaOffset = 16, 12 // sqlite3.aDb and Db.pSchema.
	return c.memory.readInt32(c.memory.readInt32(c.handle+databasesOffset) + schemaOffset)
}
