# final9-2: a definition with `text || boolean::integer` refused every insert

Status: closed

- **Finder:** a model tester (final check).
- **Symptom:** a trigger, generated column or check that computed the right value in 0.4.0 gave 0A000 after the upgrade. So did a new one with `coalesce` around the cast.
- **Cause:** the cast is stored as the bare column. `inspectCast` exempted a boolean in a translated definition, and `inspectText` did not.
- **Fix:** the exemption is in `inspectText`, which serves casts, `||`, `concat` and `format`.
- **Test:** `TestGeneratedColumnConcatenatesACastBoolean`.
- **Cost:** none. A definition that shows no sign of a translation, on a table from before 0.4.0, is still refused, because it may mean `true`.
