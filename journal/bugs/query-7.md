# query-7

Status: open

- Finder: a model-written review of the known defects.
- Symptom: `LIKE` and the order of NULL keep SQLite's meaning in stored definitions and on unmarked tables.
- Cause: They were written for, or stored with, that meaning.
- Fix: None; the difference stays. Another meaning would change which rows existing checks, partial indexes and triggers cover, so stored rows could violate their constraints. The listed SQLite functions are promised to ORMs.
- Considered: Computing both meanings and failing where they differ would stop each search view that relies on the case-insensitive `LIKE`, which the documentation of 0.4.0 promises. The stored text does not show which meaning its author intended.
- Test: expected failure `TestKnownTranslationBugs/LikeInOldView`.
