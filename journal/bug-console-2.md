# console-2 (partly open)

- Finder: a model tester (console).
- Fixed with console-1: a failed read no longer says that a write may have committed.
- Fixed: a deferred violation was blamed on the last statement. With `split`, its message now starts with `COMMIT failed` (see clients-20). Text that looks like NULL or a blob is shown in quotes. Neither was checked in a browser.
- Open, without an attempt or a test, for lack of time: ended jobs vanish at a leader change; "no answer from" names a live node without a quorum; a wiped node's banner speaks of damage.
