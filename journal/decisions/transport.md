# Peer transport: who writes to the socket

Status: current

## Problem

Every read waits for a heartbeat round, so the transport's latency is added to every read. The design
study measured a loopback round trip of 115 µs in Go on 32 cores and suspected thread wake-ups. The
usual design, a queue and a writer goroutine for each peer, adds one hand-off in each direction. But
the consensus loop cannot simply call `Write`: a paused peer would block it.

## Options

1. **A writer goroutine for every message.** It remains as the path for dials, batches above 64 KiB
   and full sockets.
2. **A non-blocking write in `Flush`.** The obstacle was TLS: `crypto/tls` treats a short or timed-out
   write as fatal. The non-blocking write therefore sits below TLS. The socket wrapper reports a full
   write, keeps what the kernel did not take, and the lane's goroutine sends that backlog.

`BenchmarkRoundTrip`, 20,000 round trips, three alternating runs. Option 1 was measured by disabling
the condition in `flushInline`. The machine had 2 cores and a load average of 16, so only medians and
CPU time mean anything.

| | Median round trip, µs | CPU of both ends, µs |
|---|---|---|
| Option 1, plain | 33.3, 33.7, 34.3 | 58, 50, 45 |
| Option 2, plain | 30.1, 33.1, 31.1 | 48, 57, 41 |
| Option 1, TLS | 37.6, 35.6, 34.9 | 72, 61, 46 |
| Option 2, TLS | 33.4, 35.6, 33.1 | 62, 57, 45 |

We expected tens of microseconds and found about 2 µs, with the CPU difference inside the noise. The
benchmark favours option 1: its caller blocks right after `Flush`, so the writer can run next on the
same thread, and no core was idle to be woken. A consensus loop keeps running after `Flush`. We kept
option 2 for that reason; its gain on 32 cores has not been measured separately. TLS adds about
2.5 µs to a round trip.

## Other decisions

- **Two lanes.** A 96 MiB entry would hold heartbeats for about a second on a 1 Gbit/s link
  (calculated). The first plan put every append without entries on the control lane. That was wrong:
  such an append tests whether earlier ones arrived, and must not overtake them.
- **One direction per connection.** Replying on the incoming connection would save TCP
  acknowledgements, but a clone can advertise the address of its original, and the route would then
  depend on who connected last. Not built.
- **A reset is a hint.** The kernel closes a killed process's sockets at once. An idle close sends an
  empty frame first, and a local timeout is never reported. The other side's timeout does arrive as a
  reset, so pre-vote still has to protect a healthy leader.
- **Dead connections** end through `TCP_USER_TIMEOUT` and keepalives, so a write needs no timer.

## Mistake

The first version called `OnDisconnect` from whichever goroutine saw the error. With option 2 that can
be the consensus loop inside `Flush`, which could then wait for itself. A write error now only records
the cause, and the connection's reader reports it.
