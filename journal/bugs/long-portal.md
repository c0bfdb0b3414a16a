# long-portal: a transaction with an open portal did not survive a leader change

Status: closed

- **Finder:** a lead of a model tester, reproduced by a model developer with an asyncpg cursor.
- **Symptom:** A transaction inserted a row and then fetched from a portal for 85 s. Its node handed over the leadership after 6 s. The commit gave 40001 with "no contact with a leader", although the node always had one.
- **Cause:** A transaction resumes only between statements, and a new leader keeps its generated keys for about a minute. Only holders of row locks completed a suspended statement early.
- **Fix:** 30 s after a leader change, any transaction that has written buffers the rest of its suspended statement, and resumes at the next keepalive. The message names both causes.
- **Test:** `TestSuspendedStatementIsCompletedWhileItsTransactionCanResume` (internal/node/router), `TestKeepaliveMovesATransactionToTheNewLeader` (internal/node).
- **Failed attempt:** Buffering alone changed only the message, because the former leader still answered the keepalive itself.
- **Cost:** Such a portal failed if more than 96 MiB remained unfetched, until the fix of [locks8-6](locks8-6.md). Completing it at once was rejected, because that would also fail large portals that end in time.
