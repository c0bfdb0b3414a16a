# Review of the write path of 0.3.0

Status: review of an earlier release

This is a model-written review. The reviewer wrote none of the reviewed code, and worked by reading it
and running single tests. It ran no load, no fault harness and no race detector.

## Scope

`pagestore` (seal and writer), `changeset`, `pipeline`, `statemachine`, `writer`, `sqlite` (revocation and
rowids), `idempotency`, `job`, `database`, `session`, `transaction`, `rowid`, `rowlock`, `upgrade`, `forward`,
`archive`, `archiver`, and Raft's escrow and reversal of a joint view.

## Faults that were fixed

Each has a test that failed before its fix.

| Fault | Cause | Fix |
|---|---|---|
| A transaction committed the rows of a statement that had failed | The writer turned its rollback journal on for the next 4,096 commands. A job that fell back to the writer after more commands than that repeated the failed statement without a journal | `prepareSession` decides from the command itself |
| `DROP INDEX` as a job also removed a trigger | Triggers have their own namespace, and the edit of `sqlite_schema` selected by name alone | It also selects by type |
| `DROP TABLE` as a job failed where SQLite succeeds | SQLite first deletes the rows of some tables with foreign keys. That resolves their deferred violations, and sets the row count that a transaction validates | A command that fails after a detached drop runs again as a long write |
| A long migration that read `SELECT * FROM sqlite_schema` had a conflict without any concurrent write | A job takes pages from its reservation, so `rootpage` differed from what the client had seen | Such a transaction stays on the writer |
| The upgrade replayed statements whose outcome may differ from that in 0.2.0 | The list of changed behavior lacked three kinds, see below | The replay reports them as uncertain |
| Forwarded requests hung on a stream that dropped its bytes | Only the kernel's timeout of one minute ended the stream, and nothing did behind a proxy that acknowledges | Heartbeats, and a read timeout of 3 s |

The three kinds come from a comparison of `session` with commit 451b81e; the 0.2.0 binary was not run.

- Placeholders. A statement with more than 32,766 uses of 256 or more names succeeded and is now refused,
  so its replay would have lost an acknowledged write. From 256 uses on, the order after `?N` and the
  names of result columns can differ too.
- `PRAGMA foreign_keys = 2`, and the other two Boolean settings, meant off and now mean on.
- A foreign key without a parent key was found only if it existed before the transaction.

Options that were rejected:

- For the stream, Raft's kernel timeout of 3 s. It does not detect a proxy that stops forwarding. A ping
  with a reply would wait behind a 96 MiB request. Heartbeats from both ends need no reply, and any byte counts.
  The cost is that a process that pauses for 3 s loses its forwarded transactions.
- For `rootpage`, a repetition on the writer after the conflict. By then the job's reservation has changed the freelist.

## Suspicions that were dismissed

| Suspicion | Why it does not hold |
|---|---|
| A failed leadership transfer stops execution for the rest of the term | `Propose` waits during a transfer, and fails only when the term or the execution ends |
| `WithdrawLast` reports "not executed" for an appended entry | `Propose` returns an error only if it has appended nothing |
| A snapshot leaves sealed changes in the store | The import discards them |
| An error or a stored result reveals uncommitted state | Both wait for a batch. Only errors that say nothing of the data are returned at once |
| A retry runs twice beside its job, or a commit takes effect after it was resolved as lost | The final step and each resubmission look the key up again |
| The index of keys is wrong after a discarded term or restore | A lookup compares the stored key, and a lower tail rebuilds the index |
| A logged rowid overwrites a row | The patched program tests for the row and draws again |
| A merge misses a change to page 0, which `PageWatch` ignores | `merge.apply` compares that page from the schema cookie on |
| `VACUUM` moves a page that a long write refers to but has not read | The move writes the parent, which the long write has read |
| A job corrupts the pointer map of a restored file | The import turns `auto_vacuum` off |
| A restore takes the staging space from a merge | It first completes the redirection, and each step checks its claim |
| A restore from the archive holds half a change or half a merge | The replay rolls back unfinished parts, and it rebuilds the staging space and the redirection |
| A reverted joint view coexists with its final view | Each needs a quorum of the old voters, and only the joint view's own term reverts |
| Two copies of a sealed disk continue | Each needs a majority of fixed witnesses, and the nonce is in no disk image |

## Known and not fixed

All are from reading, and none was reproduced.

- A batched statement follows its table by name. It detects a rebuild by the table's rowid in `sqlite_schema`; the root page would not do, because `VACUUM` moves it and a new table can reuse it. That rowid is reused only if the newest table is dropped and created again between two batches, with no newer object such as its copy.
- A long transaction that reads `PRAGMA page_count` or `freelist_count` can have a conflict because of its own job's reservation.
- A leader that discards the last step of a restore copies the whole former database on the apply goroutine.
- A restore removes the idempotency keys, so a commit that is resolved after it counts as rolled back.

## Changed fault tests

Every removed or changed line of the simulator, the fault harness, the node tests and `test/cluster` was
compared with commit e7739ec. Two checks of the simulator had become less strict than their features need:

- Any final view could equal the old half of its joint view. Now it must also have the joint view's term.
- Any start from a sealed disk reset the record of its incarnation. Now only a start under a nonce does.

No mutation or scenario was removed, and no limit was raised. The limit for a silent leader fell from 1 s to 150 ms.
Three scripts now wait for the joint view before their fault or measurement, because a no-op precedes it; they
assert what they did before. The eviction test writes fewer keys into a smaller table. A seed now draws from more
kinds of fault, so it yields another schedule than before. The replicator's test of a read for another term went
with that parameter, whose check is now `Node.checkTerm`.
