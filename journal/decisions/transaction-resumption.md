# Open transactions across a leader change

Status: current

## Problem

Release 0.3.0 aborted every open transaction at a leader change, even a planned one and even a read-only one. In a model-written review, nine unmodified drivers each saw 3 to 18 errors in six graceful stops.

A commit already repeats the statements and compares their results, so the same log can start the transaction again on another leader. Three things were missing: a copy of the log that survives, the generated keys, and the outcome of a commit in flight.

## The log

The node of the client keeps it. A leader already has it. A follower keeps each statement that it sends, and the response adds about 30 bytes: the time, the result's hash and the rowids. Echoing the statement would have been simpler, but doubles the traffic of large parameters.

The new leader runs the log twice: once to reserve the rowids and compare the results, and once to lock the rows. A transaction resumes at its next call, so idle ones cost the new leader nothing. One that holds row locks resumes at once. A waiter can still reach its row first; the holder then conflicts.

A statement that was streaming rows runs again, and its delivered rows are compared by hash and not sent twice.

## Generated keys

| Option | Verdict |
|---|---|
| Nothing | The first insert on the new leader takes a key that a client saw, so every open insert conflicts |
| The new leader skips a fixed gap in every table | No gap is always enough, and applications without interactive transactions would get gaps |
| The followers report their reservations before the leader serves | Adds a round to each election, and must wait for a silent follower |
| **A replicated ceiling for each table, like PostgreSQL's sequences** | Chosen |

A statement returns a key only once a committed ceiling covers it. The margin starts at 32, doubles while it lasts under a second, and is renewed at half, so only the first insert into an idle table waits for a commit. A ceiling is dropped after 10 s without reservations. The next leader treats it as one reservation for 75 s, which exceeds the idle timeout.

A follower also closes its link when it only suspects the leader. The leader therefore keeps the rowids of a transaction whose connection ended. Reserving them again on demand fails when two transactions return in the opposite order, and accepting any logged rowid could reuse an `AUTOINCREMENT` key.

The first version could still reuse a key: a client inserted a reserved key explicitly and deleted it, and only the old leader knew. Refusing every inherited key below `sqlite_sequence` would fail each overtaken commit, and one flag for the table would fail its other transactions. The used ranges are therefore replicated too, by the last step of the batch that holds the insert. A separate write could be lost alone. Other batches pay one atomic load.

Four more ways used a key without an insert, and the leader noticed them only when it next generated a key in the table. If it stopped before that, its successor accepted the reserved key.

| Way | Remedy |
|---|---|
| An edit of `sqlite_sequence`; an `UPDATE` of the key | The statement reports the range that it skipped, like an explicit insert |
| A renamed table; a restore | The log names the schema version on which the transaction began. Under another one, an inherited key is accepted only if the table has not passed it |

Revoking at the rename would miss a transaction that reserves its key afterwards, on its older version. The price of the schema version is one needless conflict: a transaction that spans a schema change and a leader change, and was also overtaken.

## A commit in flight

| Commit | Resolution |
|---|---|
| Forwarded, without a client's key | An empty write under the node's key decides it. If that wins, the transaction resumes and commits under a new key |
| With a client's key | The empty write would use up the key. The leader instead looks the key up and compares the hash. If it is absent, the transaction resumes and commits under the same key, so at most one attempt takes effect. If that fails in the same term, the outcome stays unknown |
| On the leader itself | Its own log decides. A key for each commit would cost the writer and shorten the retention |

A retry that sees other results than the committed run cannot succeed, because its client would take keys for stored that are not. It now gets 23Q01 instead of 0A000. 23505 was rejected, because applications answer it by choosing another value.

## Read-only transactions

Repeating a long report would nearly always find a changed result. A `READ ONLY` transaction needs only one confirmed version, so it runs on the voter that received it and never notices a leader change. A transaction that has only read likewise stays on a former leader until it writes or locks.

## Failures on the way

- The first version treated a connection that ended during a statement like an unanswered cancellation, and discarded the log. Only the test with twelve clients and the streaming test found it.
- Checking the ceiling again after the rows of `RETURNING` could fail a statement whose rows were already delivered.
- The test then still failed in 2 of 15 runs. The first guess, that one call had lost two leaders and hit the bound against statements that end leaders, was wrong. Logging each resumption showed an empty log: a statement that was queued but not yet written took the same path.
