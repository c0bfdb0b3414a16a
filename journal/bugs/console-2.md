# console-2: messages of the console that were not true

Status: closed

- Finder: a model tester (console).
- Fixed with console-1: a failed read no longer says that a write may have committed.
- A deferred violation was blamed on the last statement. With `split`, its message now starts with `COMMIT failed` (see clients-20).
- Text that looks like NULL or a blob is shown in quotes.
- The statement panels give the error of a missing member instead of "no answer".
- After a leader change, the jobs panel said "None". The endpoint lists, as documented, the jobs that ended on the current leader, and the panel now says so. Collecting them from former leaders would be a new peer call, and would still lose those of a replaced one.
- A wiped node's banner spoke of damage. It now says that the node needs a snapshot, and real damage follows as the cause.
- The latency chart gave its unbounded last bucket an upper bound, because `formatLatency` read the wrong variable.
- Test: `TestMessages` (internal/protocol/console), which runs the scripts in Node.js on a minimal DOM, and `TestNodeThatAwaitsASnapshotReportsNoDamage` (internal/consensus/replica). Nothing was checked in a browser.
- Cost: none.
