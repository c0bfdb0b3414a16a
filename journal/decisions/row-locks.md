# Row locks

Status: current

This entry covers the serializable level. [read-committed.md](read-committed.md) adds shared locks and locks of values.

## Problem

Validation alone starves a read-modify-write of a busy row: 0 commits in 1,687 attempts in the model of `interactive-transactions.md`. Clients without a retry loop also need `FOR UPDATE`. SQLite has neither row locks nor a way to report the rows that a query read.

The options below were compared by reasoning, and only the chosen ones were built.

## What takes a lock

| Option | Verdict |
|---|---|
| Every updated row, as in PostgreSQL | `SET balance = balance + 1` already commutes, because the commit runs it again. A lock would serialize pgbench's branch rows for nothing |
| Every row read by a retry | Needs a conflict count from each protocol, and every first attempt still fails |
| **Rows whose values a statement reveals and the transaction changes** | Chosen |

`FOR UPDATE` and `RETURNING` say so. For a plain query the leader predicts it from the text without literals. A conflict makes it track the rows of the transaction's queries. If a tracked transaction changes such a row and conflicts too, the query locks, until 10 s pass without contention or 16 more transactions leave their rows unchanged than change them. Locking after the first conflict would be simpler, but one change to a settings row that every transaction reads would put all clients in one queue.

The client did not ask for a predicted lock, so it must not cause an error. It is a lease of 1 s, and a deadlock revokes it.

## Which rows a query selects

| Option | Verdict |
|---|---|
| Record the rows that its cursors visit | A scan would lock the table, and a covering index visits no row |
| Hash its text and parameters | Two statements on one row would not exclude each other |
| **Run it with each table's key appended to its columns** | Chosen. It follows `ORDER BY`, `LIMIT` and joins. It must not consume the statement's random values |

Writes report their rows through the pre-update hook, which covers triggers, cascades and `REPLACE`. The hook makes `DELETE` without `WHERE` visit each row.

## Writes to a locked row

The rows of a request are known only once it has run, and the writer cannot wait. It rolls the request back, whose goroutine queues for all its rows and submits it again. Such a rollback discards the writer's group and page cache, so many single requests on locked rows lower the peak write rate.

## Reading the newest value

After it receives a lock, a transaction may need a later version, on which it repeats its earlier statements. Always moving would take quadratic time, and would miss a write that has run but is not published. The lock table therefore keeps, for 32,768 hash slots, the last version that lacks a change. The writer checks the locks and updates the slots under one mutex. A commit also marks the rows that it only locked, because a lock on a parent row often guards inserts into another table.

A lock passes on when its holder's commit is published. Passing it when the commit has run would save one replication round for each holder, but the next client would see a value that can still be lost.

`SKIP LOCKED` waits. The commit could not validate a result that omits rows.

## The cap on locks

Release 0.3.0 skipped locks beyond 16,384 for a transaction and 524,288 in all, so two transactions could both get `FOR UPDATE NOWAIT` on one row, and the locks used 68 MiB outside the memory budget. Failing at those caps would have broken large `DELETE ... RETURNING` statements that worked. Each lock now takes 144 bytes of the request budget (the review measured 136), an exclusive request fails when that is exhausted, and the limit for a transaction is 1,048,576. Large requests release the table's mutex every 1,024 keys, because the writer needs it for each write.

`lock_timeout` travels with each statement. A blind write waits at commit, long after a `SET LOCAL` may have ended, so a commit uses the shortest timeout of its statements.
