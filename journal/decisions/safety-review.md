# Safety review of 0.4.0

Status: review of an earlier release

A model-written review of the changes to consensus, identity, the archive, transactions and the scheduler. The model had
written none of them. Unless a test is named, a result comes from reading only.

## Findings

| Finding | State |
|---|---|
| A resumed transaction reused an `AUTOINCREMENT` key that another client had inserted and deleted | Fixed. `TestResumptionDoesNotReuseAKeyThatWasInsertedExplicitly` failed first. [Four related cases](transaction-resumption.md#generated-keys) were fixed later |
| The scheduler's monitor can remove a worker before it has counted itself as searching. The count is then -1, and a new task wakes no sleeper | Fixed, without a test. It delayed a task until the next event or the poller's timeout |
| A removed worker can take the wake event and exit while tasks are ready | Fixed, without a test. It had the same effect |
| A leader that cannot compare the archive's last entry, because every log has compacted it, names that history as its predecessor, and retention later deletes it | [Fixed](archive-ownership.md#histories-that-cannot-be-compared) |
| The memory limit of the Kubernetes manifest has no test | It [has one](regression-tests.md) now |

## Examined without a finding

- **Reads in one round trip.** The leader's commit index and each counted term are sampled after the read arrived, and the
  quorum is exact in a committed view that both nodes hold. Term requests wait for the cluster version.
- **Repeated commits.** A commit runs again only after "not executed", after an empty write has won its key, or under the same
  client key. A failed commit stores no key. A follower skips a commit only if the leader reported no write and no lock; without a
  log, as under a leader of 0.3.0, it assumes a write.
- **The lineage rule.** A missing, outdated or possibly pruned lineage file erases the lineage as before.
- **Applying.** A commit that finds the lock taken leaves a backlog signal, and a failure stops both paths before the lock is free.
- **Held requests.** The event is taken before the state is read, and the timer never fires before its recorded time.

## A wrong guess

The archive's `members` lists every slot. A clone of two of three disks therefore seemed to list the original's third node, which
would then take the clone's history for its own. A test on real processes never got that far: a cold start needs an answer for
every slot and replaces all their incarnations, so that clone elects no leader. The test was dropped.

## Not examined

The page handling of jobs, the restore of unusual files and the moved escrow code were checked only for the presence of tests.
The first two had [a later review](job-review.md).

## Second review

Another model reviewed the changes from 4ef4142 to 95e4aea, and had written none of them. Each fix of the product has a test that failed first.

| Finding | Fix |
|---|---|
| User names shared 256 login limits for each address, so one client with an outdated password could lock out another user | Each name has its own. Unknown names have a separate table, and so evict no user's entry |
| Every password of 0.3.0 counted as weak. A lockout could thus prevent the upgrade step that ends it | HTTP judges the password that it receives. SCRAM cannot, so the step remains for the PostgreSQL protocol |
| Characters that SASLprep removes counted towards a password's strength | It is measured after normalization |
| Only the audit log's sync had a timeout. A stalled write, as on a frozen file system, blocked every login | A write fails after 2 s, and later ones fail at once |
| One sync of over 100 ms raised `QuorateAuditRecordsLost` | Only a failure or 2 s counts |
| The limit of 200 syncs a second also delayed a single client: 500 HTTP requests without keep-alive took 2.4 s, against 0.3 to 0.4 s in 0.3.0 | It applies only while several clients wait. The requests now take 0.5 to 0.6 s |
| `quorate init` at a node outside the join list advised running `quorate init` | The message says where |
| The test of `db_timeout` had come to accept any status from a follower | It requires 200 or 503 |
| A journal entry had overwritten another of the same name | It is [restored](consensus-regression-tests.md) |

No check of the simulator or the fault harness was loosened. The harness lost only the idle connections that switched the former
scheduler. The race run has a tenth of two tests' seeds and skips four more tests of storage; the ordinary run has them all. In 0.3.0's source,
nothing reads the new fields of transfers and probe replies, or the new records of users and cleanups.

These cases ran once on the real binary, with three nodes unless noted:

| Case | Result |
|---|---|
| `init` with a node missing, at a node outside the join list, and beside one survivor | Refused. The first had no later effect |
| `init` at all nodes at once | One cluster |
| Rolling upgrade from 0.3.0 with an archive, one wipe and leaders of both releases | One history with all 441 writes; the longest gap was 74 ms |
| A clone of the disks starts while production is down, and then production | Two histories and two alarms. `restore` and `verify` refuse |
| A deleted log segment; a truncated page object | Reported, and restorable after 9 s and 4 s |
| Keys and values that overflow in a `WITHOUT ROWID` table; FTS5 and rtree writes around an index job, in a file with a partial trailing page; a killed leader after `DROP INDEX` | No crash. The last two, and the backup, pass `integrity_check` |
| Five forms of `ADD COLUMN` that existing rows violate | Refused |
| A table dropped or renamed, and created again, during a batched `DELETE` | An error; the new table keeps its rows |
| An `AUTOINCREMENT` key used by a long write, or by an upsert before the leader is killed | A new key; a conflict |
| 2,000 simultaneous HTTP logins from one address with a weak password, on one node, three times | None refused, in 0.7 to 0.8 s against 0.6 to 0.7 s in 0.3.0 |
