# inputs-14

- Finder: a model tester (inputs).
- Symptom: A later floating-point part removed a row from an earlier `EXCEPT`.
- Cause: All parts were converted first.
- Fix: The query is refused with a hint.
- Test: `TestTranslationKeepsValuesOrRefuses/LateFloatInCompound`.
- Costs and limits: It is refused for small numbers too.
- Reproducer: obsolete, because it does not expect the refusal and stops at it.
