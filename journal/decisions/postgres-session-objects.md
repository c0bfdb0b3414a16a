# Temporary objects and notifications

Status: current

## Temporary objects

| Option | Result |
|---|---|
| SQLite's temporary database on the client's node | Rejected: statements run on pooled connections of any node, and a write that joins a temporary table runs on the leader |
| Replicated objects in a schema `pg_temp_<session>` | Chosen for relations and types. They are transactional and survive a leader change, but each is a schema change |
| The definition travels with each statement | Chosen for functions. Sequelize creates one inside each `findOrCreate`, as a user that may have only `dml` |

A session drops its schema when it ends. The leader drops those whose lease of 10 s has expired (`node/temporary`). A session that finds its schema gone ends
with 57P01, because an unqualified name could otherwise resolve to a permanent table.

## Notifications

The writer appends them to `quorate_pg_notifications`, so rowids are the commit order, and replication, rollback and leader changes need no further code.
A private transaction cannot know its rowids, so it uses a second table. Each node with a listener polls the first every 2 to 8 ms (`node/notification`),
and rows stay for a minute. A message from the leader to the nodes was rejected: it is lost at a leader change, and a listener cannot tell.

A gap in the rowids, a restore, or 30 s without a successful read ends the listener's connection, as a restart of PostgreSQL would.
