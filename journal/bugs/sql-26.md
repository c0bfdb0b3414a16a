# sql-26

Status: closed

- Finder: a model tester (sql).
- Symptom: A dump with 0.1 in a `NUMERIC` column without a scale was refused by psql, and one with the `JSONB` document `1.5` also by `quorate sql`.
- Cause: Both are stored as reals, which a dump writes with 19 digits. They were read as exact numerics.
- Fix: In a dumped row, such a number stands for its shortest text.
- Test: `TestDumpThatRunsAsStatementsGivesTheSameDump`.
- Costs and limits: None known. Three other leads needed no change. `json_group_array(DISTINCT net * 2)` already yields numbers. SQLite's `json_object` prints 0.000986 with 17 digits of the same double; 3 of 1.2 million tried values had such text. `.import` converts an offset to UTC, as the manual says.
