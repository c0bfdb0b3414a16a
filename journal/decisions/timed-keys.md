# Idempotency keys that carry their time

Status: current

## Problem

An evicted key and a new one look the same ([query-10](../bugs/query-10.md)). Marks with a log index fix that for HTTP, but the PostgreSQL protocol has none, and an index
means nothing in a cluster that was restored from a backup ([history10-6](../bugs/history10-6.md)).

## Design

A key `qk1-MILLISECONDS-TEXT` has the same time in every attempt. The table keeps a *watermark* that is at least the time of every timed key that it has forgotten, and refuses
an unknown key at or below it. Safety compares key times only with each other, so a wrong clock causes refusals and never a repeat. The leader's clock only keeps far-future keys out.

| Question | Choice | Rejected |
|---|---|---|
| Which keys? | An explicit prefix, and exactly 13 digits | Every UUIDv7: applications that reuse an entity's old ID as a key would be refused after the upgrade. Any number: seconds in place of milliseconds would work until the first eviction |
| The time of an evicted block | A marker record at the start of the next block, and two numbers in the directory's 16 spare bytes. 0.5.0 reads both, so no version gate is needed | A time in each directory entry or record changes the format |
| When does a key count? | At its admission | When its result is stored: a backup can hold half of a batched statement |
| A restore | The backup's trailer has the greatest key time. An archive has no keys, so the directory of the results has a copy of that time, rounded up to 100 ms ([timed-key-archive](../bugs/timed-key-archive.md)) | The restoring node's clock misses a client that was ahead, and is now only the fallback for scripts and foreign files. Adding a minute to it refuses every new key for that minute. The reserved bytes of SQLite's header would need no plumbing, but must be zero |
| The Go client on a host with a wrong clock | After a prompt refusal of a first attempt, it uses keys without a time for a minute. Those have the protection of 0.5.0 | Failing makes the clock a new cause of outages. The server's `Date` header is unknown at the first write, and does not help after a restore |

A forwarding node treated a late retry at a commit as "not committed, repeat it", which is right only for its own mark. It now passes the refusal of a timed key on.

The shell first chose its own keys, without a time, because it needs the key to follow its job and could not know whether a refusal answered a first attempt. The client now
generates them and reports each one through `Request.HandleGeneratedKey`, so the fallback exists once.

## Limits

- If a leader and a client are both hours ahead, they raise the watermark above the present at the next eviction or restore. Timed keys are then refused until that time; other keys work.
- A backup with timed keys has a trailer that 0.5.0 calls damaged.
