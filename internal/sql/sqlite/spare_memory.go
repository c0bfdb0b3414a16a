package sqlite

import (
	"runtime/debug"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/memory"
)

// SpareMemory is the unused linear memory of a later Conn, whose first page faults have been taken.
type SpareMemory struct {
	memory         linearMemory
	populatedBytes int64
}

// NewSpareMemory returns memory for a Conn whose Config.MaxMemoryBytes is maxBytes.
func NewSpareMemory(maxBytes, populatedBytes int) (*SpareMemory, error) {
	spare := new(SpareMemory)
	if err := spare.memory.reserveAddresses(maxBytes); err != nil {
		return nil, err
	}
	if err := spare.memory.makeAccessible(populatedBytes); err != nil {
		spare.Release()
		return nil, err
	}
	spare.populatedBytes = int64(populatedBytes)
	memory.RecordMapping(spare.populatedBytes)
	memory.PopulatePages(spare.memory.mapping[:populatedBytes])
	return spare, nil
}

// takeMemory returns the zero value if s is nil.
func (s *SpareMemory) takeMemory() linearMemory {
	if s == nil {
		return linearMemory{}
	}
	memory.RecordMapping(-s.populatedBytes)
	return s.memory
}

// Release frees memory that was not passed to Open. s may be nil.
func (s *SpareMemory) Release() {
	if mapping := s.takeMemory().mapping; mapping != nil {
		_ = unix.Munmap(mapping) // It fails only for an invalid range.
	}
}

// PopulateMemory grows the heap of c until it has about totalBytes, and takes the page faults of the new part.
func (c *Conn) PopulateMemory(totalBytes int) (err error) {
	defer c.recoverTrap(&err, debug.SetPanicOnFault(true))
	if oldBytes := len(c.memory.bytes); totalBytes > oldBytes {
		c.module.Xsqlite3_free(c.module.Xsqlite3_malloc64(int64(totalBytes - oldBytes)))
		memory.PopulatePages(c.memory.bytes[oldBytes:])
	}
	return nil
}
