# query-4

Status: open

- Finder: a model-written review of the known defects.
- Symptom: The typing of a table without a marker is a guess.
- Cause: 0.3.0 stored the same text for such a table through every protocol.
- Fix: None; the difference stays. Its origin cannot be recovered. Typing all of them would round or refuse the values of SQLite applications, and typing none would restore wrong sums. No schema change alters the guess any more (sql-20), and a marker ends it.
- Test: expected failure `TestKnownTranslationBugs/UnmarkedTableWithCommonTypes`.
- New tables: They get a marker whenever the guess could apply, so only tables of earlier releases and restored files are affected.
