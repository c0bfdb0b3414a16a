# jobs12-2: a trigger that stored a view's rounded value blocked PostgreSQL writes

Status: closed

- **Finder:** a model tester (jobs). 0.4.0 has the same refusal.
- **Symptom:** After the first step of the documented rebuild of an untyped table, run with `quorate sql`, each `INSERT` and `UPDATE` over the PostgreSQL protocol got 0A000, `stores a fraction in column "cents" without rounding it`. No data was lost.
- **Cause:** `inspectAssignment` recognized `round` only in the text of the assigned expression. The example rounded in a view.
- **Fix:** A column of an untranslated view or a subquery records that all its values are rounded to integers, and the audit accepts it. The example also casts the result to `INTEGER`.
- **Tests:** `TestTriggerMayStoreAValueThatAViewHasRounded`, `TestTriggerMayStoreOnlyIntegralColumnsOfAView`, `TestValueThatIsWrittenToARoundedViewColumnIsNotIntegral`.
- **Cost:** None. A view's `round(x, 2)` of a float is still refused for a `NUMERIC(p, 2)`, with the hint to create the trigger again.
