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
- The leader searches the archive by the hash in the page table: one chunk of the latest checkpoint, then the log. The result, or a copy
  still in the cache, is a substitute in memory.
- The ordinary repair makes a substitute durable: the others fetch the page from its holder, and then the holder from them. Of several
  holders the lowest node ID stays in service, so they cannot all suspend themselves. This costs one change of leader, and needs no second
  way to write to the store.

## Limits

- A page that a start or a committed patch needs still suspends the node, as do a page table node during a checkpoint and the 1,025th lost page.
- Only a restore removes a lost page. `DROP TABLE` of a small table fails. That of a large one succeeds, but its cleanup job stays at the page, and
  `VACUUM` waits for that job.
- Backups need every page. A snapshot carries a lost page as its hash alone, once every source has said that it lacks the content. A command that salvages the readable rows would help.
- A standalone node has no peer to make a substitute durable, and fetches it again after each restart.
- While the cluster version is that of 0.5.0, peers are assumed to have the page.

## Evidence

`lost_pages_test.go` in `internal/node` covers damage everywhere, a holder that returns, the archive and a standalone node.
`TestLeaderWithACorruptPageResignsAndIsRepaired` is unchanged.
