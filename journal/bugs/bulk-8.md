# bulk-8: a write that a full disk refused could damage the database

Status: closed

- **Finder:** a model's check of the promises, with full disks on all nodes. No release has the bug.
- **Symptom:** the integrity check reported unused pages and then a freelist with a cycle, and writes failed with XX001 on every node.
- **Cause:** when the writer had a rollback journal and the disk budget refused a commit's first page, it also refused SQLite's playback. SQLite then keeps the journal, and plays it back
  at the start of the next transaction. A step of a job in between, such as one that frees pages or publishes a long write, was undone on the journal's pages, among them the header with the freelist.
  Release 0.5.0 closed the session after every interruption, which included this case; b12f9db9 kept it, to spare the load of a large schema.
- **Fix:** the writer closes a session whose journal is not empty after a rollback. The sessions of transactions already close after any attempt to write a page, and a job's session ends with its attempt.
- **Wrong guesses:** that a merge or a cleanup mishandled a refusal of its own. A test that switched the budget at random beside long writes failed within 3 s, also without any schema change, and passed once no session was reused.
- **Test:** `TestWriteThatAFullDiskRefusesDoesNotUndoALaterStepOfAJob` (internal/sql/sqltest).
