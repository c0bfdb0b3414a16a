# Expiring rows

Status: current

## Problem

The users add about 100 GB of rows a day to 50 GB of tables, so deletes run all the time. A client's loop must choose a chunk size, survive leader
changes and notice when it falls behind.

## The declaration

A PostgreSQL database has storage parameters, which its grammar, `pg_dump` and ORMs carry. They have no namespace, since `pg_dump` quotes a name with a dot as one identifier.
A bare number is refused as a period: PostgreSQL reads `'90'` as 90 seconds.

The grammar of the database `quorate` cannot change, and it has no type for times:

| Option | Assessment |
|---|---|
| A table of declarations | Does not follow a rename, and needs a guess whether a value is seconds, milliseconds or text. Every integer is less than every text, so a wrong guess deletes all rows |
| A comment in the definition, or the name of an index | The same guess. A table's rebuild loses it silently |
| **A view of the expired rows, with a reserved prefix** | No guess. Follows renames, is carried by dumps, needs the right to change the schema, and can be queried first. It outlives its table |

## The deletion

The leader searches expired keys beside the writer each second, and deletes them in the steps of a [batched statement](batched-statements.md), which test the
condition again. A deletion can be repeated, so nothing is replicated. Without a backlog the steps are spread over the second: as a burst they would delay a fifth of the other writes.

A leader with a clock that is years ahead would delete everything. Each round therefore uses a time that a majority of the voters has reached.

A batch that fails is divided until it has found the row, which is then skipped for a minute. Otherwise one referenced row at the start of the index would stop the expiry.

## Measurements

Three nodes and the driver had 8 logical processors each of a quiet 32-core AMD EPYC. The table had 2 million rows and three indexes, two of them random,
and took 8,000 inserts a second on 200 connections. These are ranges of three runs of 5 s, with a share of half of the idle time. No insert failed.
The target is 40,000 rows/s at 1.5 times the inserts' p99, and **no method reached both**.

| Method | Deleted rows/s | Inserts' p99, ms |
|---|---|---|
| None (six runs) | | 3.8–11.1 |
| Retention, keeping up | 8,100 | 6.5–7.5 |
| Retention, with a backlog | 18,700–25,900 | 6.0–13.3 |
| One batched statement | 17,800–19,600 | 6.8–9.4 |
| `DELETE` of 1,000 rows in a loop, which stays on the writer | 31,000–46,000 | 42–637 |
| The same with 10,000 rows, as long writes | 9,600–11,300 | 23–26 |
| The same with 100,000 rows | 29,000–35,000 | 12–16 |

A deleted row takes the writer about 10 µs, and 16 µs in a PostgreSQL database. At 40,000 rows/s that alone is 40% of the writer.
