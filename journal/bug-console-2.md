# console-2 (partly open)

- Finder: a model tester (console).
- Fixed with console-1: a failed read no longer says that a write may have committed.
- Fixed: a deferred violation was blamed on the last statement. With `split`, its message now starts with `COMMIT failed` (see clients-20). Text that looks like NULL or a blob is shown in quotes. The statement panels give the error of a missing member instead of "no answer". None was checked in a browser.
- Open, without an attempt or a test, for lack of time: ended jobs vanish at a leader change; a wiped node's banner speaks of damage.
