# locks-4: peer tasks could starve forwarded calls

Status: closed

- **Finder:** a model developer, in a test run.
- **Symptom:** Under the race detector on an overloaded machine, tests of internal/node got "this node cannot reach the leader" and stream timeouts while the leader was stable.
- **Cause:** The processors were overloaded, and the scheduler ran no client task while a peer task was ready. Raft's messages went on, but reports and the heartbeats of forwarding streams, which are client tasks, did not.
- **Fix:** A worker takes a client task after 8 consecutive peer tasks.
- **Test:** `TestClientTaskRunsWhilePeerTasksAreAlwaysReady` (internal/platform/scheduler).
- **Cost:** In a backlog of peer tasks, each ninth task may be a client's. The effect on speed was not measured.
- **Limit:** With 24 test clusters on two shared cores, reports still time out and the tests still fail. With 4 they passed, also before the change.
