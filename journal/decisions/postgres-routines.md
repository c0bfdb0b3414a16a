# Functions and triggers: an interpreter between statements

Status: current

## Problem

Applications have `updated_at` and audit triggers, helper functions, and migrations in `DO` blocks. SQLite's triggers cannot assign
to `NEW`, and a function that SQLite calls cannot safely write.

## Options

None but the last was built; the others fell to the cases given.

| Option | Result |
|---|---|
| Inline a `BEFORE` trigger in the statement | Fastest, but covers only assignments. `RAISE`, `SELECT INTO` and a write need a second mechanism |
| All `BEFORE` triggers first, then one set-based write | A trigger that numbers rows with `max(position) + 1` gives every row the same number |
| SQLite's triggers queue the rows for `AFTER` triggers | It sees cascades, but puts triggers into SQLite's schema, and does nothing for `BEFORE` |
| Compute the rows, then write each between its triggers | Chosen. It has PostgreSQL's order, and also tells an inserted row from an updated one, for `xmax = 0` and `old` |

`ON DELETE` actions that reach a trigger run as statements before the parent's deletion. The PL/pgSQL parser is our own, 575 lines on
the tokens of `scan`: the library's returns only JSON, and types variables without a catalog.

An exception block sets its savepoint at its first write, so a function that only reads still runs on a follower. `WHEN OTHERS` does not
catch 0A000, since the handler would turn a refusal into a result that PostgreSQL does not give.

`set_config` and a function's `SET search_path` replace the settings of the running statement. The first version only compiled the function's own body with its
path, so the functions and triggers that it ran silently used the caller's. The caches have the path in their keys. Switching it doubled the time of 50,000 inserts with a
trivial trigger, from 340 to 670 ms in single runs; PostgreSQL took 95 and 110 ms.

## Speed

Single runs through psql on 3 cores of a busy machine, in ms:

| Work | PostgreSQL 18 | Every expression in SQLite | Simple expressions in Go | Smaller frames, and `RETURNING` only if needed |
|---|---|---|---|---|
| Insert 200,000 rows with a `BEFORE` trigger | 640 | 4,197 | 3,038 | 2,234 |
| Update them | 1,395 | 4,056 | 3,277 | 2,513 |
| Call a function for 200,000 rows | 123 | 2,172 | 1,104 | 454 |
| 200,000 passes of a loop with an addition | 12 | 554 | 171 | 72 |
| 50,000 inserts in a loop | 370 | 945 | 611 | 369 |

## Remaining

- A procedure is a function without a result that only `CALL` may name. `COMMIT` in one would end the statement's own transaction, and is refused, as are output parameters.
- A cursor holds all its rows from `OPEN` on, and cannot leave its call.
- A function that a query calls for each row compiles its SQLite statements again at each call.
- A timeout that a body sets applies only from the client's next statement on, because the session enforces it.
- `docs/postgres-functions.md` lists the refusals and the differences.
