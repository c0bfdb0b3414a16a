# query-7

- Finder: a model-written review of the known defects.
- Symptom: `LIKE` and the order of NULL keep SQLite's meaning in stored definitions and on unmarked tables.
- Cause: They were written for, or stored with, that meaning.
- Fix: None; the difference stays. Another meaning would change which rows existing checks, partial indexes and triggers cover, so stored rows could violate their constraints. The listed SQLite functions are promised to ORMs.
- Test: expected failure `TestKnownTranslationBugs/LikeInOldView`.
