# What a node assumes about its host and its bucket

Status: current

| Assumption that failed | Now | Why |
|---|---|---|
| `memory.max` is the limit | The budget follows the smallest `memory.max` or `memory.high` of the cgroup and its ancestors | The kernel throttles a process above `memory.high`, which systemd's `MemoryHigh=` sets |
| `statx`, `sync_file_range` and `io_setup` work | The first two may be absent, and the third is tried again | Sandboxes omit them, and the host's AIO contexts can run out for a while |
| A `QUORATE_` variable is spelled correctly | An unknown one is reported | It was ignored silently |
| Status 400 means that S3 lacks `If-None-Match` | Only a refusal of that header does; the write then checks for the object first | `IncompleteBody` and `BadDigest` are 400 too, and the retry overwrote another cluster's claim |
| Old heads are deleted | A binary search finds the newest | A replica of the bucket that receives no deletions gains 172,800 a day |

## Open

- A limit that changes while the node runs takes effect at the next start.
- `restore --time` lists the whole log of each history, with 16 concurrent requests.
- Only a metric and the log show when a peer certificate expires, not the status.
- There is no native client for Azure Blob Storage.
