# checks-2: a transport test failed now and then

Status: closed

- **Finder:** a model tester (checks).
- **Symptom:** `TestLargestEntryArrivesAndIsNotOverwritten` once waited 30 s for its message, under the race detector.
- **Cause:** the test was wrong. The kernel ends a connection whose receiver stalls for 3 s, and the outbox then drops its batch by design. Raft resends; the test does not. A model tester (runtime) got the same failure by pausing the test. That the original run had such a stall is an inference.
- **Fix:** the stall timeout is a field of `Transport`, and this test sets it to its own timeout. Its assertions and the production value are unchanged.
- **Lost strictness:** the test then no longer noticed a receiver that itself stalls for 3 s. `TestReceiverOfTheLargestEntryNeitherWaitsNorCopiesRepeatedly` now fails at any wait in simulated time and at repeated copying, and `TestKernelEndsOnlyAMessageConnectionAfterThreeSeconds` reads the timeout from the socket. Neither sees a stall that only computes.
- **Cost:** none.
