# sequences-3: some dumped views failed or changed over the PostgreSQL protocol

Status: partly open

- **Finder:** a model developer, who created 2,318 generated views again from their stored text; a model tester (SQL) found the silent cases (sql8-3).
- **Symptom:** 53 failed to load or to run, such as those with `right()` or a floating-point constant. `coalesce(total, 0) * 2` over a view gave 10 for 10.00, and `abs` of a `FLOAT4` gave 0.10000000149.
- **Cause:** The stored text is in SQLite's dialect, and was translated a second time. Storing it unchanged would give SQLite's meaning to any part that a user has edited.
- **Fix:** A dump writes a checksum before the name of a translated view or trigger. If the checksum matches, and the columns and views that it uses are as recorded, the text is stored unchanged. Otherwise it is translated, as before.
- **Tests:** `TestDumpedDefinitionsAreNotTranslatedAgain`, `TestEditedDumpIsTranslated`.
- **Cost:** A script that searches a dump for `CREATE VIEW name` must allow for the comment.
- **Open:** These are still translated again: an earlier or edited dump, text from `sqlite_schema`, a definition of 0.4.0 without a record of its dependencies, and the expressions of tables and indexes. A table with `CHECK (at + interval '1 day' > due)` then fails to load. Such a view keeps the column types in its comment. Expected failures: `TestKnownTranslationBugs/DumpedViewIsTranslatedAgain` and the end of `TestEditedDumpIsTranslated`.
- **Failed attempt:** Refusing a translated view without a valid checksum also refused views that load correctly, from an earlier dump (`TestDefinitionsAndParametersStayUsable/DumpedViewWithSum`) and an edited one (`TestEditedDumpIsTranslated`). No dump of 0.4.0 with a translated view would have loaded through psql.
