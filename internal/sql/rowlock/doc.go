// Package rowlock queues the transactions that need the same row, key value or table. Its locks exist only on
// the leader.
//
// For a serializable transaction they serve only progress: the validation at commit decides whether it takes effect.
// A transaction at read committed relies on them, so it cannot continue if they are lost.
//
// A lock is held by one owner, or by any number of owners in one of the two shared modes:
//
//	                   exclusive   ModeShared   ModeCommutative
//	row                update      FOR SHARE    increment
//	value of a key     insert      child row
//	                   delete
//	table              LOCK TABLE  IN SHARE     any write (see TableMode)
//
// The writer takes no locks. It passes the keys of each write to Table.AdmitChanges, which refuses a write that
// conflicts with a lock, and otherwise remembers which versions lack the write. A request for a lock returns
// that information, so that its owner can move to a later version.
package rowlock
