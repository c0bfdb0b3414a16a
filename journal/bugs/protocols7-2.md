# protocols7-2: a comment bypassed the reservation of a syntax tree

Status: closed

- **Finder:** a model tester (protocols).
- **Symptom:** A query of 3.8 MB with `/*` inside a comment took a node with `--memory-mib 384` to 993 MiB.
- **Cause:** The estimate scanned in PostgreSQL's dialect, in which the rest was one token, and the parser used SQLite's.
- **Fix:** The estimate uses the dialect that parses, also for a statement on a typed table.
- **Test:** `TestQueryIsParsedOnlyWithinRequestMemory` (internal/sql/session).
- **Cost:** None.
