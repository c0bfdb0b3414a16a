# guards-3

Status: closed

- Finder: a model tester (guards).
- Symptom: A large `JSONB` value took 50 times its size in memory.
- Cause: Each operation decoded a tree.
- Fix: Conversion and the operators scan the text instead.
- Test: `TestJSONBConversionAllocatesNoTree`.
- Costs and limits: The copies of the text, 32 bytes for each member of an open object, and window frames of float sums are still outside the memory budget. A document whose key sorting copies over 4 GiB is refused.
