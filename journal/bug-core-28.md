# core-28: a power loss during a disk stall can lose audit records (open)

- **Finder:** a model-written review.
- **Symptom:** A login proceeds after 100 ms without its sync, and an operation after 2 s.
- **Cause:** The wait is bounded on purpose.
- **Why it stays:** Without the bound, a node with a stuck disk refuses every login, also that of the operator who would remove it. `TestFaultyFileBlocksNoOperationAndLosesNoRecord` requires the opposite. No fix was attempted.
- **Test:** `TestLoginIsDurableDespiteASlowSync`, expected to fail.
