# Bounding operators on large values

Status: superseded

## Problem

Arithmetic, `CAST` and a blob comparison cost one step whatever the size of the operand (`engine-review.md`). The translated SQLite calls `memcmp` and its number parser directly, so they cannot be metered. An endless loop over `value + ?` with 1 MiB of digits would have stopped every replica for most of a day.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Weight steps by the largest allocation | Sorters and caches allocate megabytes, and a cached statement allocates less than a new one, so the tiers would disagree |
| Sample the operands of arithmetic instructions | `CAST` converts in place and temporary registers are reused, so the operand is gone when the progress handler runs |
| One weight by size, high enough for the number parser | Leaves a statement with any 1 MiB parameter about 400,000 steps |
| **Weight by the largest parameter or sampled register: 1 for each 64 KiB, plus 1 for each 2 KiB of numeric prefix** | Only a long numeric prefix is slow to parse, and ordinary data has none |

## Result

CPU time to the limit of 200 million steps with 1 MiB parameters, **extrapolated** from single runs of 8,000 steps (before) and 10 million (after) on a busy 2-core machine.

| Expression in an endless loop | Before | After |
|---|---|---|
| `value + ?` | 22 h | 109 s |
| `CAST(iif(value, ?, '') AS REAL)` | 9 h | 49 s |
| Comparison of two blobs | 12 min | 27 s |

A freight write took 9.3, 9.8 and 9.8 µs of CPU before and 8.7, 9.1 and 10.2 µs after, in alternating runs.

## What made sampling deterministic

The review had rejected sampling because it depends on the phase of the progress handler. That phase is the statement's step counter, which `sqlite3_stmt_status` can reset. Calls from nested statements and from the compiler are recognized by the stack pointer and ignored. Registers that own no memory survive a reset, so their flags are cleared.

The first version passed every existing test and was still wrong in three ways, found by going through the kinds of register that have the blob flag:

- A row set has an uninitialized length. Replicas could have disagreed, or trapped.
- `length(blob)` leaves an ephemeral register with the full length and a dummy pointer. Ephemeral registers are now skipped.
- The Bloom filter of a join is a blob, 3.9 MB for 4 million rows. It would have made each step of that join cost 61.

## Costs and what stays open

- A statement with a 64 MiB parameter has about a million steps, plus 16 for each page that it reads. It needs an index to find its row in a large table.
- Values up to twice the size of a `json_each` document are exempt, or a bulk load from one JSON parameter would fail. A loop can use that exemption.
- A literal or column that exists only in a temporary register between two samples is not seen, nor is a value inside a statement that a virtual table runs. The weight stops accidents, not a user who sets out to evade it.

## Why the budget of a cross join was not tightened

An accidental cross join earns 16,384 steps for each page that it scans. To see how much of that is spare, a bisection found the smallest `WorkPerPage` with which each statement succeeds on 40,000 rows, with almost no fixed budget. Step counts are deterministic.

| Statement | Three integers per row | With 200 bytes of text |
|---|---|---|
| Update one column of every row | 1,856 | 240 |
| Create an index | 3,712 | 432 |
| Rebuild the table with two indexes | 7,024 | 800 |
| For each of 50 regions, count its rows without an index | 58,608 | 4,048 |

| Option | Verdict |
|---|---|
| A lower credit per page | A plain rebuild of narrow rows already needs 43% of it |
| A credit per row instead of per page | Would shorten a runaway on these wide rows by at most 4 times before it refused the last statement, and would gain nothing on narrow rows |
| A limit on repeated full scans | The last statement is such a join, is intended, and succeeds today on wide rows |
| Credit that expires unless new pages are read | An index build sorts after its last read, and later statements of a migration read no new page |
| Removing the exemption of `json_each` documents | Refuses a bulk load from one JSON parameter |

None was built. Each refuses statements that the documented limits allow, and each needs a new command version, which a leader could only use once no member runs release 0.1.0. The more promising design needs no deterministic rule: the leader first runs a write with a nested full scan on a private copy, under a wall-clock timeout, and logs it only if it ends. That needs the plan of every write before it is proposed, and was not built either. The defect stays open, and `docs/sql.md` states it.
