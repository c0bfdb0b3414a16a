# console-2 (mostly open)

- Finder: a model tester (console).
- Fixed with console-1: a failed read no longer says that a write may have committed.
- Open, without an attempt or a test, for lack of time: a deferred violation is blamed on the last statement; ended jobs vanish at a leader change; NULL and `'NULL'` differ only in shade; "no answer from" names a live node without a quorum; a wiped node's banner speaks of damage.
