# One JSON decoder

Status: current

## Problem

The HTTP API had a handwritten scanner of 168 lines. libSQL's protocol and the Go client used the library jx. Each had its own handling of surrogates.

## Options

| Option | For | Against |
|---|---|---|
| The scanner everywhere | The fastest, and its errors name a byte offset | It needs the whole input, so the client would keep jx. libSQL needs skipping of unknown members, which would have to be added |
| **jx everywhere** | A kept library; 64 fewer lines | Slower. An error about a value names its statement instead of its offset |

The first guess was that jx must copy strings, which would double the memory of a request of 96 MiB. It need not: `StrAppend` can append to the
part of the body that has been read, because no value is longer than its JSON text. The decoder still allocates nothing for a usual request.

`go test -run '^$' -bench Decoder ./internal/protocol/httpapi`, medians of five alternating runs on one core of a busy machine:

| Body | Scanner | jx |
|---|---|---|
| One point read | 0.16 µs | 0.33 µs |
| 1,000 inserts with three parameters | 237 µs | 430 µs |
| One string of 100 KB | 24 µs | 35 µs |

A read costs a node about 21 µs ([libSQL's protocol](libsql-protocol.md)), so the loss is an estimated 1%. It was not measured on a running node.

## A gap in the fuzz oracle

The fuzzer found that encoding/json hides an invalid value behind a later member of the same name. The test recognized repeated names by our
error message, which the invalid value preempts. It now finds them in the body itself.
