# locks8-4: an update of a whole queue starved if its jobs took seconds

Status: open for workers that do not wait

- **Finder:** a model tester (locks), against the fix of [jobs7-4](jobs7-4.md).
- **Symptom:** With workers that hold a row for 0.6 to 2 s, the `UPDATE` always got 55P03 after 11 s. 0.4.0 succeeded by ignoring the locks ([locks-5](locks-5.md)).
- **Cause:** The priority began at the seventh wait, when the timeout was nearly spent, and delayed a new locker for only 1 s. The timeout also counted all waits together.
- **Fix:** The priority begins at the third wait if the first two took a second, and delays an exclusive locker for twice the write's longest wait. A locker that others wait for continues after 1 s, because the write may depend on it. The waits count together only if a locker has overtaken the priority.
- **Test:** `TestWriteOfAWholeQueueIsNotStarvedBySlowWorkers` and `TestWriteOutlastsManyShortHolders` (internal/sql/sqltest), `TestPriorityDelaysAnAwaitedOwnerOnlyForALease` (internal/sql/rowlock).
- **Cost:** Meanwhile, the first lock of another transaction in that table waits until the write has run, for up to half of its timeout instead of 1 s.
- **Failed attempts:** Failing `NOWAIT` during a priority let the write succeed, but gave the workers 55P03 for rows that nobody held. Delaying a worker until 1 s before its `lock_timeout` failed the lockers of a contended row ([final13-3](final13-3.md)).
- **Open:** Workers with `NOWAIT`, or with a `lock_timeout` below twice their holding time, overtake the priority ([locks8-3](locks8-3.md)), and the write gets 55P03. It is serializable, so it needs a moment at which none of its rows is locked. The alternatives are to exceed the workers' limits, to fail them, or to ignore their locks. `TestWriteOfAWholeQueueIsNotStarvedByWorkersThatDoNotWait` is the expected failure.
