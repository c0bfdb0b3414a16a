# sql-23

Status: closed

- Finder: a model tester (sql).
- Symptom: `SELECT c ... UNION ALL SELECT DISTINCT t` with a `CHAR(n)` column `c` merged `'a'` and `'a '`, and so lost a row. So did two large integers next to a float.
- Cause: The values were converted to the common type before `DISTINCT`.
- Fix: Such a part becomes a subquery, whose results are converted.
- Test: `TestValuesFollowPostgreSQLOrAreRefused/DistinctBeforeConversion`.
- Costs and limits: A stored view keeps the error until it is created again.
