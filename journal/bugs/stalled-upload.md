# stalled-upload: a few silent clients took all request memory

Status: closed

- **Finder:** a lead of a model tester (guards), reproduced by a model developer.
- **Symptom:** 33 connections declared large bodies and sent 17 KB each, or only the length of a PostgreSQL message. A node with `--memory-mib 384` then refused another client's 3 MB query with 429.
- **Cause:** Both protocols reserved the declared length before the bytes arrived.
- **Fix:** The reservation starts at 128 KiB and grows with the received bytes.
- **Test:** `TestBodyReservesMemoryInProportionToTheReceivedBytes` (internal/protocol/httpapi), `TestMessageReservesMemoryInProportionToTheReceivedBytes` (internal/protocol/pgwire/wire).
- **Cost:** A large HTTP body is copied as it grows, and a request that does not fit may be refused after part of its upload.
