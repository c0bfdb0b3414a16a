# insert-with: `INSERT INTO t WITH ...` without a column list is refused for a typed table

Status: open

- **Finder:** a model, while it wrote a driver for another check. Release 0.5.0 has it too.
- **Symptom:** In the database `quorate`, `INSERT INTO t WITH s AS (...) SELECT ...` gives a syntax error if `t` is a typed table. Nothing is changed. With a column list, or with `WITH` before `INSERT`, it works.
- **Cause:** By reading, `parseWriteTarget` takes `WITH` for an alias without `AS`, which SQLite's `INSERT` does not have.
- **Open:** It was found after the release candidate. Expected failure: `TestKnownBugWithAfterTheTargetOfAnInsertIsRefused`.
