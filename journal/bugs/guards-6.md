# guards-6: a transaction committed after its user had lost the role

Status: closed

- **Finder:** a model tester (guards).
- **Symptom:** `COMMIT` stored rows and schema changes of a user who by then could only read. A new user of the same name could commit a deleted user's libSQL transaction.
- **Cause:** Only statements checked the role, and a stream was bound to a user's name alone.
- **Fix:** A transaction records the role that its statements needed, and its commit checks that for all protocols. A stream is also bound to the digest of its user's verifier.
- **Test:** `TestCommitNeedsTheRoleOfEveryStatement`, `TestRecreatedUserCannotContinueAStream`.
- **Cost:** A changed password also ends that user's open libSQL transactions.
