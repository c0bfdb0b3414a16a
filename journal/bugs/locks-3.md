# locks-3: the Go client returned to a leader that had just failed

Status: closed

- **Finder:** a model developer, in a test run.
- **Symptom:** `TestClientFollowsTheLeaderWhileItAnswers` failed in 14 of 600 runs: the failed leader received one more request.
- **Cause:** The background discovery forgot every endpoint that was not a listed voter, and with it that the named leader was suspect.
- **Fix:** The router keeps the endpoint of the last leader hint.
- **Test:** `TestDiscoveryDoesNotForgetThatTheNamedLeaderHasFailed` (client).
- **Cost:** None.
