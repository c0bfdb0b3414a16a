# sql7-2: a reused parameter lost the single precision of its first use

Status: partly open

- **Finder:** a model tester (SQL).
- **Symptom:** `UPDATE t SET n = $1 WHERE r = $1` with 0.1 and a `FLOAT4` column `r` matched no row. `d IN ($1, z)`, with a date and a timestamptz, selected other rows than PostgreSQL.
- **Cause:** The inference kept only a parameter's kind. An `IN` list gave its literals and parameters the type of its columns, which PostgreSQL compares separately.
- **Fix:** Dates in a list take their type from the left operand and the other constants.
- **Elsewhere:** `$1 BETWEEN d AND at` was refused, and now has the type of its lower bound. A `UNION ALL` of numeric, float4 and float8 parts now rounds to float4 first.
- **Tests:** `TestColumnInAListDoesNotDetermineTheTypeOfADate`, `TestValuesFollowPostgreSQLOrAreRefused`.
- **Undone (sql8-2):** The first use also determined the precision for a while. A model tester (SQL) found that `INSERT ... SELECT $1 ... WHERE r > $1` then stored 32345.70 for 32345.67 in a `NUMERIC`, where PostgreSQL refuses and 0.4.0 is exact. Rounded amounts in existing programs are worse than the missed row.
- **Failed attempt:** Treating every later use of a text parameter as `TEXT` made `$1::varchar IS NULL OR c = $1` and `SET c = $1 WHERE c = $1` miss their row.
- **Second fix:** If the first use is `FLOAT4`, each later use next to a `FLOAT4` has single precision. If the first use is a comparison with `CHAR(n)` or `TEXT`, it decides about trailing spaces in comparisons with the other. Literals that PostgreSQL has made text before a `CHAR(n)` part of a `UNION` keep their spaces. Of 1,430 enumerated statements, 181 more now equal PostgreSQL 15, and none that did in 0.4.0 differs.
- **Tests:** `TestParameterThatIsReusedBesideAFloat4`, `TestFirstComparisonDeterminesThePaddingOfAParameter`, `TestLiteralsBeforeAPaddedPartKeepTheirSpaces`.
- **Cost:** Such a statement is translated three times instead of twice before it is cached.
- **Open:** 106 of those statements still differ. Mostly, PostgreSQL passes the rounded or trimmed value to a `NUMERIC`, `FLOAT8` or text column, and Quorate the value that was sent. `VARCHAR`, `LIKE` and `coalesce` also keep their own rule for spaces. A refusal would stop `SET n = $1 WHERE r < $1`, which stores 19.99 correctly in 0.4.0. Expected failure: `TestKnownBugReusedParameterKeepsItsValueForOtherTypes`.
- **Failed attempt (refusal):** Refusing to assign such a parameter to a column other than `FLOAT4` stopped `UPDATE t SET n = $1 WHERE r = $1` with 0.1, which stores 0.10 correctly (`TestParameterThatIsReusedBesideAFloat4`). Only the value decides whether the results differ.
