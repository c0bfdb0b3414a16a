# Suspected bugs of 0.4.0 without a journal file of their own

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

## Not examined

- `RETURNING` through an `INSTEAD OF` trigger may lock nothing, and a `DROP TABLE` may ignore foreign keys to shadow tables.
- A follower's slow fetch may end its transaction after one minute instead of five.
- `Schema.loadRelation` describes a view's columns without checking the schema version.
- On links of 0.2 MiB/s, one large write made each leader resign in turn.
- The audit log reports a backup as `ok` once it has begun, even if its transfer fails.
- A forwarded write that waits for row locks can get 40003 from leader transfers alone.
- A resize that is refused at its second step has already changed the size once.
