# Allocation on the request path

Status: current

## Problem

At the rated load on 32 cores the leader allocated about 15 MB/s, and each garbage collection stalled requests for 20 to 90 ms. gctrace showed 220 to 1,300 ms of assist time: a goroutine that allocates during marking must first scan or park. A request that allocates nothing avoids that. Separately, a new leader took about 70 ms to absorb 2,000 reconnecting clients.

All figures below are from 2 shared cores. The effect on the stalls and on the 70 ms was not measured here.

## What allocated

The source is the difference of two heap profiles, about 7 s apart, of a three-node cluster under `quorate bench --rate 2000 --connections 200 --serve-env GODEBUG=memprofilerate=1`.

| Unit | Site | Bytes | Outcome in this entry |
|---|---|---|---|
| Prepared PostgreSQL read | None | 0 | |
| HTTP request with a body | `io.CopyN` in fasthttp's server | 24 | Removed |
| Confirmation round | `newReadBatch` and its channel | 160 | Unchanged |
| Send to a peer | `socket.writeOnce` | 72 | Unchanged |
| Write, leader | The command | 330 | Unchanged: the log retains it |
| Write, leader | `Proposal` and its channel | 240 | Unchanged |
| Write, follower | The received frame and its entries | 340 | Unchanged: the log retains them |
| Write, every node | `entryLog.reallocateTail` | 170 | Unchanged |
| Applied batch | `storage.Version` | 288 | Unchanged |
| Checkpoint | Record buffers, two lists of dirty pages | Grows with the pages | Reused |

A wrong guess: the adapters were expected to have many sites. They had one, in a library.

## HTTP: a connection loop around fasthttp's parser

With streamed request bodies, fasthttp's server drains each body through `io.CopyN`, even one that has been read. Reading its source ruled out the options that keep that server:

| Option | Objection |
|---|---|
| No `StreamRequestBody` | A restore would be buffered whole, and any body before authentication |
| `ReduceMemoryUsage` | Reads the first byte with a separate system call, and still drains the stream |
| A pool of coroutines | Removes the second stack, but not the allocation or 20 KiB of buffers |

Commit 15027ba keeps fasthttp for parsing and formatting, and replaces its server loop. An idle connection owns a 1.5 KiB buffer. It borrows the parser's buffer while it parses, the request state while it runs, and the write buffer while it writes. Rows are written as chunks from inside the node's callback, so the coroutine is gone.

Three alternating runs of `BenchmarkServer` (`-cpu 1`) and `BenchmarkNewConnections`, both with a node that does no work and both including the client:

| | Before | After |
|---|---|---|
| Allocations per read | 1 | 0 |
| User time per read, µs | 10.3, 10.4, 10.9 | 6.6, 7.0, 7.3 |
| User and system time per read, µs | 26.7, 30.6, 28.9 | 23.5, 22.5, 23.9 |
| Heap and stack per idle connection, bytes | 34,170 | 7,350 |
| Allocated per new connection, bytes | 26,560 | 3,730 |

Pooling and the removal of the coroutine are one change and were not measured apart. The cost is that keep-alive, `Expect`, HEAD and shutdown are now our code, which `round_trip_test.go` covers. Pipelined responses take one write each. A `sync.Pool` still allocates a little after each collection, and when more requests are in flight than before.

## New connections

A script opened 2,000 connections to a standalone node and sent two reads on each, after eight Parse and Describe pairs for PostgreSQL.

| Change | Its own gain |
|---|---|
| The HTTP loop | 28 to 7 KiB allocated per connection. Server CPU per connection fell from 182 to 154 µs (medians of five; ranges 162 to 195 and 132 to 189) |
| A leader skips `GetStatus` at PostgreSQL start-up | That call was 12% of the connections' CPU profile, and took the lock of the confirmation rounds |
| The same, with a shared `strings.Replacer`, presized buffers and direct ParameterStatus encoding | 14.4 to 11.5 KiB per connection. No change in CPU was visible in a range of 169 to 301 µs |
| Keepalive inherited from the listener, and no Multipath TCP | Four system calls fewer in the serial accept loop. Its profile fell from 17 to 13 µs per connection, on only 20 and 15 samples |

Stack growth takes about 15 µs per connection, mostly to obtain fresh memory and not to copy, so growing the stack in one step was not tried. A Parse of a known statement still takes one confirmation round per batch of input, because the schema version must be current.

## Checkpoints

The store keeps the 256 record buffers and the list of dirty pages between flushes. The lists and the slice of records (117 KiB in the profile) disappeared. Record buffers fell from 726 to 368 KiB, but that profile had a third fewer writes and the buffers were still growing to their final sizes, so it does not show their gain.

## A losing design: command slabs

Commit d2a7669 cut commands of up to 2 KiB from 32 KiB slabs, and 15bb4d5 removed that. It saved one of a write's three allocations and no bytes (338 against 323 to 329 per write). A write that still allocates still assists. Also, one logged command keeps its whole slab alive, so under overload the refused writes would escape the limit on the log's memory.
