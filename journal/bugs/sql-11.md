# sql-11

Status: closed

- Finder: a model tester (sql).
- Symptom: `sum(quantity * $1) / 100` divided as integers with an `int8` parameter.
- Cause: The declared width was dropped.
- Fix: It is kept.
- Test: `TestDeclaredParameterKeepsIntegerWidth`.
- Costs and limits: The width of `ntile` is unchanged.
