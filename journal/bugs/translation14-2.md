# translation14-2: an alias in a join condition named a column of the outer query

Status: partly open

- **Finder:** `TestGeneratedScopesKeepSQLiteMeaning`, seed 230526.
- **Symptom:** On a typed table without a marker, `SELECT b FROM p WHERE 2 IN (SELECT y.c AS b FROM r JOIN r y ON r.c = b)` of a libSQL or HTTP client returned other rows than in SQLite. Without an outer `b`, it failed with "no such column".
- **Cause:** SQLite shows the aliases of result columns to `ON`. The translation added them to the scope after `FROM`.
- **Fix:** Where SQLite's rules apply, the outermost join conditions see the aliases.
- **Test:** `TestJoinConditionResolvesResultColumnsAsSQLiteDoes`.
- **Cost:** None.
- **Open:** The arguments of a table function still see no alias. They are translated before the later tables of `FROM` are known, so an alias would hide a column of those: `SELECT s.value AS c FROM generate_series(1, c) s, r` works today. No code was tried. Expected failure: `TestKnownBugTableFunctionArgumentIgnoresResultColumns`.
