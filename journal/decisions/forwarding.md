# Forwarding requests to the leader

Status: current

## Problem

With clients spread over five nodes, four of five requests are forwarded. The design study measured
39 µs of server CPU for a trivial request on its own connection, against 6 to 8 µs for a read in
SQLite. A connection for each request in flight would spend most of the leader on system calls, so
calls share a few connections.

## Each change's gain

`BenchmarkQuery`: loopback TCP, a 200-byte parameter and row, no SQL. CPU microseconds per request for
both ends together, three alternating runs on 2 shared cores. Each alternative is a one-line change:
no `runtime.Gosched` in `writeBatches`, or `maxIdleWorkers = 0`.

| | 1 caller | 16 callers | 256 callers | Writes per request, 256 callers | Allocations |
|---|---|---|---|---|---|
| As committed | 48, 39, 49 | 5.9, 5.5, 5.9 | 5.4, 6.6, 8.6 | 0.11 | 1 |
| No yield before a write | 43, 48, 57 | 24, 24, 24 | 20, 23, 16 | 1.5 | 1 |
| A new goroutine, buffers and context for each call | 59, 65, 63 | 14, 12, 12 | 17, 11, 10 | 0.16 | 14 |

A writer goroutine alone coalesces almost nothing: 1.5 writes per request, of a possible 2, even with
256 callers. Go runs a goroutine that was just woken before the others in the queue, so the writer
finds one frame. Yielding once puts it behind the runnable callers, which cuts CPU by a factor of
three to four and costs a single caller nothing measurable. It needs no timer.

Reusing workers halves the CPU, and that is before SQLite grows each new goroutine's stack.

## Exact error classes

- The writer numbers its batches. When a connection fails, a request whose batch was never handed to
  the socket is "not executed", and any other write is "outcome unknown".
- A deadline is not sent. The client sends a cancel frame when its context ends, which saves the
  leader a timer and a context for each request.
- Returning at once from a canceled statement is wrong inside a transaction: the statement may have
  completed, and a later commit would include a change that was reported as canceled. The client waits
  up to 2 s for the real outcome, and otherwise rolls back.

## Flow control

TCP's window is shared, so one stalled cursor would stop every call on its connection. Each call has
its own window of 256 KiB, and the connection's reader never waits for a caller. A result below 32 KiB
travels in the response frame and needs no credit. Requests above 64 KiB use a separate connection.

## Failure

The first pool of call objects was global, and the tests hung: `testing/synctest` does not treat a
wait on a channel from outside its bubble as blocked. The pool now belongs to the client.
