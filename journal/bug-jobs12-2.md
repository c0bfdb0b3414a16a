# jobs12-2: a trigger that stores a view's rounded value blocks PostgreSQL writes (open)

- **Finder:** a model tester (jobs). 0.4.0 has the same refusal.
- **Symptom:** After the first step of the documented rebuild of an untyped table, run with `quorate sql`, each `INSERT` and `UPDATE` over the PostgreSQL protocol got 0A000, `stores a fraction in column "cents" without rounding it`. No data was lost.
- **Cause:** `inspectAssignment` recognizes `round` only in the text of the assigned expression. The example rounded in a view.
- **Change:** The example's view casts the result to `INTEGER`, which the audit accepts.
- **Test:** `TestDocumentedRebuildInTheShellAllowsPostgresWrites`, and the expected failure `TestTriggerMayStoreAValueThatAViewHasRounded` (internal/protocol/pgwire).
- **Cost:** None.
- **Open:** The refusal without the cast. A fix must record for each column of a view whether it is rounded, and was not attempted for lack of time.
