package sqlite

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestRecycledBlocksNeverOverlapOrAccumulate(t *testing.T) {
	const seed = 1
	conn, _ := openTestConn(t)
	random, initialBytes := rand.New(rand.NewPCG(seed, 0)), conn.MemoryBytes()
	var blocks [64]struct{ address, length int32 }
	for range 50_000 {
		index := random.IntN(len(blocks))
		block, pattern := &blocks[index], []byte{byte(index)}
		if count := bytes.Count(conn.memory.slice(block.address, block.length), pattern); count != int(block.length) {
			t.Fatalf("seed %d: %d of the %d bytes at address %d are intact", seed, count, block.length, block.address)
		}
		conn.module.Xsqlite3_free(block.address)
		block.length = 1 + random.Int32N((maxCachedBlockBytes+64)>>random.IntN(8))
		block.address = conn.allocate(int(block.length))
		copy(conn.memory.slice(block.address, block.length), bytes.Repeat(pattern, int(block.length)))
	}
	if growthBytes := conn.MemoryBytes() - initialBytes; growthBytes > 1<<20 {
		t.Fatalf("seed %d: the memory grew by %d bytes", seed, growthBytes)
	}
}
