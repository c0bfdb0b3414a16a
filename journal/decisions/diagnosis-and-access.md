# Statement registry, audit log, roles and rotation

Status: current

In 0.2.0 an `UPDATE` blocked all writes for 30 s without a log line, and nobody could find or cancel it.

## The registry

It wraps `service.Node` on the node that serves the client. A registry on the leader would see everything without a broadcast, but each forwarded request would have to carry its user and address, and it would not answer without a leader.

| Cost at 300,000 requests/s | Choice |
|---|---|
| A lock | 16 shards, chosen at random. Statistics are sharded too, because a few statements get all calls |
| A cancelable context, which allocates | The adapter supplies its connection's cancel function. It is called under the shard's lock, so it cannot hit a later request |
| Normalizing | A direct-mapped cache by the hash of the text |
| Copying the SQL | None: a listing reads the caller's memory under the shard's lock |

`BenchmarkQuery` shows no allocation, and 0.54 µs for a repeated text against 2.2 µs when every text is new (one run, wall time on a saturated machine; contention on many cores is not measured).

Surprises:

- **A canceled write came back.** A follower reported an unknown outcome at once, so the Go client sent the write again. The follower now waits up to 1 s for the leader's answer.
- **Double quotes can hold data**, because rqlite clients write strings in them. They are kept only where a name is certain.
- A wrapper cannot tell the write that blocks from those behind it, so the writer publishes the normalized text of a write once it is long.

## Audit log

Records stay on the serving node: replicating them would make a failed login a write, and would record nothing without a quorum. HTTP has no login, so the first request of a user on a connection counts as one. Logins and refusals have separate rate limits, so that a flood of one hides neither the other nor a change.

## The role `dml`

A keyword check would miss `PRAGMA user_version`, `PRAGMA foreign_keys` and writes to `sqlite_stat1`. Denying inside the authorizer callback would miss cached statements, which are not compiled again. So the session compares the traits that the authorizer recorded with a flag on each statement. On the statement, the flag survives forwarding and the replay of a transaction without further code. It is encoded only when set, because stored idempotency keys hash those bytes.

## Rotation

Trusting two credentials while presenting one takes three rolling restarts. Naming the derived CA in the handshake lets a node present whichever its peer has, which takes two, with one flag for both a new secret and a private CA. A second line in the secret file was rejected, because a valid secret may already have several lines.
