# sql-2

Status: closed

- Finder: a model tester (sql).
- Symptom: pgx and asyncpg truncated the factor in `$1 * INTERVAL '1 hour'`.
- Cause: It was described as `bigint`.
- Fix: It is `float8`, and a fraction is refused. Check times that were computed from fractional factors.
- Test: `TestTranslationKeepsValuesOrRefuses/IntervalFactor`.
- Costs and limits: `RANGE $1 PRECEDING` is still described as `bigint`.
