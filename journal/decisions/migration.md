# A client copies typed tables into a PostgreSQL database

Status: current

## Problem

The translator is frozen and will be deleted, so its users need a way out. A stored definition is in translated form: `net + tax` is
`pg_store(pg_numeric_add(pg_numeric_pad(net, 2), ...))`, and the original text is gone. Untyped tables and tables of 0.3.0 can hold any value in any column.

## Options

| Option | Verdict |
|---|---|
| A schema `sqlite` in each PostgreSQL database, and `INSERT ... SELECT` | The planned design, not built. It puts the frozen types into the new compiler's catalog and lowering, and a copy of 50 GB would be one long write that starts again at each leader change |
| Adopt the B-trees | The encodings of numerics, times and UUIDs differ |
| A client that reads pages of rows by key and inserts each under an idempotency key (chosen) | It needs nothing in the node, continues through a wipe of the leader, and can be deleted with the translator. Writes must be stopped |

- **Definitions.** A list of constructs that keep their meaning is converted; anything else stops the command before it copies. SQLite's `/` is not on the list, because its result
  depends on each value's storage class. Views and triggers are never converted: a wrong trigger would corrupt later writes, and no comparison of rows could show that.
- **A trial run** applies all definitions to empty tables in a database that is then dropped. Without it, a typing error in an edited view appears after the copy.
- **The target's column type decides** how a source value is read, so an edited schema needs no other options.
- **Verification** reads both sides again and compares sums of row hashes. Comparing `INSERT ... RETURNING` would be cheaper, but would miss writes to the source and the effects of later statements.

## Wrong guesses

- `CREATE DATABASE` for the database `quorate` worked only over the PostgreSQL protocol, so an upgraded cluster could not be migrated through HTTP. It now works there too.
- The page size followed the average of the last page. After 3,000 small rows, 100 rows of 1 MB made a request of 200 MB, which failed, and the client took 1.2 GB. A page now ends at
  4 MiB. The same rule keeps the rows before a lost connection.

## Measurement

One node and the client on three shared cores, one run: 930,000 freight rows and 100 MB of large values took 15 s, with indexes and verification, and the client used 150 MB.
Sending `COPY` would be faster, but needs the second port's address.

## Limits

A copy without a primary key is verified by one query, which fails if its node is lost. A write to a table after its verification is not noticed.
