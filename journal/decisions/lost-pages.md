# A page that no member can repair fails only its statements

Status: current

A node that read a damaged page resigned and waited for a snapshot. If the page was damaged on every node, the retried statement did that to
each leader, and all tables were unavailable until a restore.

## Decision

- Before it reports damage, the page store asks the node, and the node asks the voters whether they can read the page. If one can, the repair
  runs as before, and the client sees nothing. The inquiry is synchronous (at most 1 s, once for each page), so the error that leaves the
  store is already final. An asynchronous one would have let the first write end the executor on each leader in turn.
- Otherwise the page is lost. Its readers get `SQLITE_CORRUPT` (XX001), the scrub and the cleaner skip it, and a write that replaces it without reading it
  logs an image. The node repeats the inquiry each second.
- A repaired node tells the voters before it serves again, and their next reader of a lost page inquires again. Without that, it forwarded a read to a
  leader that still counted the page as lost, in 18 of 180 runs of a test under load. An inquiry for every failing statement would stall the writer.
- The leader searches the archive by the hash in the page table: one chunk of the latest checkpoint, then the log. The result, or a copy
  still in the cache, is a substitute in memory.
- The ordinary repair makes a substitute durable: the others fetch the page from its holder, and then the holder from them. Of several
  holders the lowest node ID stays in service, so they cannot all suspend themselves. This costs one change of leader, and needs no second
  way to write to the store.

## Dropping the damaged table

At first only a restore removed a lost page: `DROP TABLE` failed, or left a cleanup that never ended, and with it backups and `VACUUM`.

- A schema change that meets a damaged page on the writer becomes a job, which detaches the b-trees without reading them.
- The cleanup reads a lost page as one without children, erases it and frees it. A backup omits it from the moment of the `DROP`.
- Its children are then neither used nor free. Leaving them was the simple option, but they hold deleted data, fail `integrity_check` and
  stop `VACUUM` from truncating. So a job record marks the state, and the cleanup ends with a walk of the whole file that frees what it does not reach.
- That walk frees nothing while another table has a lost page, whose holder may still return. The next cleanup or leader repeats it.

## Limits

- A page that a start or a committed patch needs still suspends the node, as do a page table node during a checkpoint and the 1,025th lost page.
- A `DROP TABLE` inside an interactive transaction still reads the table. A lost page of the schema, or a lost trunk of the freelist, needs a restore.
- Backups need every page that is in use. A snapshot carries a lost page as its hash alone, once every source has said that it lacks the content.
  Readable rows can be copied by key range; no command finds those ranges.
- A standalone node has no peer to make a substitute durable, and fetches it again after each restart.
- While the cluster version is that of 0.5.0, peers are assumed to have the page.

## Evidence

`lost_pages_test.go` in `internal/node` covers damage everywhere, a holder that returns, the archive, a standalone node and the `DROP`.
By hand, on three processes with three lost pages, dropping a referenced table, one of 20,000 pages and one of a PostgreSQL database restored backups, `VACUUM` and `integrity_check`.
`TestLeaderWithACorruptPageResignsAndIsRepaired` is unchanged.
