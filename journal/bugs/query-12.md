# query-12: rqlite clients repeat writes, hide errors and round integers

Status: open

- **Finder:** a model-written review.
- **Symptom:** gorqlite, rqlite-js and pyrqlite resend a write without a key. Two of them read integers as floating-point numbers, and pyrqlite's `executemany` hides errors.
- **Cause:** These defects are in the libraries.
- **Fix:** None is possible in the server. A resent request has the same bytes as an intended repetition, and the server sends exact integers and every error. Another status for a failed statement would break the clients that follow rqlite's format.
- **Test:** `TestWriteThatIsResentWithoutAKeyRunsOnce` (internal/node, expected failure).
- **Open:** Use the Go client, libSQL or a PostgreSQL driver.
