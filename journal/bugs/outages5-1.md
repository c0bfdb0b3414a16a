# outages5-1: a quoted name and millions of `(` exceed the memory limit

Status: open

- **Finder:** a model tester (outages), against the fix of [guards-3](guards-3.md).
- **Symptom:** One such query of 90 MB from a `read` user took a node with `--memory-mib 1024` beyond 2 GiB, and ignored its timeout for over 40 s.
- **Cause:** `requoteScript` scanned the whole text before SQLite could refuse it. Its stacks, and that of the check of `CAST`, grew with each open parenthesis, outside the request budget.
- **Fix:** The scanner, which every pass uses, returns the rest of the text as one token after 4,096 open parentheses. SQLite refuses 2,500, and our parser 1,000. The reproducer now gets its error in 2.1 s, with a peak of 575 MiB.
- **Elsewhere:** Each level of nested `greatest` or `least` doubles the translation. It now ends at 16 MiB with 54001 and a hint. libSQL and HTTP report an exceeded limit of a translation in place of SQLite's error for the untranslated text.
- **Tests:** `TestRequotingAllocatesInProportionToItsText`, `TestScannerEndsAtExcessiveNesting`, `TestDeepNestingIsRefusedWithItsCause`.
- **Second cause:** 90 MB of `()` had no answer after 40 s. A profile showed more than a dozen linear passes. Two thirds of the time followed SQLite's refusal, in the search for a locking clause and for a translation in two dialects. Those now end once the statement exceeds the parser's 4 million tokens (`TestRefusedStatementBeyondTheTokenLimitIsNotTranslated`, `TestTokenLimitAppliesToTheFirstStatement`).
- **Memory:** The estimate counted no parenthesis, so 4 MB of `((((1))))` took a node with 384 MiB to 608 MiB; now 79 MiB. `ALTER TABLE` and a `CREATE` with a double quote built a tree without a reservation (`TestDefinitionIsParsedOnlyWithinRequestMemory`). The trees of stored definitions, and those that a schema job builds, still have none.
- **Timeout:** No timeout interrupted the four passes of `syntax.Analyze`, which precede SQLite. They cannot end at the token limit, because a valid `INSERT` can exceed it. The scanner now checks for a cancellation every 64 KiB, for HTTP's `timeout` and `db_timeout` and for libSQL's statements. The PostgreSQL protocol checks its token limit after one pass. On a loaded machine, the 90 MB with a timeout of 1 s end after 2 s instead of about 60 s, and over the PostgreSQL protocol after 8 s instead of 50 s (`TestTimeoutInterruptsTheAnalysis`, `TestCanceledAnalysisStopsEachPass`).
- **Open:** No timeout interrupts the splitting of a script (a PostgreSQL query, libSQL's `sequence`, HTTP's `split`), or a leader's analysis of a forwarded statement. Each takes linear time. Expected failure: `TestKnownBugAnalysisScansAllOfAnInvalidStatement`.
