# postgres-2: the compilation of very many constants outlasts the timeout

Status: open

- **Finder:** the [tests of wide statements](../decisions/postgres-regression.md#the-guard).
- **Symptom:** a condition of 30,000 terms, each with its own constant, compiles for 5 s, whatever `statement_timeout` is. Lists in `IN`, `ARRAY` and `VALUES` are not affected. Likewise, 218 nested `EXISTS` take 2 s in our own analysis.
- **Cause:** SQLite compares each constant with all earlier ones to evaluate it only once. A profile shows 79% of the time in `sqlite3ExprCodeRunJustOnce` and `sqlite3ExprCompare`, which do not call the progress handler. The limit of 32,766 constants bounds the time.
- **Workaround:** pass an array.
- **Test:** `TestKnownBugCompilationOfManyConstantsIgnoresTheTimeout` (internal/postgres/lower) is an expected failure.
