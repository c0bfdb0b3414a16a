// Package advisory implements PostgreSQL's advisory locks. They guard work outside one transaction, such as a
// migration, so a grant is committed to the log before its holder learns of it, and a new leader starts with all grants.
//
// The client's node keeps each holder's set of locks (holder.go), and the leader the grants and waiters (table.go,
// leader.go). Every message states a set of locks, with a version from a counter of the sending process. The leader
// drops the grants that an older message has made and that the set lacks, so messages may repeat and arrive in any order.
//
// A process that has locks renews them all ten times in each lease. The leader revokes those of a process that has been
// silent for the lease. Two rules keep two holders from acting at once:
//
//   - The leader refuses each write of a holder without grants, and revokes nothing while a write of the holder runs.
//     The database therefore depends on no clock.
//   - A process that cannot renew closes its holders' connections before the lease ends, which protects work outside
//     the database unless that process is paused.
package advisory
