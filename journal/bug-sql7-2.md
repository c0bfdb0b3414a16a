# sql7-2: a reused parameter lost the single precision of its first use

- **Finder:** a model tester (SQL).
- **Symptom:** `UPDATE t SET n = $1 WHERE r = $1` with 0.1 and a `FLOAT4` column `r` matched no row. `d IN ($1, z)`, with a date and a timestamptz, selected other rows than PostgreSQL.
- **Cause:** The inference kept only a parameter's kind. An `IN` list gave its literals and parameters the type of its columns, which PostgreSQL compares separately.
- **Fix:** The first use also determines the precision, including the inserted row of an upsert. Dates in a list take their type from the left operand and the other constants.
- **Elsewhere:** `$1 BETWEEN d AND at` was refused, and now has the type of its lower bound. A `UNION ALL` of numeric, float4 and float8 parts now rounds to float4 first.
- **Tests:** `TestReusedParameterHasThePrecisionOfItsFirstUse`, `TestColumnInAListDoesNotDetermineTheTypeOfADate`, `TestValuesFollowPostgreSQLOrAreRefused`.
- **Cost:** As in PostgreSQL, the other uses of such a parameter see the rounded value.
- **Open:** A parameter with trailing spaces that is compared with both `CHAR(n)` and `TEXT` has each column's rule, where PostgreSQL applies that of the first. Treating later uses as text fixed the expected failure `TestKnownBugReusedParameterHasNoPaddedType`, but `$1::varchar IS NULL OR c = $1` and `SET c = $1 WHERE c = $1` then missed their row, so it was dropped.
- **Also open:** Two literals with trailing spaces before a `CHAR(n)` part of a `UNION` lose them, as in 0.4.0. PostgreSQL has made them text by then. Not attempted; expected failure `TestKnownTranslationBugs/LiteralsBeforePaddedPart`.
