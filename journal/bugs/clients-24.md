# clients-24

Status: closed

- Finder: a model tester (clients), as a lead.
- Symptom: `database/sql` did not scan `TIMESTAMP(3)` or `TIMESTAMPTZ` as `time.Time`.
- Cause: the driver compared the whole declared type with three names.
- Fix: it ignores a precision and a time zone in the type, and reads the offset `+00`.
- Test: `TestTimestampsOfEveryDeclarationScanAsTimes`.
- Cost: such a column scanned into a string now has the form of RFC 3339, like a `TIMESTAMP`.
