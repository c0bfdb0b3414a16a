# translation4-4: an upgrade step made writes fail

Status: closed

- **Finder:** a model tester (translation).
- **Symptom:** A trigger that copies from an untyped table, created again as the changelog said, refused each value that needs rounding.
- **Cause:** The changelog omitted that part of the fix of [sql-4](sql-4.md).
- **Fix:** The step and the breaking change now ask for a cast.
- **Test:** None; `TestViewsTriggersAndIndexesOfOtherProtocolsFollowTheTypes` covers the refusal and the cast.
