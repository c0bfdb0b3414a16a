# translation4-7: a definition that stores `CAST(boolean AS integer)` as text refuses every write (open)

- **Finder:** a model tester (translation).
- **Symptom:** Each write that fires such a trigger or generated column gives 0A000, also after it is created again. Release 0.4.0 stored `'1'`.
- **Cause:** By reading, the audit of [sql-5](bug-sql-5.md) takes the translator's own `CAST(... AS TEXT)` for an untranslated cast of a boolean. No fix was attempted.
- **Test:** `TestKnownTranslationBugs/BooleanCastInTrigger`, expected to fail.
