# sql-22

Status: closed

- Finder: a model tester (sql).
- Symptom: `SET a = "misspelled" > 1` compared a string.
- Cause: Only arithmetic and `||` counted as continuing the operand.
- Fix: Every operator above `AND` does.
- Test: `TestDoubleQuotedLeftOperandIsAName`.
