# translation4-5: a trigger that fills `CHAR(n)` from a longer `VARCHAR` refused every write

Status: closed

- **Finder:** a model tester (translation).
- **Symptom:** Each write gave 0A000, with a hint to create the trigger again, which did not help. Release 0.4.0 does the same.
- **Cause:** The audit took the translator's own `rtrim(pg_store(...))` for text of unchecked length.
- **Fix:** The audit skips that `rtrim`. A first attempt matched the text of the assigned value; generated triggers showed that it missed `INSERT ... SELECT`.
- **Test:** `TestDefinitionsAndParametersStayUsable/PaddedColumnInTrigger`.
