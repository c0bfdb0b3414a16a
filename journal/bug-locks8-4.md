# locks8-4: an update of a whole queue still starves if its jobs take seconds (open)

- **Finder:** a model tester (locks), against the fix of [jobs7-4](bug-jobs7-4.md).
- **Symptom:** with workers that hold a row for 0.6 to 2 s, the `UPDATE` always gets 55P03 after 11 s. 0.4.0 succeeded by ignoring the locks ([locks-5](bug-locks-5.md)).
- **Cause:** the priority begins at the seventh wait, when the timeout is nearly spent, and delays a new locker for only 1 s.
- **Likely fix:** let the write continue while no single holder exceeds the timeout, and lengthen its priority with each attempt. That delays unrelated lockers longer, and was not attempted.
- **Test:** `TestWriteOutlastsManyShortHolders`, an expected failure.
