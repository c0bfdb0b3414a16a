# translation4-6: a parameter beside both a date and a timestamp gives 42P08 (open)

- **Finder:** a model tester (translation).
- **Symptom:** `SET billed_on = $1 WHERE created_at <= $1` is refused. PostgreSQL and release 0.4.0 agree on its result.
- **Cause:** By reading, the fix of [clients2-3](bug-clients2-3.md) reports the conflict although the inferred timestamp serves both uses. No fix was attempted; that one stays, because its bug stored wrong amounts.
- **Test:** `TestKnownTranslationBugs/ParameterBesideDateAndTimestamp`, expected to fail.
