# console-1

Status: closed

- Finder: a model tester (console).
- Symptom: The console duplicated a row when an unknown write was run again.
- Cause: It kept one key, cleared it at any write keyword, and compared the text exactly.
- Fix: The console keeps the key of each unknown write across other statements and changes of spacing, case or comments.
- Test: `checkWriteRunsOnce`.
