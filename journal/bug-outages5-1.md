# outages5-1: a quoted name and millions of `(` exceed the memory limit

- **Finder:** a model tester (outages), against the fix of [guards-3](bug-guards-3.md).
- **Symptom:** One such query of 90 MB from a `read` user took a node with `--memory-mib 1024` beyond 2 GiB, and ignored its timeout for over 40 s.
- **Cause:** `requoteScript` scanned the whole text before SQLite could refuse it. Its stacks, and that of the check of `CAST`, grew with each open parenthesis, outside the request budget.
- **Fix:** The scanner, which every pass uses, returns the rest of the text as one token after 4,096 open parentheses. SQLite refuses 2,500, and our parser 1,000. The reproducer now gets its error in 2.1 s, with a peak of 575 MiB.
- **Elsewhere:** Each level of nested `greatest` or `least` doubles the translation. It now ends at 16 MiB with 54001 and a hint. libSQL and HTTP report an exceeded limit of a translation in place of SQLite's error for the untranslated text.
- **Tests:** `TestRequotingAllocatesInProportionToItsText`, `TestScannerEndsAtExcessiveNesting`, `TestDeepNestingIsRefusedWithItsCause`.
- **Open:** The passes are linear, but no timeout interrupts them. 90 MB of `()` stayed within 500 MiB, and had no answer after 40 s on a loaded machine. A limit on tokens would refuse large valid `INSERT` statements; passing a context to every pass was not attempted.
