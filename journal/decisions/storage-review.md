# Review of storage, retries and caches

Status: review of an earlier release

A model-written review of the changes from 9ede48b to cec3d79, by a model that wrote none of them. It looked for lost or repeated writes, wrong or stale answers, divergence, hangs and leaks.

## Findings

| Defect | Evidence | Fix |
|---|---|---|
| Backticks renamed a column that SQLite names after its expression: `max("id")` in `CREATE TABLE AS`, a view or a subquery | `TestExpressionColumnsKeepTheNamesThatOtherSQLRefersTo`: `WHERE 7 = "max(""id"")"` counted 0 rows instead of 1, without an error | f41d93a keeps the text of such expressions. A misspelled name in one is a string again, unless the column has `AS` |
| Only retries had a bound on their log index. A node that is paused with a first attempt in its socket can forward it after the key of the successful retry has been evicted, so the write runs twice | `TestFirstAttemptHasTheSameBoundAsItsRetry` showed the missing bound. The whole sequence needs a pause of over a million writes and was not run on processes | fc7ccea: the Go client marks every attempt while it knows a recent index |
| A leader of release 0.1.0 refuses every marked write. That was a known cost for retries, but the previous fix would have extended it to all writes through an upgraded node | `TestMarkedWriteRunsOnALeaderOfThePreviousRelease`, written with the fix | 1eaa44f: the forwarding node checks the bound with a margin and removes the mark |

Options that were not built:

- Appending `AS` with the original text would keep both the name and the check. It needs a parser to recognize an implicit alias, and a mistake would break valid SQL.
- A node could skip a request whose client has disconnected. A pause after that check defeats it.

A marked first attempt is refused if the cluster was created again within the 5 s for which the client reuses an index. Its retries therefore adopt a lower commit index when they see one. A lower bound can only refuse more.

## Limits that remain

- A first attempt is unmarked if the client has no recent index: a proxy hides `/status`, or the node is not ready.
- Under a leader of release 0.1.0, a forwarding node that pauses between its check and its send is not protected.
- Release 0.1.0 accepted double-quoted strings anywhere in DML over HTTP. `coalesce(a, "none")` and `THEN "yes"` are now errors, and in a new trigger or view they fail only when it runs ([decision](double-quotes.md)).
- Replacing an unreadable delta keeps the segment of its base until the next import.

## Run without a finding

The first three were single runs of scripts that are not in the repository.

| Check | Result |
|---|---|
| The same requests to a node of 9ede48b and a current one, with a 16 MiB cache: 1,989 rounds of bulk writes, each followed by four queries. 602 responses had errors, which exercised rollback | Identical responses, and identical backups of 43 MB. This covers the buffer pool, retained reader pages, deltas and back-pressure |
| Rolling upgrade of three processes from 9ede48b, a marked write and its repeat at each step, then SIGKILL of all | Each write ran once, and `integrity_check` passed |
| 3,000 checkpoints of 50 small changes, Zipf-distributed over 6,000 pages | Disk use peaked at 2.04 times the live bytes. Content, usage counts and a scrub were correct after a crash |
| The storage model with 200 seeds, and a crash and an error at every disk operation | Passed |
| The storage tests of concurrency, back-pressure and scrubbing under the race detector | Passed |

## Read without a finding

| Area | What holds |
|---|---|
| Deltas and cleaning | Every table counts the bases of its deltas, so old readers and exports keep them. Exports send full records. Parallel encoders only read the editor's table |
| Back-pressure | A commit waits only above the threshold at which pacing is off, and a flush needs nothing from the writer |
| Reader caches | A truncation, spill, import or missing change set discards all pages. A restore or schema change closes the connection |
| Prefetching | It only reads, or runs on views whose changes are discarded |
| Forwarded `COMMIT` | A failed commit records no key, so a reused key proves that it took effect |
| Background log reads | A read ends at the durable index, which a truncation lowers at once. `Persist` then drops the overlapping prefetches. Each flush of the leader asks again |
| Memory holder | It starts before any lock or socket exists, writes no memory and ends with its pipe |
| Processor limit | No data structure is indexed by the processor count. It was not run: it needs 17 processors |
| Pooled HTTP state | It is reset between requests, and not reused while a body is unread |
