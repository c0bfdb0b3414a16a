# HTTP interface

Status: current

## Problem

The target over HTTP is 1.25 times PostgreSQL's mixed throughput. The design study measured 36 µs of CPU per trivial request for net/http with JSON, against 14 µs for a TCP echo and 6 to 8 µs for the SQLite read itself. The protocol adapter would have been the largest cost of a read.

## Server and codec

The benchmark reads one shipment (8 columns, about 500 bytes of JSON) from a node that does no work, over 64 loopback connections, with client and server on one thread. The machine had 2 cores (AMD EPYC) and a load average near 60, so the figures are CPU time in µs per request, from three alternating runs, and they include the client.

| Variant | User and system | User only | Allocations |
|---|---|---|---|
| net/http, encoding/json | 60.5, 53.8, 58.9 | 35.0, 27.3, 31.3 | 54 |
| fasthttp, encoding/json | 40.6, 46.1, 36.4 | 17.8, 19.4, 16.5 | 31 |
| fasthttp, own codec (chosen) | 42.7, 32.4, 37.1 | 15.9, 10.7, 13.2 | 1 |
| Sockets alone, the floor | 30.7, 29.0, 30.3 | 6.0, 5.9, 3.7 | 0 |

By the medians, fasthttp alone gains 18 µs, and the codec a further 3.5 µs. The second gain is within the noise of the total, though not of the user time. The chosen row is the whole product (routing, browser checks, limits, streaming), while the first two rows are bare handlers. An earlier series at a lower load had medians of 50.5, 47.7, 37.9 and 21.2 µs: the order holds, but the split between the two changes does not. The codec alone, in one run, took 1.4 µs and no allocation against 7.0 µs and 31.

A profile puts 65% of the remaining time in system calls, and 1.4% in header parsing. An HTTP parser of our own would therefore gain little; fewer system calls would gain more. The one allocation is an io.LimitReader inside fasthttp. Throughput on 32 cores is not part of this entry.

The losing variants are in commit e14e2ee and were removed in be27da8. The rest runs with `go test -run '^$' -bench . -cpu 1 ./internal/protocol/httpapi`.

## Streaming

The node pushes rows, and fasthttp pulls a streamed body only after the handler has returned. The size of a result, and whether it needs an error status, are unknown until it runs. These options were reasoned about, and only the last was built:

| Option | Objection |
|---|---|
| Buffer everything | Memory grows with the result |
| Always stream | Status 200 is sent before "no leader" is known, and rqlite clients fail over only on another status |
| Run again as a stream after an overflow | A report that sorts for a minute sorts twice |
| Write to the socket behind fasthttp | Reorders pipelined responses |
| A goroutine and pipe per request | Two scheduler wakeups per request |
| One coroutine (iter.Pull) per connection | A second stack per connection |

[Allocation](allocation.md) later replaced fasthttp's server loop, and the coroutine with it.

The handler resumes the coroutine. A result below 256 KiB completes in that one step. A larger one pauses, and the body stream resumes it for each chunk. In the profile, the handler's side of the switch and the copy of the body took 1.4% together.

## Timeouts without timers

fasthttp's timeouts reset up to three deadlines per request. Instead each connection publishes a phase and a counter, and one sweep per second closes the stalled ones. The sweep also polls POLLRDHUP for requests that have run for a second. Reads have no default time limit, so an endless query whose client had left would otherwise hold a reader for ever. The gain from this was not measured separately.

## Decoding in the Go client

`quorate bench wide` read a million-row result at 361,000 rows/s through the Go client and 1,660,000 through pgx, and 100 KB rows at 1,956/s against 4,512. A profile of the client's decoder put 78% of its time in encoding/json, which scans each row twice.

The client now uses go-faster/jx, which decodes from a stream. The server's scanner was not tried: it needs its whole input in memory, and `HandleRow` must not buffer a result.

The figures below are medians of three alternating runs, in wall time on 2 shared cores with a load average near 4. First the decoder alone (`go test -run '^$' -bench . -cpu 1 ./client`), in µs:

| Variant | One-row response | Each of 10,000 rows | 100 KB blob |
|---|---|---|---|
| encoding/json | 5.8 | 1.60 | 1,040 |
| jx | 2.1 | 0.80 | 129 |
| jx, a reused base64 buffer and an inlined test for reals | 1.6 | 0.63 | 79 |

The last step is within the noise, except for the blob, whose allocations fell from 468 KB to 107 KB.

Then `quorate bench wide --nodes 3 --cases large-result,100kb-reads --seed 1`, in rows/s. These are not comparable with the first paragraph's figures, whose run was not repeated here.

| Case | Go client before | Go client after | pgx, range of the six runs |
|---|---|---|---|
| `large-result` | 287,000 | 483,000 | 1,146,000 to 1,401,000 |
| `100kb-reads` | 546 | 1,808 | 2,275 to 3,506 |

A large result is still 2.5 times slower than through pgx, and the client is still the bottleneck. A five-column row takes 11 allocations: its values are boxed in `[]any`, and jx allocates for each number that it reads from a stream. In a profile after the first step, numbers took over half of the decoding time.

## Wrong answers found on the way

- **Truncated bodies.** Reading fasthttp's source showed that its request stream returns io.EOF when a connection ends before Content-Length. A plain-text `DELETE FROM t WHERE ...` could have run without its condition, and half a dump could have been restored. The adapter counts the bytes itself.
- **Dial errors do not prove "not executed".** net/http resends a request with an Idempotency-Key header on its own, and then reports only the error of the second dial. The client records whether an attempt ever had a connection, and turns that resend off. It also keeps "unknown" once any attempt was unknown, whatever the last one says.
- **Comments that swallow a script.** A script saved with CR line ends and a leading `--` comment returned success and ran nothing; trying variants of a sample file found it. `curl -d @FILE` has the same effect, because it deletes line breaks. Both are refused: SQL text needs text/plain.
- **`["BEGIN", "INSERT ...", "ROLLBACK"]` kept the row**, since BEGIN failed alone and the INSERT committed. Such a request now fails as a whole.
- **A wrong guess about dates.** Integers in datetime columns were first returned as stored, because their unit is unknown. Two of gorqlite's tests then failed. Integers from 1e8 to 1e11 are now converted as Unix seconds; that range excludes Julian days, YYYYMMDD and present-day milliseconds.
- **The compatible format is ambiguous**: a BLOB looks like base64 text, and dates are rewritten. The `exact` flag exists so that the Go client, the shell and the console see stored values.

The decoder and the string encoder are fuzzed against encoding/json. The decoder deliberately refuses two things that encoding/json alters silently: an unpaired surrogate and a repeated parameter name.
