# sql-14

Status: closed

- Finder: a model tester (sql).
- Symptom: `SELECT *` over `USING` returned or stored values under other columns.
- Cause: The merged columns came first even in a view with SQLite's order, and computed columns kept SQLite's names.
- Fix: Such views and unmarked tables keep SQLite's order, and names follow their values. Check tables that were filled with `INSERT ... SELECT *` from such a view.
- Test: `TestTranslationKeepsValuesOrRefuses/StarOverUsing`, `TestReorderedStarNamesComputedColumns`.
