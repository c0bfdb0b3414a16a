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

FIGURES
