# query-parse-memory: a refused query took a node beyond its memory limit

Status: closed

- **Finder:** a lead of a model tester (guards), reproduced by a model developer.
- **Symptom:** One query of 4 MB and 3.9 million tokens, which SQLite refused, took a node with `--memory-mib 384` to 548 MiB.
- **Cause:** The search for a locking clause and the derivation of a key query built a syntax tree without a reservation. A batched statement has at most 64 KiB, so it needs none.
- **Fix:** Both reserve 200 bytes for each token, or fail as overloaded. A reservation inside the parser was rejected: most callers ignore its errors, so they would have misread a statement under memory pressure.
- **Test:** `TestQueryIsParsedOnlyWithinRequestMemory` (internal/sql/session).
- **Cost:** One more scan of such a query if it exceeds 2 KiB.
