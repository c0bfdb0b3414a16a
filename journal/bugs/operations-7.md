# operations-7

Status: closed

- Finder: a model tester (operations).
- Symptom: a dump with a BLOB of 63 MiB did not restore with `--memory-mib 1024`.
- Cause: SQLite compiled the hexadecimal literal as SQL text, in several copies. The pending text was outside the memory budget.
- Fix: the literals from 64 KiB of a large `INSERT` are bound as values, and the pending text is reserved.
- Test: `TestLargeLiteralsRestoreWithinTheMemoryOfTheirValues`, `TestPendingTextCountsAsRequestMemory`.
- Cost: one more pass over each `INSERT` from 1 MiB.
