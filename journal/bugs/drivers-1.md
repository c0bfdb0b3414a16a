# drivers-1

Status: closed

- Finder: a model tester (drivers).
- Symptom: a tab in text pasted into the interactive shell was lost or completed a word, which changed the stored value.
- Cause: the line editor takes every tab for the completion key.
- Fix: a tab that further input follows within 20 ms, or that is inside a string, passes the editor as the noncharacter U+FDD0 and is restored afterwards.
- Test: `TestOnlyATabWithoutFurtherInputCompletes`, `TestTabInAStringIsText`.
- Cost: the editor shows such a tab as a replacement glyph, and U+FDD0 itself is read as a tab.
