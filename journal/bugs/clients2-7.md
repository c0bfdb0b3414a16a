# clients2-7

Status: closed

- Finder: a model tester (clients).
- Symptom: A compound query still lost or gained a row before a floating-point part.
- Cause: The check read only the first row of `VALUES`, and ignored the step from `float4` to `float8`.
- Fix: The earlier parts become a subquery. Before `INTERSECT` or in a recursive query, the query is refused with a hint.
- Test: `TestDefinitionsAndValuesSurviveChanges/LateFloatInValues`.
