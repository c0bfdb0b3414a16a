# clients6-1: lib/pq runs a statement twice when its node crashes

Status: closed

- **Finder:** a model tester (clients).
- **Symptom:** a program without a retry loop stored duplicates and saw no error, after two of four kills. pgx reported errors instead.
- **Cause:** the kernel closes a killed process's sockets in the orderly way. lib/pq turns that end of the stream into `driver.ErrBadConn` even after it has sent the statement, so `database/sql` sends it to the next host.
- **Fix:** a session's socket has a linger time of 0 until the node ends the session itself. A crash, or a shutdown that cancels a request, thus resets the connection, which lib/pq reports as an error.
- **Wrong guess:** that only the driver could fix it, as with [query-12](query-12.md).
- **Open:** a proxy can turn the reset into an orderly end again. That case is listed with query-12.
- **Test:** `TestOnlyACrashResetsAConnection`. It first failed now and then, because it killed the node between the startup and that option, when no statement can have run.
- **Cost:** two system calls for each connection. An answer that was still in the kernel's buffer at a crash is lost, so its outcome is unknown.
