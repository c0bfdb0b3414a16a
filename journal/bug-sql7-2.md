# sql7-2: a reused parameter lost the single precision of its first use (partly open)

- **Finder:** a model tester (SQL).
- **Symptom:** `UPDATE t SET n = $1 WHERE r = $1` with 0.1 and a `FLOAT4` column `r` matched no row. `d IN ($1, z)`, with a date and a timestamptz, selected other rows than PostgreSQL.
- **Cause:** The inference kept only a parameter's kind. An `IN` list gave its literals and parameters the type of its columns, which PostgreSQL compares separately.
- **Fix:** Dates in a list take their type from the left operand and the other constants.
- **Elsewhere:** `$1 BETWEEN d AND at` was refused, and now has the type of its lower bound. A `UNION ALL` of numeric, float4 and float8 parts now rounds to float4 first.
- **Tests:** `TestColumnInAListDoesNotDetermineTheTypeOfADate`, `TestValuesFollowPostgreSQLOrAreRefused`.
- **Undone (sql8-2):** The first use also determined the precision for a while. A model tester (SQL) found that `INSERT ... SELECT $1 ... WHERE r > $1` then stored 32345.70 for 32345.67 in a `NUMERIC`, where PostgreSQL refuses and 0.4.0 is exact. Rounded amounts in existing programs are worse than the missed row. Refusing such a reuse with 42P08 was not tried. `TestParameterThatIsReusedBesideAFloat4` checks the amount, and ends in an expected failure.
- **Open:** A parameter with trailing spaces that is compared with both `CHAR(n)` and `TEXT` has each column's rule, where PostgreSQL applies that of the first. Treating later uses as text fixed the expected failure `TestKnownBugReusedParameterHasNoPaddedType`, but `$1::varchar IS NULL OR c = $1` and `SET c = $1 WHERE c = $1` then missed their row, so it was dropped.
- **Also open:** Two literals with trailing spaces before a `CHAR(n)` part of a `UNION` lose them, as in 0.4.0. PostgreSQL has made them text by then. Not attempted; expected failure `TestKnownTranslationBugs/LiteralsBeforePaddedPart`.
