# Safety review of 0.4.0

A model-written review of the changes to consensus, identity, the archive, transactions and the scheduler. The model had
written none of them. Unless a test is named, a result comes from reading only.

## Findings

| Finding | State |
|---|---|
| A resumed transaction reused an `AUTOINCREMENT` key that another client had inserted and deleted | Fixed. `TestResumptionDoesNotReuseAKeyThatWasInsertedExplicitly` failed first. [One case remains](transaction-resumption.md#generated-keys) |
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
