# read-committed-4: an upsert that had waited caused a needless deadlock

Status: closed

- **Finder:** the fault harness, in two of four runs, after 64 and 132 replacements.
- **Symptom:** 40P01 although all transactions locked their rows in ascending order. Eight clients that inserted and locked the same new keys got it in 36 of 22,101 transactions, and after the fix in 0 of 21,865.
- **Cause:** An insert waited for the lock of a unique value. Its next attempt found the row, and updated or skipped it, but kept that lock. The row's holder needed it for `FOR UPDATE`.
- **Fix:** Each attempt of a write releases the values that an earlier one has locked and that it does not need.
- **Test:** `TestInsertThatHasWaitedReleasesTheValueThatItDoesNotInsert`.
