# archive11-2: `recover` does not warn that the node will delete the copy of the log

Status: closed

- **Finder:** a model tester (archive).
- **Symptom:** the copy ended within the disk reserve. The node deleted it at its start, and the archive had a gap without a warning.
- **Cause:** the fix of [recover8-3](recover8-3.md) copies into the reserve, and only a failed copy caused a warning.
- **Fix:** the command tells the operator to free space before the start, unless 16 MiB remain above the default reserve.
- **Test:** `TestRecoveryCopiesTheLogWithinTheReserve`.
- **Cost:** a node with a smaller reserve or without an archive gets a needless warning.
- **Limit:** the command does not know a larger `--disk-reserve-mib`.
