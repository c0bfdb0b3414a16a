# Many clusters are named in one file, and asked from the command line

Status: current

## Problem

An operator of 40 regional clusters had to pass four connection flags for each, and saw one cluster at a time.

| Decision | Rejected | Reason |
|---|---|---|
| The command asks all clusters in parallel | A service that collects their state | It would be one more system to keep alive, and Prometheus already does that over time |
| No current context is stored | A default that a command sets, as in kubectl | `restore` or `recover` could then reach the cluster that another terminal selected |
| `--context` with `--url` is an error | One overrides the other | Either can come from a forgotten variable |
| The file names password files | Passwords in the file | It can then be kept in version control |
| An unknown field is an error | Ignoring it | A misspelled `ca-file` would silently use the system's CAs |
| Every URL of a context is asked | The first that answers | Only that shows nodes of two clusters under one name, and only the leader knows which members are missing |

The time of `status --all` is that of the slowest cluster. It was not measured with 40 real ones.
