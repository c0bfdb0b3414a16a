# Sequences are counters on the leader, stored with each batch

Status: current

## Problem

`nextval` must never repeat a value that a client has seen, whatever is wiped. It must not block another transaction, and a commit repeats its statements and
must draw the same values, also on the next leader. Tests and people also expect 1, 2, 3 from a fresh table.

## Options

| Option | Why not |
|---|---|
| A row that the transaction updates | The second transaction waits or conflicts, and a rollback returns values that a client has seen |
| Only a committed ceiling, 32 ahead, as PostgreSQL logs it | Every leader change leaves a gap, and `last_value` on a follower or in `pg_dump` is the ceiling |
| Ceilings in the job records, as for rowids | A backup is the SQLite file, and would lack them |
| Give values back when the writer rolls an attempt back | The writer has several ways to abandon an attempt, and a failed `INSERT` must consume its value |
| **A counter in memory, whose exact value the writer stores as the last step of each batch** | Chosen |

## Design

- A write on the writer is answered only when its batch commits, and the batch has the counter. Such writes need no reservation and leave no gap.
- An interactive transaction or a job shows a value earlier. It first waits for one empty step that stores a reservation. The margin doubles from 32 while it lasts
  less than a second, and is renewed in the background at half. The next leader continues after the reservation.
- The values of a transaction's statement travel in its `rowid.Log`, under the name of the sequence's storage, so its log format did not change.
- The writer can run one request several times: after a failure in its group, and again as a job. A table of 1,024 recent statements gives those runs the same
  values. Without it, a bulk insert into a fresh table would start wherever the abandoned attempt had stopped.
- A statement that is repeated at read committed receives the values of its last attempt. Before that, a concurrent schema change made 6 of 1,500 calls of
  `nextval` skip a value, which looked like a lost `setval`.
- Only the writer loads a counter. A transaction that begins between a restore and its publication has the old file, and would load a stale row for good.
- A sequence that the transaction has created or restarted has a new row that nobody else sees, so the statement updates the row itself. `ALTER SEQUENCE` without
  `RESTART` keeps the row: with a copy, older transactions would go on drawing from the former counter.

## Cost

`BenchmarkDialects`, 192 clients on three cores without consensus: an insert with a `bigserial` key takes 8.1 to 9.9 µs, and 5.0 to 6.1 µs with a rowid in the database
`quorate`. In the writer's profile `nextval` is about 0.8 µs, half of it allocation, and storing the counters about 0.4 µs per write. Storing them inside the group's
SQLite transaction would save a part of that. These tables also still pass through `ObserveExplicitRowids`.

## Wrong guess

OIDs first came from one counter for the cluster. Results carry them, so a transaction with `CREATE TABLE` and `INSERT ... RETURNING` failed with 40001 whenever any
other database changed its schema. That looked like a fault of the sequences. OIDs now count per database, and only storage numbers are shared.
