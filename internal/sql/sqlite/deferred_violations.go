package sqlite

// CountDeferredViolations returns the number of violations of deferred foreign keys that the transaction has not resolved.
func (c *Conn) CountDeferredViolations() int32 {
	const deferredCountOffset, immediateCountOffset = 536, 544 // The lower halves of sqlite3.nDeferredCons and nDeferredImmCons.
	return c.memory.readInt32(c.handle+deferredCountOffset) + c.memory.readInt32(c.handle+immediateCountOffset)
}
