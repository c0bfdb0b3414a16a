# Rebuilding a busy table with triggers

Status: current

## Problem

The documented rebuild lost acknowledged rows. SQLite applies the conflict clause of a client's statement to the statements of its triggers, so `UPDATE OR IGNORE` deleted a row from the new table and silently skipped its insertion. `REPLACE` on a second unique key fired no trigger and left a deleted row in the copy. A deleted highest `AUTOINCREMENT` key was generated again.

## Options

| Option | Verdict |
|---|---|
| `INSERT OR ABORT` in the trigger | The outer clause overrides it |
| `RAISE` if the row is missing afterwards | Covers `OR IGNORE`, but not `OR REPLACE` with a new `UNIQUE` constraint or default |
| Compare both tables in the swap | The swap becomes a long write, which a busy table rolls back |
| A foreign key with `ON DELETE CASCADE`, which `REPLACE` does fire | `DROP TABLE` of a referenced table is a long write too |
| **Copy inside a `DELETE` trigger of a queue table** | Chosen. `DELETE` has no conflict clause, so its triggers start from the default again |

The rows that `REPLACE` removed are found in the new table by the old table's unique keys, and queued first. The swap copies the row of `sqlite_sequence`.

Two tests run the manual's own SQL blocks: one beside concurrent writes, and one through the PostgreSQL protocol with each conflict clause.
