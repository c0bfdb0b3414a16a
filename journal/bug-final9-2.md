# final9-2: a definition with `text || boolean::integer` refuses every insert (open)

- **Finder:** a model tester (final check).
- **Symptom:** a trigger, generated column or check that computed the right value in 0.4.0 gives 0A000 after the upgrade. So does a new one with `coalesce` around the cast.
- **Cause:** the cast is stored as the bare column. `inspectCast` exempts a boolean in a translated definition, and `inspectText` does not.
- **Likely fix:** the same exemption there. Not attempted.
- **Test:** `TestGeneratedColumnConcatenatesACastBoolean`, an expected failure.
