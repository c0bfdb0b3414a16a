# The log is a bounded queue that drops lines

Status: current

## Problem

0.5.0 wrote standard error synchronously, under the handler's mutex, from loops that also set the forwarding target and dial peers. With
every node's pipe full and the leader killed, three of four nodes completed no write and passed `/readyz` (gray-4). Reading the code showed
four more ways in which a log could stop a node:

| Event | 0.5.0 | Now |
|---|---|---|
| The reader of the pipe exits | SIGPIPE ends the node at its next line, so one collector's restart can end a whole cluster | The signal is ignored, and the lines count as dropped |
| The node exits while the pipe is full | It blocks in its last message, so no supervisor restarts it | It waits 2 s |
| `--audit-log-file` is a FIFO without a reader | The start blocks in `open` | Each write opens it again, and the record goes to the node's log meanwhile |
| The default audit file hangs at the exit | `Close` waits for the writer's mutex | It waits 2 s |

## Options

| Option | Verdict |
|---|---|
| `O_NONBLOCK` on descriptor 2 | The flag belongs to the open file description, which the shell and other processes share. It does nothing for a regular file on a hung mount, and a partial write tears a line |
| A channel of 4,096 lines | Passed both cases of the reproducer, but a line has no bounded size, and slow-query lines would displace audit records |
| A queue bounded in bytes, with a reserve (chosen) | 4 MiB for all lines, and 4 MiB more for audit records and the exit message |

An audit record that its file lacks promises to be in the node's log. The caller therefore waits for the queue, but only until the oldest
queued line is 100 ms old. A stalled collector costs one such wait, not one for each login.

## What remains

- The Go runtime writes a panic's trace directly to descriptor 2. With a full pipe, the crashing process hangs there, silent to its peers, until a
  liveness probe or an operator kills it. Redirecting the descriptor would lose the trace in every other case.
- SIGKILL loses the lines of the last microseconds, or all queued ones if the collector is slow.
