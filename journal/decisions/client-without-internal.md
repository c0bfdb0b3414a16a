# A Go client without internal packages

Status: current

## Problem

`client` and `api` are to become a module of their own, which cannot import `internal/`. The client used the node's parser for four decisions:
whether a request may write (routing and idempotency keys), whether it leaves a transaction open, whether it ends one, and where a script's statements end.

## Options

| Option | Result |
|---|---|
| Make `syntax` public | No duplicate, but 4,000 lines of the frozen translator's front end become an interface, with `query.Error` and `sqlstate` |
| Make only its scanner and summary public | The summary uses the parser's token helpers, the translator's type checks and its requoting. `syntax` would keep about 50 aliases |
| Let the node decide everything | The first execution of each text would go to the leader with a key, and a lost read would have an unknown outcome |
| **A small classifier in the client** | About 280 lines that repeat the node's rules. A test compares the two on 19,683 scripts, and a fuzz test compares the splitting |

Only the first two keep the logic in one place. The last was chosen because the client's rules are those of SQLite's lexer, which do not change.
A wrong guess of "read" is safe, because the node refuses a write on the read path. A PostgreSQL database will need the third option
anyway, since `SELECT nextval(...)` writes.

One difference remains: the Tcl suffix of a parameter, as in `$a(;)`, hides a semicolon from the node but not from the client.
