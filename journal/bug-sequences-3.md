# sequences-3: some dumped views fail over the PostgreSQL protocol (open)

- **Finder:** a model developer, who created 2,318 generated views again from their stored text.
- **Symptom:** 53 failed to load or to run, such as those with `right()` or a floating-point constant. None gave other rows.
- **Cause:** The stored text is in SQLite's dialect, and is translated a second time.
- **Not attempted:** Storing it unchanged would silently give SQLite's meaning to any part that a user has edited. `quorate restore` is the documented way to load a dump.
- **Test:** `TestKnownTranslationBugs/DumpedViewIsTranslatedAgain`, expected to fail.
- **Also (sql8-3):** A model tester (SQL) found silent changes after such a load, as in 0.4.0: `coalesce(total, 0) * 2` over a view gives 10 for 10.00, and `abs` of a `FLOAT4` gives 0.10000000149.
