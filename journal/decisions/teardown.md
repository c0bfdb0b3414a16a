# Closing a killed node's sockets first

Status: current

The holder was later deleted ([tuned mechanisms](tuned-mechanisms.md)), and an [exit thread](#the-exit-thread) now does its work.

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

## The exit thread

Without the holder, the failure detector hid the delay from followers, and the generator's probe hid it from the benchmark.
Ordinary drivers have neither, and waited 260 to 360 ms. A successor also found the ports in use for 0.4 s.

The last thread of a process frees its memory before it releases its descriptors. If that thread has a table of its own, the
others close the sockets meanwhile. Unlike the holder, it survives the kill of a whole container and needs no assembly. The
difficulty is to make it the last.

| Option | Judgment |
|---|---|
| A sentinel process that shuts the sockets down | Not built. It needs a copy of every socket, and dies with the container |
| `SCHED_IDLE` for the thread | Not built. It does nothing while a processor is idle, and on a busy host the memory would be freed very slowly |
| A list of 2,048 robust futexes in a few pages | The walk is too short: no gain |
| **The same, with each futex on an untouched page** | The faults take about 3 ms. It costs 8 MiB |

A test program with 33 busy or sleeping threads and 1 GB, five kills each. The time is from SIGKILL to the reset of a connection:

| Variant | ms |
|---|---|
| Small pages | 150 to 188 |
| Huge pages | 6 to 9 |
| Small pages, compact list | 153 to 196 |
| **Small pages, exit thread** | 0.4 to 0.9 |

The process takes as long to disappear as before. A thread that stays in the kernel for over 3 ms, such as in a slow sync,
is still the last, and then the old delay applies. The kernel also needs about 55 ms to close 2,000 sockets.
