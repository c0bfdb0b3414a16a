# translation4-5: a trigger that fills `CHAR(n)` from a longer `VARCHAR` refuses every write (open)

- **Finder:** a model tester (translation).
- **Symptom:** Each write gives 0A000, with a hint to create the trigger again, which does not help. Release 0.4.0 does the same.
- **Cause:** By reading, `inspectLimit` does not recognize the translator's own conversion for a padded column. No fix was attempted.
- **Test:** `TestKnownTranslationBugs/PaddedColumnInTrigger`, expected to fail.
