# sql-1

- Finder: a model tester (sql).
- Symptom: A trigger or view kept the old definition of a replaced view.
- Cause: Its stored translation recorded no dependency.
- Fix: A new definition records a digest of each view that it reads, and gives 0A000 after that changes. Check what triggers stored after a view was replaced.
- Test: `TestTranslationKeepsValuesOrRefuses/ReplacedViewInTrigger`, `ReplacedInnerView`.
- Costs and limits: Still open, with no code attempted: facts about tables (types, `NOT NULL`, `*`), and definitions of 0.4.0. A digest of a whole table would stop writes after unrelated changes. Expected failure: `TestKnownTranslationBugs/RebuiltTriggerTarget`
