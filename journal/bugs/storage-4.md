# storage-4: a flipped bit in a temporary file was committed everywhere

Status: closed

- **Finder:** a model tester (storage).
- **Symptom:** A long `UPDATE` changed a column that it did not assign, on all replicas.
- **Cause:** Temporary files had no checksums, and the hash of the log entry was computed from the damaged page.
- **Fix:** `sqlite.TemporaryFile` keeps a CRC-32C in memory for each 4 KiB on disk. That covers private pages, rollback journals, sorts and the input of a restore. A mismatch fails the request. A partial write verifies its block first, so it cannot make damage valid.
- **Test:** `TestTemporaryFileDetectsChangedByte`, `TestTemporaryFileMatchesByteSlice`.
- **Cost:** 1 MiB of memory for each GiB of temporary files, outside the request budget, and a checksum for each block read or written. The time was not measured.
