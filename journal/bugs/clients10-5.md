# clients10-5: `.copy` changed values in an untyped column of another type

Status: closed

- **Finder:** a model tester (clients). Release 0.4.0 has the bug.
- **Symptom:** the texts `00501` and `12345678901234567890` became 501 and 1.2345678901234567e19 in `INTEGER` and `NUMERIC` columns.
- **Cause:** the fix of sql-4 checked only the conversions of typed tables, not SQLite's affinity.
- **Fix:** for each column whose declared type differs from that in the file, the shell stores every value in a local column of that type, and fails if it reads back differently. As for a typed table, the text `501` and the integer 501 count as the same value.
- **Test:** `TestCopyRefusesValuesThatAnAffinityWouldChange`.
- **Cost:** one more query, and one local statement for each value of such a column.
