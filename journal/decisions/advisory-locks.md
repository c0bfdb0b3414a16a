# Advisory locks are granted through the log, and fence their holder's writes

Status: current

## Problem

Rails, Prisma, Flyway and most other migration tools take `pg_advisory_lock` before anything else. PostgreSQL ties such a lock to
one process and its socket. Here the client's node, the leader and the link between them can each fail, and the leader changes
every 90 s in the main job. Two holders at once would run one migration twice.

## Options

| Option | Verdict |
|---|---|
| In the leader's memory, taken again after an election, as row locks are | One round trip for a grant. But a new leader cannot tell a dead member from a slow one, so it must either grant nothing for a whole lease after each kill, or risk a second holder. Rejected without building it |
| Rows of a table, written by the SQL function | The grant would be part of its transaction: invisible until `COMMIT` and undone by `ROLLBACK`, while a session lock is neither. Backups would hold locks |
| **One replicated record, owned by a table in the leader's memory** | A grant costs a commit. Waiters, deadlock detection and releases need no log |

## Calls inside statements

A lock belongs to the client's session, and a statement may run on another node, or on the writer that must commit the grant.

| Option | Verdict |
|---|---|
| Recognize the call when it is the whole statement | The first design. Kysely, Graphile Worker and pg-boss call it inside queries and functions. Removed |
| Block inside SQLite | It would occupy a connection or the writer, and need a call back to the client's node |
| **Fail the statement at the first unanswered call; the session makes the call and repeats the statement with the answers** | It works in any function, and an answer is logged like a parameter. It costs one run for each call, hence the limit of 1,000 |

A later run may need other locks than an earlier one, as when a job has left its queue, so the last run reports which answers it used.
Releases wait for that run, or a function that locks, writes and unlocks would write without its lock.

The leader searches for cycles through row locks every 100 ms, with the session's ID as the common name of a holder.

## Design

- **Messages state sets, not changes.** An answer can be lost and a canceled request can still be granted. Each message has the
  holder's whole set and a version, so repeating or reordering it is harmless, and the renewal each second removes orphans.
- **A lease only frees locks; it protects no write.** A paused node resumes with its client's write already in the socket. Each
  call of a holder therefore carries its ID, and the leader refuses it unless the holder has grants. With that check removed,
  `TestPausedHolderCannotWriteAfterLosingItsLock` fails with both writes committed.
- **All locks of a process expire together**, and a further lock is refused unless the earlier ones are still granted. So "has any
  grant" proves "has all", and a write carries no list. A waiter of an expired process is removed for the same reason.
- **Nothing is revoked during a write of the holder**, or a long write could commit after the next holder's grant. A new leader
  needs no such count, because it has applied all earlier terms.
- **A release is answered from memory.** If an election undoes it, the next renewal repeats it.

## Limits and next steps

- Each grant rewrites all system records, in groups. The cost grows with the number of locks held, so the limit is 10,000.
  The rate was not measured.
- The locks of a replaced node stay for the whole lease of 10 s. Revoking them at the membership change would be safe for the
  database, but would shorten the time in which a live process can close its connections.
- A cycle that a reordering of the queue would resolve is reported as a deadlock. PostgreSQL reorders.
- Each call repeats its statement and commits a grant. 900 calls in one statement took many seconds, against 2 ms in PostgreSQL, and each repetition draws
  new sequence values. A run could assume that its further calls succeed, and ask for all of them at once.
