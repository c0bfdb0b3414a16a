# read-committed-6: a very large transaction gets 40001 at a leader change

Status: open

- **Finder:** a model, while adding large transactions.
- **Symptom:** A transaction of over 96 MiB, or with one statement that changes over 16 MiB of rows, is rolled back with 40001 if the leader changes before its commit. PostgreSQL loses every open transaction at a failover.
- **Cause:** The client's node keeps the log in memory, and sends it to the next leader in one request.
- **Possible fix:** Keep that copy in a temporary file too, and stream it. Every large write through a follower would then cross the network and reach a disk once more.
- **Test:** `TestKnownBugLargeTransactionCannotResumeUnderAnotherLeader` (internal/sql/sqltest) is an expected failure.
