# Review of the runtime around the consensus core

Status: review of an earlier release

This is a model-written review, by a model that did not write the code. It covers `replicator`,
`statemachine`, `node`, `server` and the `serve` and `recover` commands as of d43a24d. The simulator
does not reach them, and they had no tests of their own.

Method: read each path against the promises, fix, write tests, and then run the tests of `node`
against that package's old request path. Ten of 21 failed there. "Reproduced" below refers to that
run; the other findings come from reading alone.

## Authentication against an outdated database

Each node authenticates clients from its own database, and the leader trusts what a member forwards.
Any voter could forward, caught up or not, and a new leader proposed before it had replayed its log.
A voter whose database was missing or old therefore accepted revoked passwords. Where no flag forces
authentication, it accepted everyone as an administrator. Reproduced: a voter that knew no user had
`DELETE FROM items` committed in a cluster with users.

| Option | Verdict |
|---|---|
| Forward only while caught up | Rejected. A voter that lags at peak load or during `CREATE INDEX` would refuse all its clients |
| Never repair from a checkpoint older than the applied index | Rejected. With three voters, one dead and one damaged, the third may lack that index. It cannot win the damaged node's vote either, so nothing would move |
| Carry the credential to the leader with each request | Exact, but it changes every adapter and the forwarding protocol. Not built |
| Put a digest of the users in the leader's 250 ms report | Chosen. A lagging voter serves for 2 s after a matching report. A caught-up node pays one atomic load |

A node also refuses while a repair has rewound its database, and a held request is refused if the
users change meanwhile.

Both protocol adapters checked credentials before a delayed HTTP body or Sync arrived, so a client
could pass the check on a wiped node and complete the request after it had caught up. They now check
again. Over HTTP, only a request admitted against outdated users pays for that.

The fault harness found the opposite error: such a node rejected valid clients with 401 or 28P01,
which they do not retry. It now answers 503 or 57P03. `/status` without credentials still gets 401,
so that a browser can ask for the password when the quorum is lost. Afterwards, seed 60 with
`--faults corrupt-database,power-failure,kill --rate 200` passed 24 rounds with 41 flipped bytes. That
is weak evidence, since only 3 of 189 flips had shown the error.

## Other fixes

| Finding | Evidence | Fix |
|---|---|---|
| A leader that removed itself answered "not executed" | Reproduced | Success if the removal committed; any other interrupted change has an unknown outcome |
| A leadership transfer through a follower failed although it worked, because the follower closed its link to the old leader | Reproduced | Idempotent leader calls are resent after an unknown outcome |
| A repeated key whose results were not retained was proposed until the hold timeout | Reproduced: 120 log entries in 6 s | At most 4 attempts |
| An error of the client's result writer became "not executed" and rolled back its transaction | Reproduced | It is returned unchanged |
| `EIO` on a page read started no repair, so a leader failed those reads for ever | Reproduced with an injected error value, not a failing disk | `EIO` on a read counts as damage |
| A stopped node held requests for six election timeouts | Reproduced | It refuses at once |
| Without a quorum, the status showed index 0 for other members | Reproduced | It keeps the last reported indexes. After a restart there are none |
| A crash in `recover` between its checkpoint and its log write made `serve` set aside the only database | Tested after the fix | `serve` refuses, and `recover` can be repeated |
| `recover` treated a TLS or password refusal as a dead node, so it could fork a healthy cluster | Tested after the fix | It refuses without `--force` |
| `recover` applied a superseded log whose term was higher than the checkpoint's | Tested after the fix | The terms must be equal at the checkpoint's index |
| After setting a foreign database aside, a standalone node never applied again | Tested after the fix | The database is marked usable |
| A member paused for minutes could resend a write after its generated key had expired, and so run it twice | No test | No resend later than 15 s after the request began |
| A follower's backup could contain a write that a later read on the leader missed | No test | The backup waits until the leader has published its index |
| A canceled user change released its lock early, so two changes could delete the last administrator | No test | The proposal ignores cancellation |
| A held request that woke before the new leader link existed slept up to 50 ms more | Not measured | A state change resets the delay |
| Shutdown ignored a second signal, and a node reopened its data directory without a delay | No test | A second signal exits; reopening waits |
| `recover` accepted a runtime directory outside tmpfs, from which the node could never lead | No test | It refuses first |

## Open at the end of this review

- Only learners trigger the write throttle. A voter that applies more slowly than the leader retains
  its log without bound, and a failover to it waits for its whole lag.
- A forwarded `COMMIT` or restore command that is in flight during a leader change has an unknown
  outcome, even in a graceful transfer. It is never resent, so it cannot run twice.

## Suspicions that were wrong

- Reads do not wait for the commit index to be applied. That is linearizable here, because nothing is
  acknowledged or visible before the leader publishes it. Follower backups were the one exception.
- Reporting a proposal as not executed once a later term commits at an earlier index is safe: terms
  never decrease along a log.
- Passing every restore command through the leader's write gate would deadlock. A local restore
  already holds a permit, and a transaction that waits for all permits blocks the second one. Only
  forwarded commands take a permit.
