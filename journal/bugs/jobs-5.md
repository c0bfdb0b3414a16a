# jobs-5: a migration committed orphaned rows

Status: closed

- **Finder:** a model tester (jobs).
- **Symptom:** A transaction that dropped a referenced table committed new foreign key violations.
- **Cause:** The baseline was counted at the first suspension of foreign keys. It included the transaction's own deferred violations, and a mismatch from its own `DROP INDEX`.
- **Fix:** While a deferred violation is pending, the baseline counts no violation. Mismatches are recorded before the first `DROP INDEX`, and only those are excused.
- **Test:** `TestMigrationCannotCountItsOwnViolationsAsExisting` (internal/sql/sqltest).
- **Cost:** In a restored database with violations, a migration with a pending deferred violation is refused unless it starts with `PRAGMA foreign_keys = OFF`.
- **Notes:** SQLite reports only whether its deferred counter is positive, so it cannot be subtracted.
