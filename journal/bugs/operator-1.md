# operator-1

Status: closed

- Finder: a model tester (operator).
- Symptom: `.copy ... WHERE` restored fewer rows than the same condition had deleted.
- Cause: Plain SQLite evaluates the condition, without types.
- Fix: For a typed table, `.copy` refuses a condition other than comparisons of columns with literals in their stored form.
- Test: `TestCopyRefusesTypeDependentCondition`.
- Cost: harmless functions, subqueries and `LIKE` patterns are refused too.
