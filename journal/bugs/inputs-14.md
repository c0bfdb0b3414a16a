# inputs-14

Status: closed

- Finder: a model tester (inputs).
- Symptom: A later floating-point part removed a row from an earlier `EXCEPT`.
- Cause: All parts were converted first.
- Fix: The earlier parts become a subquery. Before `INTERSECT` or in a recursive query, the query is refused with a hint.
- Test: `TestTranslationKeepsValuesOrRefuses/LateFloatInCompound`.
- Costs and limits: That refusal covers small numbers too.
