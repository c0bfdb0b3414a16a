# Suspected bugs of 0.4.0 without a journal file of their own

Status: review of an earlier release

Model testers noted these by reading, or saw them once. Each one that was confirmed has a `bug-*.md`.

## Refuted, or as promised

| Lead | Evidence |
|---|---|
| Request memory leaks, by 5 MB in 8 minutes | One node ran for 45 minutes at commit 046bd49, through 661 replacements of its peers and 1.4 million requests. The gauge stayed between 23.3 and 26.0 MB, so the rise was probably a cache that filled |
| A node whose log gives EIO exits at every start | The runbook prescribes that |
| `RAISE(FAIL)` in a libSQL transaction keeps a value out of range | The statement fails, and the commit stores nothing |
| `RENAME COLUMN` makes a typed view sort by an alias | The order stays |
| A deleted user can still use `/db/load` | It is refused, even if the deletion falls within the upload |
| A huge batched statement is parsed without a reservation | It is refused beyond 64 KiB |
| HikariCP closes a connection after 0A000 | That is the library's own rule |
| Users share idempotency keys | True by reading. Nothing promises otherwise, and a scope would break retries across the upgrade |
| A `COMMIT` uses the shortest `lock_timeout` of its statements | True by reading; it gives only 55P03 |
| On links of 0.2 MiB/s, one large write makes each leader resign in turn | Reproduced. A leader cannot tell its own slow link from everyone's, and the documented backoff ends the elections: the first write of 2 MiB lost its leader, and the next eight succeeded |
| A forwarded write that waits for row locks gets 40003 from leader transfers alone | In 10 of 10 runs with six transfers, and none of 4 with one or two. T16 promises only one more leader |
| A cast reads `2026-03-01-05:00` as a date with an offset, which PostgreSQL refuses | Reproduced. Stored indexes use that parser |
| A typed `TIMESTAMP` drops the offset of a text | So does PostgreSQL |
| A node of 0.4.0 cannot join after `recover` on an upgraded survivor | The survivor alone raises the cluster version, as O19 says. The node joins once it is upgraded |
| A batched statement misses a row that a `BEFORE INSERT` trigger deletes and the insert creates again | True by reading. It is a new row, which the statement may miss |
| `makeRoomForLog` stalls writes on a slow disk | With one slow, nearly full node, the gaps stayed below 0.1 s. If the majority needed that node, large writes got 53100 for up to 25 s |
| A node that reboots on a full volume exits | Reproduced, and the runbook says so. It rejoins intact once it has space. A full runtime directory also makes a start fail |
| `RESET ALL` before a transaction's first write drops its idempotency key | The key is a setting |

## Not examined

- At 95 MiB of buffered rows, a follower's slow fetch may end its transaction after one minute instead of five.
- `restore --time` may miss a reversal of times within one segment of 0.4.0 ([history10-1](../bugs/history10-1.md)).
- `makeRoomForLog` is skipped if the dirty pages exceed the free space. Five runs showed no hang, but may not have reached that branch.
- A keyed retry after a change of the user's role may be refused as a reuse of the key.
- An unrelated cluster that first writes to the same archive during an outage may block the cold start.
- A keyed retry that ends in `ROLLBACK` does not learn of its earlier commit.
- A `CREATE TABLE IF NOT EXISTS` with the untyped marker exempted a rebuild from the typing check, although it created nothing.
- Restarting peers during a snapshot that takes much longer than their shutdown may stop a cluster of three.
- A virtual generated column that raises errors may block `quorate verify`.
- A relayed libSQL call with a `timeout` below 1 ms still had an unknown outcome.
- In a unit-level search, about 62 starts without a token or a write, one that stored only a term, and another start pruned the incarnation that the view names.
- With indexes on a time cast from both releases, one query that drops the new one and upserts on the old one failed once.
