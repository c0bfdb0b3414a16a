# Review of the SQL engine

Status: review of an earlier release

This is a model-written review of `internal/sql/engine`, made without having written the code. It looked for wrong results, divergence between replicas, and statements that stop every replica. Times are CPU times of single runs on a busy 2-core machine.

## 1. A rolled-back FTS5 setting made replicas diverge

`INSERT INTO search (search, rank) VALUES ('rank', 'bm25(1, 100)')` changes a table and also a structure in the connection. A rollback restores only the table. A later `INSERT ... ORDER BY rank LIMIT 1` then stored row 2 on a running replica and row 1 on a restarted one. The random determinism test missed it because it never changed a setting.

Closing the resident connection after every failure would fix it, but each constraint violation would then cost the page cache. Instead, the authorizer notices when FTS5 compiles a write to its `_config` table during a statement, and the transaction moves to an isolated instance. The first version would also have moved writes to a user's `app_config` table whenever SQLite recompiled them; tables that the statement itself names are now exempt. Test: `TestRolledBackFullTextSettingHasNoEffect`.

## 2. Math functions depended on the CPU

The docs asked for one architecture per cluster. That was not enough. On one amd64 machine, `GODEBUG=cpu.fma=off` changed 177 of 4,401 results of `exp`, 162 of `pow`, 100 of `cosh`, 86 of `sinh` and 5 of `tanh`. Some results were also poor: `log(1e15)` was 14.999999999999998, and `pow(1.005, 360)` was wrong in its last three digits.

| Option | Verdict |
|---|---|
| Round the results to fewer bits | Makes a difference rarer, not impossible |
| Refuse the functions in writes | Breaks interest and distance calculations |
| Use the pure Go code of package math | It is not exported, and the compiler fuses its operations on arm64 |
| Double-double arithmetic with explicit rounding (`portablemath`) | Chosen |

| Of 58,677 finite results | Package math | `portablemath` |
|---|---|---|
| Differ from the C library | 9,665 | 3,455 |
| Largest difference, in units of the last place | 423 | 2 |

In 3,427 of the 3,455, a 70-digit computation showed that ours is the correctly rounded result. The other 28 are trigonometric, differ by one unit and were not checked. No result changes with FMA off. A call takes 0.4 to 1.6 µs of wall time and is charged 16 steps. `TestResultsHaveTheRecordedHash` pins the results; it has not been run on arm64.

`bm25()` calls `math.Log` directly. Its weights are now recomputed from the integer match count, which can be recovered from them. 2 of the 60 weights in `TestRankUsesThePortableLogarithm` differ between the two logarithms.

## 3. A runaway received the budget of the whole database

The limit was 200 million steps plus 16,384 for each page of the database, even for a statement that read none.

| Option | Verdict |
|---|---|
| Scale only for statements that name a table | An endless `INSERT` names one |
| Credit every page access | An endless join never stops |
| Credit new pages | An endless `INSERT` runs until it has tripled the database |
| Lower the base to 50 million for all | Would refuse generated loads and unindexed joins that used to pass |
| Credit the first read and first change of each existing page, and the input bytes; start at 50 million and add 150 million once data is accessed | Chosen |

Only the isolated instance counts pages, so its empty cache makes the count reproducible. On a table of a million 220-byte rows with one index:

| Statement | CPU time | Result |
|---|---|---|
| Count an endless recursive CTE | 1.7 s | Fails at 50 million steps |
| Insert from it | 6.3 s | Fails at 200 million steps |
| Generate that table in one statement | 8.7 s (8.5 s before) | Succeeds |
| Update the indexed column of every row | 15.5 s | Succeeds |
| Index the 200-byte column | 5.3 s | Succeeds |

Before the change, the first statement ran for 38.1 s, to 1,277 million steps. The cost of the change: on a large database, a statement that does much work on little data used to pass and now fails, as it always did on a small one.

## 4. Work that was not charged

Each of these exceeded 2 s, and was then killed, under a limit of 4 million steps. An ordinary runaway reaches that limit in 0.17 s.

| Statement | Fix | Now |
|---|---|---|
| `decimal_mul('1e999999', '1e999999')` | The undocumented decimal extension is not registered | No such function |
| 20,000 characters `REGEXP '(b?){4000}c'` | Charged for each character by its active states, and interruptible | 0.16 s |
| `json_patch` with 100,000 members | Charged by pairs of members | 0.04 s |
| A loop that compares 1 MB texts with a collation | Collations are charged by length | 0.05 s |

Aggregates, arguments after the second, and reallocation are charged now too. Beyond the limit a large allocation fails, which ends a statement that has no loop. `typeof`, `octet_length`, and `length` and `substr` of a blob were charged for bytes that they never read, and no longer are.

A wrong guess: `||` was believed to cost one step. It allocates its result, so it was already charged (0.02 s before and after). The first tests of comparisons proved nothing for a similar reason: SQLite copies a subquery's column for each use, and the copy was charged. They now use literals.

## Still open

- An operator without a collation on a large value that stays in a register cost one step. `step-weight.md` describes the later fix and what it leaves open.
- Compilation is charged only for its allocations.
- A runaway join that scans a large table earns that table's budget.

## Checked without a finding

`tiers_test.go` runs the same requests grouped, individually, and in isolated instances with restarts, and compares results and pages. It covers triggers, views with `INSTEAD OF`, cascades, deferred foreign keys, `AUTOINCREMENT`, generated columns, time and random defaults, text keys, large rows, `ANALYZE`, `ALTER TABLE`, and the counters after a failed statement. `DiscardResults`, the statement cache, the memory limits and reload after a snapshot were only read.
