# Closing a killed node's sockets first

Status: current

The holder was later deleted; see [tuned mechanisms](tuned-mechanisms.md).

## Problem

In the first 30-minute run, a killed leader stalled writes for a median of 280 ms, against 87 ms in short
runs with 0.19 GB. Followers and clients learn of a kill from socket resets. In `do_exit`, Linux releases
the address space before the files, so the resets wait until 2 GB are unmapped.

## Options

| Option | Result |
|---|---|
| Huge pages for the page cache | Already in place: 382 to 146 ms. The Go heap still has small pages, and huge ones may run out |
| A shorter election timeout | Not built: a busy host would cause elections, and clients would still wait for their resets |
| Two threads with private file tables, each holding a liveness socket | Not built: one of them exits before the unmapping, but it tells only the followers |
| **A second process that shares the address space** | The last user of an address space unmaps it. The node then only drops a reference, and closes its sockets at once |

The holder is created with `clone(CLONE_VM)`, which Go cannot express: the child would run on the parent's
stack. It is therefore a few system calls in Go assembly that use only registers. It blocks on a pipe, and
exits when the node's end closes.

## Result

The longest stall in three leader kills at 1.9 GB was 44 ms (248c055). `docs/performance.md` has the present figures.

We had blamed a shortage of huge pages in restarted nodes. In that 4-minute run they had nearly all of their
cache in huge pages, but up to 1 GB of small pages besides. The guess is unconfirmed, and no longer matters.

## Costs

- `ps` shows a second process with the same resident size. The memory exists once.
- A kill of both processes, as of a whole control group, may take the old time.
- Only amd64 has it, because we could not test other assembly. It needs Linux 5.9.
