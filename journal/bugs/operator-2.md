# operator-2: a batched statement ran without types below cluster version 3

Status: closed

- **Finder:** a model tester (operator).
- **Symptom:** During an upgrade from 0.3.0, a batched statement on a typed table through HTTP or `quorate sql` had SQLite's meaning, although the leader enforced types for other statements.
- **Cause:** The leader removed `EnforcesTypes` from the job's record, so that a 0.3.0 leader could resume it.
- **Fix:** Below cluster version 3, a batched statement that needs a translation is refused with a hint.
- **Test:** `TestBatchedStatementForRelease030RefusesTypedTable` (internal/sql/sqltest).
- **Cost:** Such a statement must wait for the end of the upgrade.
- **Notes:** Storing the translation instead would give a 0.3.0 leader functions that it lacks.
