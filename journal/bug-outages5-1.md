# outages5-1: a quoted name and millions of `(` exceed the memory limit (open)

- **Finder:** a model tester (outages), against the fix of [guards-3](bug-guards-3.md).
- **Symptom:** One such query of 90 MB from a `read` user took a node with `--memory-mib 1024` beyond 2 GiB, and ignored its timeout for over 40 s.
- **Cause:** By reading, `requoteScript` scans the whole text before SQLite can refuse it. Its stacks grow with each open parenthesis, outside the request budget.
- **Not attempted:** The scans should stop at a depth that SQLite refuses anyway.
- **Test:** `TestRequotingAllocatesInProportionToItsText`, expected to fail.
