# Linearizable reads without leases or an event queue

Status: current

[Reads on every voter](follower-reads.md) later replaced the single round and the skipped wait.

## Problem

Reads are 88% of the load and must never be stale. A lease would depend on clocks, and a paused or
cloned machine breaks that assumption. Each read therefore needs a quorum round that starts after it
arrived, and a thread wakeup costs tens of microseconds on the target machine.

## Decisions

| Option | Outcome |
|---|---|
| A round for each read | Not built: four writes and four reads of sockets would triple the cost of a read |
| One round in flight, shared by all reads that arrived before it started | Chosen. A read joins with one atomic load and waits 1.5 rounds on average. Batches grow with the load |
| A consensus goroutine fed by channels | Not built: two more wakeups for each round. The goroutine that has an input locks the replica and steps it |
| Wait until the commit index is applied, as in Raft's ReadIndex | Rejected: every read would wait behind the serial writer, for seconds during `CREATE INDEX` |

Skipping that wait is safe because only the leader answers, and it acknowledges a write after
publishing it. A new leader reads only after it has applied all earlier terms.

This shortcut has a trap. A leader can confirm a round, be deposed, apply its successor's entries, and
only then run the read. It could reveal a write that the successor has committed but not published,
and a later read there would go back in time. So the node checks that it still leads the same term
after the read has chosen its version. [The runtime review](runtime-review.md) found the same trap in
backups from a follower.

## Costs

- One client reads 2,000 times a second, against 7,900 on PostgreSQL, which confirms nothing. At 128
  connections it is 122,000 against 261,000. Quorate needs many connections to win.
- The single lock means that nothing slow may run under it. We missed one case, a learner's backlog;
  see [tail latency](tail-latency.md).
